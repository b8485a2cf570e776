package io.leglock.protocol.group;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.LocalDate;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class GroupIdHashTest {
  /** The expected value is that of {@code openssl mac} for the bytes 0 to 15 as key and message. */
  @Test
  void sipHashMatchesTheReferenceVector() {
    long low = 0x0706050403020100L;
    long high = 0x0f0e0d0c0b0a0908L;

    assertThat(new SipHash(low, high).addWord(low).addWord(high).finishHash())
        .isEqualTo(0x3f2acc7f57c29bdbL);
  }

  /** Under another function, the stored index would miss every ID. */
  @Test
  void keyedHashKeepsItsStoredValues() {
    List<GroupId> ids =
        List.of(
            new GroupId(7, "basket"),
            new GroupId(7, new UUID(1, 2).toString()).withTradeDate(LocalDate.ofEpochDay(20_000)));

    assertThat(ids)
        .extracting(id -> id.computeHash(77))
        .containsExactly(0xfffde4c91c80d0d4L, 0xd06152daa0b3ffa3L);
  }

  /** A linear search for each ID would take 45 billion comparisons. */
  @Test
  @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void hashSetStaysFastWithEqualHashCodes() {
    Set<GroupId> ids = new HashSet<>();
    for (int index = 0; index < 300_000; index++) {
      ids.add(new GroupId(0, new UUID(0x01d2ee0ae40a48dcL, index).toString()));
    }

    assertThat(ids.size()).isEqualTo(300_000);
    assertThat(ids.stream().map(GroupId::hashCode).distinct()).hasSize(1);
  }
}
