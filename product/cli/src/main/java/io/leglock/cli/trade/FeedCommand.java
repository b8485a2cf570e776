package io.leglock.cli.trade;

import io.leglock.client.FeedBatch;
import io.leglock.client.LeglockClient;
import io.leglock.protocol.feed.FeedFilter;
import io.leglock.protocol.group.FinalGroup;
import io.leglock.protocol.validation.FieldChecks;
import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.time.LocalDate;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Prints the outcome feed. */
@Command(name = "feed", description = "Prints the outcomes of the token's accounts as JSON Lines.")
public final class FeedCommand implements Callable<Integer> {
  private static final int GROUPS_PER_TASK = 2_048;
  private static final long SAVE_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(500);

  @Mixin private ClientOptions options = new ClientOptions();
  @Mixin private TradeDateOption tradeDate = new TradeDateOption();

  @Option(
      names = "--cursor-file",
      paramLabel = "FILE",
      description = "Resumes from this file if it exists, and updates it behind the output.")
  private @Nullable Path cursorFile;

  @Option(names = "--follow", description = "Keeps waiting for new outcomes.")
  private boolean follow;

  @Option(
      names = "--since",
      paramLabel = "TIME",
      description = "Omits the outcomes decided before this time, such as 2027-01-08T14:30:00Z.")
  private @Nullable String since;

  private String savedCursor = LeglockClient.FIRST_CURSOR;

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (cursorFile != null && !Files.notExists(cursorFile)) {
      savedCursor = Files.readString(cursorFile).strip();
    }
    Instant sinceTime = since == null ? null : FieldChecks.parseTime("--since", since);
    LocalDate date = tradeDate.parseDate();
    FileOutputStream stdout = new FileOutputStream(FileDescriptor.out);
    try (LeglockClient client = options.connectClient();
        OutcomeWriter writer = new OutcomeWriter(client, stdout)) {
      FeedOutput output = new FeedOutput(stdout, Path.of("/dev/stdout"));
      if (follow) {
        try (FeedFollower follower = new FeedFollower(client, savedCursor, sinceTime, date)) {
          while (true) {
            printBatch(follower.takeBatch(), writer, output);
          }
        }
      }
      FeedFilter filter = FeedFilter.of(sinceTime, date);
      printPages(
          new FeedPages(client, options.readClusterId(), savedCursor, filter, shard -> true),
          writer,
          output);
      return 0;
    }
  }

  private void printBatch(FeedBatch batch, OutcomeWriter writer, FeedOutput output)
      throws IOException {
    List<FinalGroup> groups = batch.groups();
    for (int start = 0; start < groups.size(); start += GROUPS_PER_TASK) {
      List<FinalGroup> part =
          groups.subList(start, Math.min(groups.size(), start + GROUPS_PER_TASK));
      writer.addBatch(part::forEach);
    }
    saveProgress(batch.cursor(), writer, output);
  }

  private void printPages(FeedPages pages, OutcomeWriter writer, FeedOutput output)
      throws IOException {
    long lastSaveNs = System.nanoTime();
    while (pages.hasNextPage()) {
      writer.addBatch(pages.takePage()::forEachGroup);
      if (!pages.hasNextPage()
          || (cursorFile != null && System.nanoTime() - lastSaveNs >= SAVE_INTERVAL_NS)) {
        saveProgress(pages.formatCursor(), writer, output);
        lastSaveNs = System.nanoTime();
      }
    }
  }

  /** The cursor is saved after the output, so an interruption repeats outcomes but loses none. */
  private void saveProgress(String cursor, OutcomeWriter writer, FeedOutput output)
      throws IOException {
    writer.flushBatches();
    if (cursorFile != null && !cursor.equals(savedCursor)) {
      output.saveCursor(cursorFile, cursor);
      savedCursor = cursor;
    }
  }
}
