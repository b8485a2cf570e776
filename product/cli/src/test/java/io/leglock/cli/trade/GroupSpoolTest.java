package io.leglock.cli.trade;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.leglock.protocol.market.Markets;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.Writer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.LocalDate;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class GroupSpoolTest {
  private static final String LINE =
      """
      {"id": "g1", "account": "A0007", "legs": [\
      {"venue": "V00", "symbol": "S0001", "side": "BUY", "quantity": 15, "limitPrice": "100.25"},\
      {"venue": "V01", "symbol": "S0002", "side": "SELL", "quantity": 10, "limitPrice": "99.75"}]}
      """;
  private static final String CHANGED_LINE = LINE.replace("15", "16");
  private static final String ROWS =
      "g1,A0007,V00,S0001,BUY,15,100\ng1,A0007,V01,S0002,SELL,10,99\n";
  private static final int LARGE_GROUP_COUNT = 400_000;

  @Test
  void rejectsAnIdThatRecursWithOtherLegs() {
    String datedLine = CHANGED_LINE.replace("\"legs", "\"tradeDate\": \"2030-01-02\", \"legs");
    for (String line : List.of(CHANGED_LINE, datedLine)) {
      assertThatThrownBy(() -> countGroups(LINE + line))
          .hasMessageStartingWith("line 2: id \"g1\" is also on an earlier line");
    }
  }

  @Test
  void acceptsAnEqualCopyAndTheIdOfAnotherAccount() throws IOException {
    String equalLine = LINE.replace("100.25", "100.250");

    assertThat(countGroups(LINE + equalLine + CHANGED_LINE.replace("A0007", "A0008"))).isEqualTo(3);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void findsARepeatedIdAmongMoreGroupsThanTheHeapCouldHold(boolean isCsv, @TempDir Path directory)
      throws Exception {
    Path file = directory.resolve("groups");
    try (Writer out = Files.newBufferedWriter(file)) {
      out.write(isCsv ? "id,account,venue,symbol,side,quantity,limitPrice\n" : "");
      for (int index = 0; index < LARGE_GROUP_COUNT; index++) {
        out.write((isCsv ? ROWS : LINE).replace("g1", "g" + index));
      }
      out.write(isCsv ? ROWS : CHANGED_LINE);
    }
    String java = ProcessHandle.current().info().command().orElseThrow();
    String classPath = System.getProperty("java.class.path");
    Path output = directory.resolve("output");
    Process process =
        new ProcessBuilder(
                java, "-Xmx14m", "-XX:+UseSerialGC", "-cp", classPath, getClass().getName())
            .redirectInput(file.toFile())
            .redirectError(output.toFile())
            .start();
    try {
      process.onExit().get(300, TimeUnit.SECONDS);
    } finally {
      process.destroyForcibly();
    }

    assertThat(output).content().containsPattern("\"g1\" (is also on an|also has) earlier");
  }

  @Test
  void namesTheTemporaryDirectoryIfItCannotBeWritten(@TempDir Path directory) throws Exception {
    Path file = Files.writeString(directory.resolve("groups"), LINE.repeat(2_000));
    String java = ProcessHandle.current().info().command().orElseThrow();
    Process process =
        new ProcessBuilder(
                "sh",
                "-c",
                "ulimit -f 1 && exec \"$@\"",
                "sh",
                java,
                "-XX:-UsePerfData",
                "-Djava.io.tmpdir=" + directory,
                "-cp",
                System.getProperty("java.class.path"),
                getClass().getName())
            .redirectInput(file.toFile())
            .start();

    assertThat(process.getErrorStream())
        .asString(StandardCharsets.UTF_8)
        .contains("java.io.tmpdir " + directory, "nothing was submitted");
  }

  public static void main(String[] arguments) throws IOException {
    countGroups(System.in);
  }

  private static int countGroups(String text) throws IOException {
    return countGroups(new ByteArrayInputStream(text.getBytes(StandardCharsets.UTF_8)));
  }

  private static int countGroups(InputStream in) throws IOException {
    try (GroupSpool spool =
        new GroupSpool(Markets.NUMBERED, LocalDate.of(2030, 1, 2), Duration.ofSeconds(1))) {
      GroupFileReader.readGroups(in, List.of(), Markets.NUMBERED, spool::addGroup);
      return spool.getGroupCount();
    }
  }
}
