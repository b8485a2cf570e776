package io.leglock.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.leglock.checker.format.FaultFile;
import io.leglock.checker.format.JsonDocument;
import io.leglock.checker.model.Fault;
import io.leglock.checker.model.Rule;
import io.leglock.harness.audit.ClusterAudit;
import io.leglock.harness.audit.LedgerExporter;
import io.leglock.operations.ClusterSpec;
import io.leglock.operations.Provisioner;
import io.leglock.participant.ledger.EntryType;
import io.leglock.participant.ledger.LedgerWriter;
import io.leglock.participant.ledger.LockTerms;
import io.leglock.participant.ledger.StoredLedger;
import io.leglock.protocol.group.Fill;
import io.leglock.protocol.group.GroupId;
import io.leglock.protocol.group.IndexedLeg;
import io.leglock.protocol.group.Leg;
import io.leglock.protocol.group.Side;
import io.leglock.protocol.group.VenueOrder;
import io.leglock.runtime.config.ClusterConfig;
import io.leglock.runtime.config.ClusterDirectory;
import io.leglock.runtime.config.ProcessConfig;
import io.leglock.storage.disk.DiskFaults;
import io.leglock.storage.log.FileLog;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.math.BigDecimal;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Runs {@code check} on JSON Lines files, in a cluster directory whose processes never start. */
class CheckCommandTest {
  private static final String RESERVED =
      formatEvent(0, "RESERVED", 20) + formatEvent(1, "RESERVED", 20);
  private static final String FIRST_EXECUTION = formatEvent(0, "EXECUTED", 30);
  private static final String EXECUTIONS = FIRST_EXECUTION + formatEvent(1, "EXECUTED", 30);
  private static final String LEDGER = RESERVED + EXECUTIONS;
  private static final String COMMITTED = formatRequest("SUBMIT", 10, "COMMITTED");
  private static final String UNKNOWN = formatRequest("SUBMIT", 10, "UNKNOWN");
  private static final String STREAM_EVENT =
      formatRequest("STREAM", 20, "COMMITTED").replace("'legs'", "'follows':'A0007','legs'");

  private record Input(String history, String ledger) {}

  private final StringWriter out = new StringWriter();
  private final StringWriter err = new StringWriter();
  @TempDir Path directory;

  private static String formatLeg(int index, boolean hasFills) {
    return "'venue':'V0%d','symbol':'S0001','side':'BUY','quantity':10,'fills':[%s]"
        .formatted(index, hasFills ? "{'price':'100.01','quantity':10}" : "");
  }

  private static String formatEvent(int index, String event, long micros) {
    return "{'account':'A0007','groupId':'basket-1','legIndex':%d,'event':'%s','hostMicros':%d,%s}\n"
        .formatted(index, event, micros, formatLeg(index, true));
  }

  private static String formatRequest(String kind, long sentMicros, String status) {
    boolean hasFills = status.equals("COMMITTED");
    return """
        {'kind':'%s','account':'A0007','id':'basket-1','sentMicros':%d,'answeredMicros':%d,\
        'status':'%s','legs':[{'limitPrice':'100.25',%s},{'limitPrice':'100.25',%s}]}
        """
        .formatted(
            kind,
            sentMicros,
            sentMicros + 30,
            status,
            formatLeg(0, hasFills),
            formatLeg(1, hasFills));
  }

