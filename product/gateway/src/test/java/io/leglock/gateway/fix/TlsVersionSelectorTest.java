package io.leglock.gateway.fix;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TlsVersionSelectorTest {
  /** The columns are hexadecimal lists of cipher suites, versions and groups. */
  @ParameterizedTest
  @CsvSource({
    "1301c02bc02f, 03040303, 001d001700180019, true",
    "1301c02bc02f, 0304,     001d001700180019, false",
    "1301c02f,     03040303, 001d001700180019, false",
    "1301c02bc02f, 03040303, 001d,             false"
  })
  void selectsTls12OnlyIfClientCanCompleteIt(
      String suites, String versions, String groups, boolean expected) {
    String extensions =
        ("002b" + formatVector("%02x".formatted(versions.length() / 2) + versions))
            + ("000a" + formatVector(formatVector(groups)));
    String hello =
        "0303" + "00".repeat(33) + formatVector(suites) + "0100" + formatVector(extensions);

    assertThat(
            TlsVersionSelector.offersTls12(
                Unpooled.wrappedBuffer(ByteBufUtil.decodeHexDump(hello))))
        .isEqualTo(expected);
  }

  private static String formatVector(String hex) {
    return "%04x".formatted(hex.length() / 2) + hex;
  }
}
