package io.leglock.checker.input;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.leglock.checker.GeneratedRun;
import io.leglock.checker.format.FaultFile;
import io.leglock.checker.format.HistoryWriter;
import io.leglock.checker.format.JsonDocument;
import io.leglock.checker.model.GroupKey;
import io.leglock.checker.model.Request;
import io.leglock.checker.partition.AuditInput;
import io.leglock.checker.partition.Partitioner;
import java.io.IOException;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class InputFilesTest {
  private static final String LEDGER_LINE =
      """
      {"venue":"V00","account":"A0007","groupId":"basket-1","legIndex":0,"event":"EXECUTED","symbol":"S0001",\
      "side":"BUY","quantity":10,"fills":[{"quantity":10,"price":"100.01"}],"venueMicros":1,"hostMicros":2}""";

  @TempDir Path directory;

  private Path writeHistory(List<Request> requests) throws IOException {
    Path file = directory.resolve("client.history");
    try (HistoryWriter writer = new HistoryWriter(file)) {
      requests.forEach(writer::writeRequest);
    }
    return file;
  }

  private static void readInputs(List<AuditInput> inputs) throws IOException {
    for (AuditInput input : inputs) {
      input.readInto(Partitioner.forCheckers((partition, block) -> {}, 1));
    }
  }

  @Test
  void preservesRequestsThroughBinaryAndJson() throws IOException {
    List<Request> requests = new GeneratedRun().requests;
    GroupKey key = new GroupKey(12_345, "x");
    requests.add(
        new Request(
            key,
            Request.Kind.STATUS,
            1,
            2,
            -1,
            List.of(),
            9,
            5,
            7,
            Request.Result.COMMITTED,
            "",
            requests.get(0).fills()));
    requests.add(
        new Request(
            key,
            Request.Kind.RESUBMIT,
            1,
            2,
            3,
            requests.get(0).legs(),
            5,
            6,
            7,
            Request.Result.ABORTED,
            "NO_LIQUIDITY",
            List.of()));
    requests.add(
        new Request(
            key,
            Request.Kind.SUBMIT,
            1,
            2,
            3,
            requests.get(0).legs(),
            5,
            6,
            7,
            Request.Result.REFUSED,
            "HALTED",
            List.of(),
            true,
            12_345,
            Request.NO_TIME));
    requests.add(
        new Request(
            key,
            Request.Kind.STREAM,
            1,
            -1,
            3,
            requests.get(0).legs(),
            7,
            7,
            7,
            Request.Result.COMMITTED,
            "",
            requests.get(0).fills(),
            false,
            0,
            1_000));
    StringWriter json = new StringWriter();

    InputFiles.exportHistories(writeHistory(requests), json);

    List<Request> parsed = new ArrayList<>();
    for (String line : json.toString().lines().toList()) {
      parsed.add(
          JsonRecords.parseRequest(
              new JsonFields(JsonDocument.MAPPER.readTree(line), ""), List.of()));
    }
    assertThat(parsed).isEqualTo(requests);
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 3})
  void readsAHistoryOfAnEarlierFormatVersion(int version) throws IOException {
    Path file = directory.resolve("old.history");
    Files.write(
        file,
        HexFormat.of()
            .parseHex(
                "4c474c480000000%d000000614536769460808080011e4445534b2f4241534953"
                        .formatted(version)
                    + "096261736b65742d311f323032372d30312d3038006414280001030a0203a94e"
                    + "160a0300808080010004455348370203302e35062d312e313235023130000002"
                    + "000aa29c014103302e35062d312e313235ffffffff00000001"));
    StringWriter json = new StringWriter();

    InputFiles.exportHistories(file, json);

    assertThat(json.toString()).contains("basket-1", "COMMITTED").doesNotContain("lookedUp");
  }

  @Test
  void rejectsEveryTruncationAndEveryChangedByte() throws IOException {
    Path file = writeHistory(new GeneratedRun().requests.subList(0, 2));
    byte[] original = Files.readAllBytes(file);
    List<byte[]> corruptFiles =
        new ArrayList<>(List.of(Arrays.copyOf(original, original.length + 1)));
    for (int offset = 0; offset < original.length; offset++) {
      byte[] changed = original.clone();
      changed[offset] ^= 0x10;
      corruptFiles.addAll(List.of(changed, Arrays.copyOf(original, offset)));
    }

    for (byte[] bytes : corruptFiles) {
      Files.write(file, bytes);
      assertThatThrownBy(() -> readInputs(InputFiles.openHistories(directory, List.of())))
          .isInstanceOf(IOException.class)
          .hasMessageStartingWith(file.toString());
    }
  }

  @Test
  void readsEachLineOnceForEveryRangeSize() throws IOException {
    Path file =
        Files.writeString(
            directory.resolve("lines.jsonl"),
            "\uFEFF{\"n\":1}\r\n\r\n{\"n\":22}\n  \n\n{\"n\":333}");

    for (int rangeBytes = 1; rangeBytes <= Files.size(file); rangeBytes++) {
      List<Long> numbers = new ArrayList<>();
      readInputs(
          JsonLinesRange.splitFile(
              file, rangeBytes, (line, sink) -> numbers.add(line.readLong("n"))));
      assertThat(numbers).as("rangeBytes %d", rangeBytes).containsExactly(1L, 22L, 333L);
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      V00            | X00             | venue is "X00": expected V followed by digits
      100.01         | 1e-19           | fills[0].price is "1e-19": expected a decimal
      100.01         | 1e999999999     | fills[0].price is "1e999999999"
      EXECUTED       | DONE            | event is "DONE": expected one of
      hostMicros     | time            | hostMicros is missing
      "legIndex":0   | "legIndex":-1   | legIndex is -1
      "quantity":10, | "quantity":"x", | quantity is "x"
      venueMicros    | venue           | Duplicate field
      :2}            | :2}{}           | Trailing token
      :2}            | :2              | Unexpected end-of-input
      """)
  void namesTheLineFieldAndValueOfBadInput(String valid, String invalid, String expected)
      throws IOException {
    Path file =
        Files.writeString(
            directory.resolve("ledger.jsonl"),
            LEDGER_LINE + "\n" + LEDGER_LINE.replace(valid, invalid));

    assertThatThrownBy(() -> readInputs(InputFiles.openLedgers(file, List.of())))
        .hasMessageStartingWith(file + " line 2: " + expected);
  }

  @Test
  void rejectsOversizedLine() throws IOException {
    Path file =
        Files.writeString(directory.resolve("ledger.jsonl"), " ".repeat(1 << 20) + LEDGER_LINE);

    assertThatThrownBy(() -> readInputs(InputFiles.openLedgers(file, List.of())))
        .hasMessageContaining("line 1: the line is longer than");
  }

  @Test
  void preservesFaultsAndRejectsAnIncompleteRecord() throws IOException {
    Path file = directory.resolve("faults.json");
    FaultFile.write(file, GeneratedRun.SETTINGS.faults());
    assertThat(FaultFile.read(file)).isEqualTo(GeneratedRun.SETTINGS.faults());

    Files.writeString(file, Files.readString(file).replace("startMicros", "start"));
    assertThatThrownBy(() -> FaultFile.read(file)).hasMessageContaining("startMicros");
  }
}
