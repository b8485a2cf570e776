package io.leglock.cli.trade;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import io.leglock.client.LeglockClient;
import io.leglock.client.TradeDateList;
import io.leglock.operations.ClusterException;
import io.leglock.operations.ExportFile;
import io.leglock.operations.Polling;
import io.leglock.protocol.cluster.TradeDateStatus;
import io.leglock.protocol.cluster.TradeDateStatus.State;
import io.leglock.protocol.feed.FeedFilter;
import io.leglock.protocol.group.TradeDates;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.LocalDate;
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
      TradeDateList dates = fetchDates(client);
      TradeDateStatus status = requireFinished(dates.getStatus(date));
      boolean isRemainder = dates.isPartlyDropped(date);
      ExportFile export = getExportFile(target, outputDirectory, date, isRemainder);
      export.writeFiles(out -> writeOutcomes(client, export.clusterId(), date, dates, out));
      if (isRemainder) {
        System.err.println(
            "Some shards have dropped "
                + date
                + ", so "
                + export.path()
                + " has only the outcomes of the others. Keep the earlier export too.");
      }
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
    try (LeglockClient client = target.options.connectClient()) {
      TradeDateList dates = fetchDates(client);
      boolean isRemainder =
          dates.isPartlyDropped(date)
              && Files.exists(getExportFile(target, exportDirectory, date, true).path());
      ExportFile export = getExportFile(target, exportDirectory, date, isRemainder);
      long exportedCount = export.countVerifiedLines();
      TradeDateStatus status = requireFinished(dates.getStatus(date));
      requireAllOutcomes(
          date,
          isRemainder ? dates.countRetainedOutcomes(date) : status.outcomeCount(),
          exportedCount,
          export.path() + " has");
      printStatus(
          requireState(
              ClientOptions.awaitReply(client.dropTradeDate(date, dates)).getStatus(date),
              State.DROPPED));
    }
  }

  /** Omits the shards that have dropped {@code date}. */
  private static void writeOutcomes(
      LeglockClient client, String clusterId, LocalDate date, TradeDateList dates, OutputStream out)
      throws IOException {
    FeedFilter filter = FeedFilter.of(null, date);
    boolean isRemainder = dates.isPartlyDropped(date);
    FeedPages pages =
        new FeedPages(
            client,
            clusterId,
            LeglockClient.FIRST_CURSOR,
            filter,
            shard ->
                !isRemainder
                    || dates.getShardStatus(shard, filter.epochDay()).state() != State.DROPPED);
    try (OutcomeWriter writer = new OutcomeWriter(client, out)) {
      while (pages.hasNextPage()) {
        writer.addBatch(pages.takePage()::forEachGroup);
      }
      requireAllOutcomes(
          date, dates.countRetainedOutcomes(date), writer.flushBatches(), "the token can read");
    }
  }

  private static TradeDateList fetchDates(LeglockClient client) {
    return ClientOptions.awaitReply(client.listTradeDates());
  }

  /** A remainder has its own name, so that no earlier export is taken for it. */
  private static ExportFile getExportFile(
      Target target, Path directory, LocalDate date, boolean isRemainder) {
    return new ExportFile(
        directory.resolve(date + (isRemainder ? ".remaining.jsonl" : ".outcomes.jsonl")),
        target.options.readClusterId());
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
      LocalDate date, long expectedCount, long outcomeCount, String subject) {
    if (outcomeCount != expectedCount) {
      throw new ClusterException(
          "%s %d outcomes, but tradeDate %s has %d"
              .formatted(subject, outcomeCount, date, expectedCount));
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