  private static Input plantViolation(Rule rule) {
    return switch (rule) {
      case PARTIAL_EXECUTION ->
          new Input(UNKNOWN, formatEvent(0, "RESERVED", 20) + FIRST_EXECUTION);
      case DUPLICATE_EXECUTION -> new Input(COMMITTED, LEDGER + FIRST_EXECUTION);
      case EXECUTION_WITH_RELEASE -> new Input(COMMITTED, LEDGER + formatEvent(1, "RELEASED", 25));
      case EXECUTION_WITHOUT_LOCK -> new Input(COMMITTED, EXECUTIONS);
      case LIMIT_EXCEEDED -> new Input(COMMITTED.replace("100.25", "100"), LEDGER);
      case NET_LIMIT_EXCEEDED ->
          new Input(
              COMMITTED.replace("'legs'", "'maxNetCost':'100009.99','legs'"),
              LEDGER.replace("'side'", "'multiplier':'50','side'"));
      case WRONG_QUANTITY -> new Input(UNKNOWN, LEDGER.replace(":10}", ":11}"));
      case WRONG_LEG -> new Input(COMMITTED, LEDGER.replace("V01", "V02"));
      case UNSENT_GROUP -> new Input(UNKNOWN, LEDGER.replace("basket-1", "basket-11"));
      case COMMIT_NOT_EXECUTED -> new Input(COMMITTED, LEDGER.replace("EXECUTED", "EXPIRED"));
      case ABORT_EXECUTED -> new Input(formatRequest("SUBMIT", 10, "ABORTED"), LEDGER);
      case FILL_MISMATCH -> new Input(COMMITTED, LEDGER.replace("100.01", "100.02"));
      case OUTCOME_CHANGED ->
          new Input(
              COMMITTED + formatRequest("RESUBMIT", 50, "COMMITTED").replace("100.01", "100.02"),
              LEDGER);
      case OUTCOME_LOST -> new Input(COMMITTED + formatRequest("STATUS", 50, "NOT_FOUND"), LEDGER);
      case DUPLICATE_RESERVATION -> new Input(COMMITTED, RESERVED + LEDGER);
      case MISSED_CONFLICT -> new Input(COMMITTED + COMMITTED.replace("100.25", "100.26"), LEDGER);
      case FALSE_CONFLICT ->
          new Input(COMMITTED + formatRequest("RESUBMIT", 50, "CONFLICT"), LEDGER);
      case LATE_LOCK ->
          new Input(UNKNOWN, RESERVED + FIRST_EXECUTION + formatEvent(1, "EXECUTED", 2_050_021));
      case OPEN_LOCK -> new Input(UNKNOWN, RESERVED);
      case STATUS_REGRESSED ->
          new Input(COMMITTED + formatRequest("STATUS", 50, "PENDING"), LEDGER);
      case REFUSED_BUT_STARTED -> new Input(formatRequest("SUBMIT", 10, "REFUSED"), LEDGER);
      case STARTED_WITHOUT_QUORUM ->
          new Input(formatRequest("SUBMIT", 1_100, "UNKNOWN"), formatEvent(0, "REJECTED", 1_110));
      case READ_WITHOUT_QUORUM ->
          new Input(UNKNOWN + formatRequest("STATUS", 1_100, "PENDING"), LEDGER);
      case START_LOST ->
          new Input(
              UNKNOWN
                  + formatRequest("STATUS", 50, "PENDING")
                  + formatRequest("STATUS", 90, "NOT_FOUND"),
              LEDGER);
      case STALE_PENDING ->
          new Input(UNKNOWN + formatRequest("STATUS", 9_000_000, "PENDING"), LEDGER);
      case RESUBMISSION_REFUSED ->
          new Input(COMMITTED + formatRequest("RESUBMIT", 50, "REFUSED"), LEDGER);
      case STREAM_MISSED ->
          new Input(COMMITTED.replace("'legs'", "'follows':'A0007','legs'"), LEDGER);
      case STREAM_DUPLICATE -> new Input(COMMITTED + STREAM_EVENT + STREAM_EVENT, LEDGER);
      case STREAM_WRONG_ACCOUNT ->
          new Input(
              COMMITTED + STREAM_EVENT.replace("'follows':'A0007'", "'follows':'A0008'"), LEDGER);
      case CREDIT_EXCEEDED -> {
        String datedAccount = "'tradeDate':'2027-01-15','account'";
        yield new Input(
            COMMITTED.replace("'account'", datedAccount),
            LEDGER.replace("'account'", datedAccount));
      }
      case LATE_DECISION ->
          new Input(COMMITTED.replace("'legs'", "'decidedMicros':60000,'legs'"), LEDGER);
      case STREAM_WRONG_LEGS ->
          new Input(COMMITTED + STREAM_EVENT.replace("100.25", "100.26"), LEDGER);
    };
  }

