package io.leglock.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.BufferedReader;
import java.io.File;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

/** The input, output and cursor files of {@code submit} and {@code feed}, on a real cluster. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class TradingFilesEndToEndTest {
  private static final Path MARKETS = Path.of("../../examples/markets.yaml");
  private static final String HEADER =
      "id,account,tradeDate,venue,symbol,side,quantity,limitPrice\n";
  private static final String ACCOUNT = "index-arb/basis";
  private static final String SUBMIT = "submit --timeout-ms 60000 ";

  private CliCluster cluster;
  private Path root;

  @BeforeAll
  void startCluster(@TempDir Path directory) throws IOException {
    root = directory;
    cluster = new CliCluster(root.resolve("cluster"));
    cluster.runCommand("cluster up --lanes 1 --lock-ttl-ms 10000 --markets " + MARKETS);
    cluster.runCommand(SUBMIT + writeCsv(createRows("traded", "", "VOO")));
  }

  @AfterAll
  void stopCluster() {
    cluster.close();
  }

  @Test
  void submitsNothingIfANewGroupHasARetiredInstrument() throws IOException {
    Path markets =
        Files.writeString(
            root.resolve("markets.yaml"),
            Files.readString(MARKETS).replaceAll(".*symbol: VOO.*\n", ""));
    cluster.runCommand("markets apply " + markets);
    String validRows = createRows("valid", "", "SPY");
    Path file = writeCsv(validRows + createRows("new", "", "VOO"));

    cluster.assertCommandError(SUBMIT + file + " --dry-run", "symbol \"VOO\" is retired");
    cluster.assertCommandError(SUBMIT + file, "symbol \"VOO\" is retired");

    assertThat(
            cluster
                .runCommand(SUBMIT + writeCsv(validRows + createRows("traded", "", "VOO")))
                .lines())
        .map(line -> line.contains("replayed"))
        .containsExactly(false, true);

    // The legs shared a currency under earlier markets, so only a lookup can reject them.
    Files.writeString(markets, Files.readString(MARKETS).replaceAll("(VOO.*)USD", "$1EUR"));
    cluster.runCommand("markets apply " + markets);
    String rows = createRows("dollars", "", "SPY") + createRows("mixed", "", "VOO");
    Files.writeString(
        file, HEADER.replace("\n", ",maxNetCost\n") + rows.replace("\n", ".00,9000\n"));
    cluster.assertCommandError(SUBMIT + file, "maxNetCost needs one currency");
  }

  @Test
  void submitsNothingIfANewGroupHasAClosedDate() throws IOException {
    cluster.runCommand("trade-date close 2020-01-08");
    Path file =
        writeCsv(createRows("undated", "", "SPY") + createRows("late", "2020-01-08", "SPY"));

    cluster.assertCommandError(SUBMIT + file, "tradeDate 2020-01-08 is closed");
    assertThat(cluster.tryCommand("status undated --account " + ACCOUNT).stdout())
        .contains("NOT_FOUND");
  }

  @Test
  void submitsNothingIfTheTokenLacksAnAccountAndRefusesAForeignCursor() throws IOException {
    Path cursor = root.resolve("foreign-cursor");
    try (CliCluster other = new CliCluster(root.resolve("other"))) {
      other.runCommand("cluster up --lanes 1 " + CliCluster.SIZE_OPTIONS);
      Path token =
          Files.writeString(
              root.resolve("token"), other.runCommand("token create desk --accounts A0007"));
      String rows = "g7,A0007,,V00,S0001,BUY,1,150\ng7,A0007,,V01,S0002,SELL,1,50\n";

      other.assertCommandError(
          SUBMIT + writeCsv(rows + rows.replace("7", "8")) + " --token-file " + token,
          "does not cover account A0008");
      assertThat(other.runCommand("feed --cursor-file " + cursor)).isEmpty();
    }

    cluster.assertCommandError("feed --cursor-file " + cursor, "is from another cluster");
  }

  @Test
  void feedStartsANewLineAfterAnInterruptedWrite() throws IOException {
    Path output = Files.writeString(root.resolve("outcomes.jsonl"), "{\"id\":\"tra");
    ProcessBuilder feed =
        createBuilder("feed --cursor-file " + root.resolve("cursor"))
            .redirectOutput(Redirect.appendTo(output.toFile()));

    assertThat(CliProcess.runProcess(feed).exitCode()).isZero();

    assertThat(Files.readAllLines(output))
        .startsWith("{\"id\":\"tra")
        .anyMatch(line -> line.contains("\"traded\""));
  }

  @Test
  void runningFeedNamesAnAccountThatItsTokenGains() throws IOException {
    Path token =
        Files.writeString(
            root.resolve("reader.token"),
            cluster.runCommand("token create reader --accounts " + ACCOUNT));
    Process feed =
        createBuilder("feed --follow --token-file " + token).redirectErrorStream(true).start();
    try (BufferedReader output = feed.inputReader()) {
      assertThat(output.readLine()).contains(ACCOUNT);
      Path config = cluster.directory.root().resolve("cluster.yaml");
      Files.writeString(config, Files.readString(config).replace(ACCOUNT, "index-arb/hedge"));
      cluster.runCommand("cluster apply");
      cluster.runCommand(
          SUBMIT + writeCsv(createRows("granted", "", "SPY").replace(ACCOUNT, "index-arb/hedge")));

      assertThat(output.lines().filter(line -> line.contains("granted")).findFirst().orElseThrow())
          .contains("index-arb/hedge");
    } finally {
      feed.destroyForcibly();
    }
  }

  @Test
  void readsNoHelpOptionInAnId() {
    cluster.assertCommandError("status --account " + ACCOUNT + " -hedge-1", "ID");
  }

  @Test
  @EnabledOnOs(OS.LINUX)
  void reportsOutputThatWasNotWritten() throws IOException {
    File fullDevice = new File("/dev/full");
    String submit = SUBMIT + writeCsv(createRows("unprinted", "", "SPY"));

    CliProcess.Result token =
        CliProcess.runProcess(
            createBuilder("token create lost --accounts all").redirectOutput(fullDevice));
    CliProcess.Result dryRun =
        CliProcess.runProcess(createBuilder(submit + " --dry-run").redirectOutput(fullDevice));
    CliProcess.Result submission =
        CliProcess.runProcess(createBuilder(submit).redirectOutput(fullDevice));

    assertThat(List.of(token, dryRun, submission))
        .map(CliProcess.Result::exitCode)
        .containsExactly(2, 2, 3);
    assertThat(token.stderr()).contains("revoke");
    assertThat(submission.stderr()).contains("MAY HAVE TRADED");
  }

  @Test
  void reportsNoAbortAfterAnErrorOfTheJvm() throws IOException {
    ProcessBuilder builder = createBuilder(SUBMIT + writeCsv(createRows("starved", "", "SPY")));
    builder.command().add(1, "-XX:MaxDirectMemorySize=1");

    CliProcess.Result result = CliProcess.runProcess(builder);

    assertThat(result.stderr()).contains("OutOfMemoryError");
    assertThat(result.exitCode()).isEqualTo(3);
  }

  private ProcessBuilder createBuilder(String command) {
    return CliProcess.createBuilder(
        List.of((command + " --dir " + cluster.directory.root()).split(" ")));
  }

  private static String createRows(String id, String tradeDate, String symbol) {
    String prefix = id + "," + ACCOUNT + "," + tradeDate;
    return "%s,ARCA,%s,BUY,1,700\n%s,NASDAQ,IVV,SELL,1,500\n".formatted(prefix, symbol, prefix);
  }

  private Path writeCsv(String rows) throws IOException {
    return Files.writeString(Files.createTempFile(root, "legs", ".csv"), HEADER + rows);
  }
}
