package io.leglock.cli.trade;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import io.leglock.client.FeedBatch;
import io.leglock.client.LeglockClient;
import io.leglock.client.TradeDateList;
import io.leglock.operations.ClusterException;
import io.leglock.operations.ExportFile;
import io.leglock.operations.Polling;
import io.leglock.protocol.cluster.TradeDateStatus;
import io.leglock.protocol.cluster.TradeDateStatus.State;
import io.leglock.protocol.group.FinalGroup;
import io.leglock.protocol.group.TradeDates;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Path;
import java.time.Duration;
import java.time.LocalDate;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Retires trade dates. Every subcommand can be repeated after a failure. */
@Command(name = "trade-date", description = "Lists, closes, exports and drops trade dates.")
public final class TradeDateCommand {
  private static final Duration SETTLEMENT_TIMEOUT = Duration.ofSeconds(30);

  /** The date that a subcommand acts on, and its cluster. */
  static final class Target {
    @Mixin ClientOptions options = new ClientOptions();

    @Parameters(paramLabel = "DATE", description = "Such as 2027-01-08.")
    private String text = "";

    LocalDate parseDate() {
      return TradeDates.parseDate(text);
    }
  }

  @Command(
      name = "list",
      description = "Prints the state and the counts of each date as JSON Lines.")
  void listDates(@Mixin ClientOptions options) throws IOException {
    try (LeglockClient client = options.connectClient()) {
      fetchDates(client).listStatuses().forEach(TradeDateCommand::printStatus);
    }
  }

  @Command(
      name = "close",
      description =
          "Rejects new IDs of a date, and waits for its open groups. Outcomes stay readable.")
  void closeDate(@Mixin Target target) throws IOException {
    LocalDate date = target.parseDate();
    try (LeglockClient client = target.options.connectClient()) {
      ClientOptions.awaitReply(client.setTradeDateClosed(date, true));
      Polling.waitUntilClear(
          SETTLEMENT_TIMEOUT, () -> findUnfinishedWork(fetchDates(client).getStatus(date)));
      printStatus(fetchDates(client).getStatus(date));
    }
  }

  @Command(name = "reopen", description = "Accepts new IDs of a closed date again.")
  void reopenDate(@Mixin Target target) throws IOException {
    LocalDate date = target.parseDate();
    try (LeglockClient client = target.options.connectClient()) {
      printStatus(
          requireState(
              ClientOptions.awaitReply(client.setTradeDateClosed(date, false)).getStatus(date),
              State.OPEN));
    }
  }

  @Command(
      name = "export",
      description = "Writes every outcome of a closed date to a file, with its SHA-256.")
  void exportDate(
      @Mixin Target target,
      @Option(
              names = "--output",
              required = true,
              paramLabel = "DIRECTORY",
              description = "Receives DATE.outcomes.jsonl and its checksum file.")
          Path outputDirectory)
      throws IOException {
    LocalDate date = target.parseDate();
    try (LeglockClient client = target.options.connectClient()) {
      TradeDateStatus status = requireFinished(fetchDates(client).getStatus(date));
      getExportFile(target, outputDirectory, date)
          .writeFiles(out -> writeOutcomes(client, status, out));
      printStatus(status);
    }
  }

  @Command(
      name = "drop",
      description = "Verifies the export of a closed date, then deletes its outcomes for ever.")
  void dropDate(
      @Mixin Target target,
      @Option(
              names = "--export",
              required = true,
              paramLabel = "DIRECTORY",
              description = "The --output of `trade-date export`.")
          Path exportDirectory)
      throws IOException {
    LocalDate date = target.parseDate();
    ExportFile export = getExportFile(target, exportDirectory, date);
    long exportedCount = export.countVerifiedLines();
    try (LeglockClient client = target.options.connectClient()) {
      TradeDateList dates = fetchDates(client);
      requireAllOutcomes(
          requireFinished(dates.getStatus(date)), exportedCount, export.path() + " has");
      printStatus(
          requireState(
              ClientOptions.awaitReply(client.dropTradeDate(date, dates)).getStatus(date),
              State.DROPPED));
    }
  }

  private static void writeOutcomes(LeglockClient client, TradeDateStatus status, OutputStream out)
      throws IOException {
    ResultPrinter printer = new ResultPrinter(client, out);
    long outcomeCount = 0;
    FeedBatch batch = new FeedBatch(List.of(), LeglockClient.FIRST_CURSOR, false);
    while (!batch.atEnd()) {
      batch =
          ClientOptions.awaitReply(client.readFeed(batch.cursor(), null, status.getTradeDate()));
      for (FinalGroup entry : batch.groups()) {
        printer.printGroup(entry.group(), entry.outcome());
      }
      outcomeCount += batch.groups().size();
    }
    printer.flushOutput();
    requireAllOutcomes(status, outcomeCount, "the token can read");
  }

  private static TradeDateList fetchDates(LeglockClient client) {
    return ClientOptions.awaitReply(client.listTradeDates());
  }

  private static ExportFile getExportFile(Target target, Path directory, LocalDate date) {
    return new ExportFile(
        directory.resolve(date + ".outcomes.jsonl"),
        target.options.getDirectory().readConfig().clusterId());
  }

  private static @Nullable String findUnfinishedWork(TradeDateStatus status) {
    if (status.state() == State.OPEN) {
      return "tradeDate " + status.getTradeDate() + " is open: close it first";
    }
    return status.openGroupCount() == 0
        ? null
        : "tradeDate %s has %d open groups: a venue may be down"
            .formatted(status.getTradeDate(), status.openGroupCount());
  }

  private static TradeDateStatus requireFinished(TradeDateStatus status) {
    String problem = findUnfinishedWork(status);
    if (problem != null) {
      throw new ClusterException(problem);
    }
    return status;
  }

  private static TradeDateStatus requireState(TradeDateStatus status, State expected) {
    if (status.state() != expected) {
      throw new ClusterException(
          "tradeDate %s is %s: expected %s"
              .formatted(status.getTradeDate(), status.state(), expected));
    }
    return status;
  }

  private static void requireAllOutcomes(
      TradeDateStatus status, long outcomeCount, String subject) {
    if (outcomeCount != status.outcomeCount()) {
      throw new ClusterException(
          "%s %d outcomes, but tradeDate %s has %d"
              .formatted(subject, outcomeCount, status.getTradeDate(), status.outcomeCount()));
    }
  }

  private static void printStatus(TradeDateStatus status) {
    System.out.println(
        JsonNodeFactory.instance
            .objectNode()
            .put("tradeDate", status.getTradeDate().toString())
            .put("state", status.state().name())
            .put("outcomeCount", status.outcomeCount())
            .put("openGroupCount", status.openGroupCount()));
  }
}