  /** Splits {@code arguments} at spaces, and replaces {@code $D} with the temporary directory. */
  private int runCommand(String arguments) {
    return LeglockCommand.createCommandLine()
        .setOut(new PrintWriter(out))
        .setErr(new PrintWriter(err))
        .execute(
            Stream.of(arguments.split(" "))
                .map(word -> word.replace("$D", directory.toString()))
                .toArray(String[]::new));
  }

  /** The command writes bytes to this JVM's own standard output. */
  private String exportLedgers() throws IOException {
    ClusterDirectory cluster = new ClusterDirectory(directory);
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    LedgerExporter.exportLedgers(
        ClusterAudit.listLocalLedgers(cluster), null, false, cluster.readMarkets(), bytes);
    return bytes.toString(StandardCharsets.UTF_8);
  }

  private void writeInput(Input input) throws IOException {
    Files.writeString(directory.resolve("history"), input.history().replace('\'', '"'));
    Files.writeString(directory.resolve("ledger"), input.ledger().replace('\'', '"'));
  }

  private ClusterConfig provisionCluster(boolean tls) {
    return Provisioner.provisionLocal(
        new ClusterDirectory(directory), new ClusterSpec().setVenueCount(2).setTls(tls));
  }

  @ParameterizedTest
  @EnumSource
  void exitsWithOneOnEachViolation(Rule rule) throws IOException {
    BigDecimal creditLimit = BigDecimal.valueOf(rule == Rule.CREDIT_EXCEEDED ? 2_000 : 1_000_000);
    Provisioner.provisionLocal(
        new ClusterDirectory(directory),
        new ClusterSpec().setVenueCount(2).setTls(false).setCreditLimit(creditLimit));
    writeInput(plantViolation(rule));
    FaultFile.write(
        directory.resolve("faults"),
        List.of(
            new Fault(
                Fault.Kind.PAUSE,
                List.of("C0", "C1"),
                List.of(),
                false,
                1_000,
                1_000,
                2_000,
                2_000,
                "")));

    assertThat(
            runCommand("check --dir $D --ledger $D/ledger --history $D/history --faults $D/faults"))
        .as("%s", err)
        .isEqualTo(1);
    assertThat(JsonDocument.MAPPER.readTree(out.toString()).get("violationsByRule"))
        .hasToString("{\"" + rule + "\":1}");
    assertThat(err.toString())
        .contains(rule.getPromise() + " " + rule + " in A0007/basket-1", "FAIL");
  }

  @Test
  void distinguishesSymbolsByLetterCase() throws IOException {
    String command = "check --ledger $D/ledger --history $D/history";
    writeInput(new Input(COMMITTED.replace("S0001", "tpc"), LEDGER.replace("S0001", "TPC")));
    assertThat(runCommand(command)).as("%s", err).isZero();

    writeInput(new Input(COMMITTED.replace("S0001", "TpC"), LEDGER.replace("S0001", "TPC")));
    assertThat(runCommand(command)).isEqualTo(1);
    assertThat(err.toString()).contains("WRONG_LEG");
  }

  @Test
  void passesACorrectRunAndWritesBothReports() throws IOException {
    writeInput(new Input(COMMITTED, LEDGER));

    assertThat(runCommand("check --ledger $D/ledger --history $D/history --output $D/output"))
        .as("%s", err)
        .isZero();
    assertThat(directory.resolve("output/report.json")).content().contains("\"committed\" : 1");
    assertThat(directory.resolve("output/report.html")).isNotEmptyFile();
  }

  @Test
  void exitsWithTwoOnMissingOrEmptyInput() throws IOException {
    writeInput(new Input(UNKNOWN, LEDGER));
    Files.createFile(directory.resolve("empty"));

    for (String options :
        List.of(
            "",
            "--ledger $D/ledger",
            "--history $D/history",
            "--ledger $D/empty --history $D/history",
            "--ledger $D/ledger --history $D/empty",
            "--ledger $D/ledger $D/absent --history $D/history",
            "--ledger $D/ledger --history $D/history $D")) {
      err.getBuffer().setLength(0);
      assertThat(runCommand("check " + options)).as(options).isEqualTo(2);
      assertThat(err.toString()).startsWith("leglock: ").hasLineCount(1);
    }
  }

  @Test
  void auditsLedgersOnDiskAndTheirExportAlike() throws IOException {
    provisionCluster(false);
    for (StoredLedger ledger : ClusterAudit.listLedgers(new ClusterDirectory(directory))) {
      writeLedger(ledger, EntryType.EXECUTED);
    }

    String export = exportLedgers();
    assertThat(export)
        .hasLineCount(4)
        .endsWith(
            """
        {"venue":"V01","account":"A0007","groupId":"basket-1","legIndex":1,"event":"EXECUTED",\
        "symbol":"S0001","side":"BUY","quantity":10,"fills":[{"quantity":10,"price":"100.01"}],\
        "venueMicros":99,"hostMicros":20,"shard":0,"sequence":5}
        """);
    writeInput(new Input(COMMITTED, export));
    assertThat(runCommand("check --ledger $D/ledger --history $D/history --output $D/exported"))
        .isZero();
    assertThat(runCommand("check --dir $D --history $D/history --output $D/direct")).isZero();
    assertThat(directory.resolve("direct/report.json"))
        .hasSameTextualContentAs(directory.resolve("exported/report.json"));
  }

  @Test
  void exitsWithTwoOnAMissingOrTruncatedLedger() throws IOException {
    String aborted = formatRequest("SUBMIT", 10, "ABORTED");
    writeInput(new Input(aborted, formatEvent(0, "RESERVED", 20) + formatEvent(0, "RELEASED", 30)));
    assertIncomplete("--ledger $D/ledger", "the ledger of V01 is missing");

    String laterLock =
        formatEvent(0, "RESERVED", 5_000_020) + formatEvent(0, "RELEASED", 5_000_030);
    writeInput(
        new Input(
            COMMITTED
                + formatRequest("SUBMIT", 5_000_010, "UNKNOWN").replace("basket-1", "basket-2"),
            LEDGER + laterLock.replace("basket-1", "basket-2")));
    assertIncomplete("--ledger $D/ledger", "the ledger of V01 ends 4999 ms before");
  }

  @Test
  void exitsWithTwoOnATruncatedExportOrAMissingLedgerDirectory() throws IOException {
    provisionCluster(false);
    List<StoredLedger> ledgers = ClusterAudit.listLedgers(new ClusterDirectory(directory));
    writeLedger(ledgers.get(0), EntryType.RELEASED);
    writeInput(new Input(UNKNOWN, ""));
    assertIncomplete("--dir $D", "V01/ledger or its first segment is missing");

    writeLedger(ledgers.get(1), EntryType.EXECUTED);
    writeInput(new Input(UNKNOWN, String.join("\n", exportLedgers().lines().limit(2).toList())));
    assertIncomplete("--ledger $D/ledger", "the ledger of V01 has 0 of its 2 exported lines");
  }

  @Test
  void exitsWithTwoIfALegStaysLockedAtAVenueThatNeverReturns() throws IOException {
    writeInput(new Input(COMMITTED, RESERVED + FIRST_EXECUTION));
    writeVenueKill(Fault.NEVER, Fault.NEVER);
    assertIncomplete("--ledger $D/ledger --faults $D/faults", "1 locks are still open");
  }

  @Test
  void auditsTheLedgerOfAReplacedDisk() throws IOException {
    provisionCluster(false);
    List<StoredLedger> ledgers = ClusterAudit.listLedgers(new ClusterDirectory(directory));
    writeLedger(ledgers.get(0), EntryType.EXECUTED);
    writeLedger(ledgers.get(1), EntryType.EXECUTED);
    writeLedger(
        new StoredLedger(
            directory.resolve("data/V01.replaced-ledger-1"), ledgers.get(1).clusterId(), 1),
        EntryType.EXPIRED);
    writeInput(new Input(COMMITTED, ""));
    assertThat(runCommand("check --dir $D --history $D/history")).isEqualTo(1);
    assertThat(err.toString()).contains("EXECUTION_WITH_RELEASE", "on replaced disk 1");
  }

  @Test
  void boundsTheRestartThatExcusesALock() throws IOException {
    writeInput(
        new Input(COMMITTED, RESERVED + FIRST_EXECUTION + formatEvent(1, "EXECUTED", 13_000_001)));
    writeVenueKill(1_000_000, 13_000_000);
    String command = "check --ledger $D/ledger --history $D/history --faults $D/faults";
    assertThat(runCommand(command)).isEqualTo(1);
    assertThat(err.toString()).contains("LATE_LOCK");
    assertThat(runCommand(command + " --max-restart-ms 10001")).isZero();
    assertThat(err.toString())
        .containsPattern("P3 +0 violations, 1 excused locks, .* at most 1300\\d");
  }

  private void writeVenueKill(long healMicros, long endMicros) throws IOException {
    FaultFile.write(
        directory.resolve("faults"),
        List.of(
            new Fault(
                Fault.Kind.KILL,
                List.of("V01"),
                List.of(),
                false,
                25,
                25,
                healMicros,
                endMicros,
                "")));
  }

  private void assertIncomplete(String options, String expectedMessage) {
    assertThat(runCommand("check --history $D/history " + options)).as("%s", err).isEqualTo(2);
    assertThat(err.toString()).contains("incomplete", expectedMessage);
  }

  @Test
  void mergesADistributedAuditOverTls() throws IOException {
    List<ProcessConfig> unusedPorts = provisionCluster(true).venues();
    writeInput(plantViolation(Rule.FILL_MISMATCH));
    String options =
        " --dir $D --timeout 120 --checkers 127.0.0.1:%d,127.0.0.1:%d"
            .formatted(unusedPorts.get(0).port(), unusedPorts.get(1).port());
    List<CompletableFuture<Integer>> exitCodes =
        Stream.of(
                "check serve --index 0 --senders 2 --output $D/part-0",
                    "check serve --index 1 --senders 2 --output $D/part-1",
                "check send --name load --history $D/history",
                    "check send --name venues --ledger $D/ledger")
            .map(
                command ->
                    CompletableFuture.supplyAsync(
                        () -> runCommand(command + options), task -> new Thread(task).start()))
            .toList();

    assertThat(exitCodes).map(CompletableFuture::join).as("%s", err).containsOnly(0);
    assertThat(runCommand("check merge $D/part-1")).isEqualTo(2);
    assertThat(runCommand("check merge $D/part-1 $D/part-0 --output $D/merged")).isEqualTo(1);
    assertThat(runCommand("check --ledger $D/ledger --history $D/history --output $D/local"))
        .isEqualTo(1);
    assertThat(directory.resolve("merged/report.json"))
        .hasSameTextualContentAs(directory.resolve("local/report.json"));
  }

  private static void writeLedger(StoredLedger ledger, EntryType finalEntry) throws IOException {
    int venue = ledger.venue();
    Semaphore synced = new Semaphore(0);
    try (FileLog log =
        FileLog.open(ledger.directory(), ledger.getLabel(), synced::release, new DiskFaults())) {
      LedgerWriter writer = new LedgerWriter(venue, log, () -> 20, () -> 99);
      VenueOrder order =
          new VenueOrder(
              new GroupId(7, "basket-1"),
              List.of(new IndexedLeg(venue, new Leg(venue, 1, Side.BUY, 10, 10_025))));
      writer.appendCheckpoint(() -> {});
      writer.recordTime(0);
      writer.appendTerms(
          EntryType.RESERVED,
          0,
          5,
          new LockTerms(order, List.of(new Fill(venue, 10, 10_001)), List.of(0, 1)));
      writer.appendKey(finalEntry, 0, 5);
      writer.flush();
      while (log.getDurablePosition() < log.getAppendedPosition()) {
        synced.acquireUninterruptibly();
      }
    }
  }
}
