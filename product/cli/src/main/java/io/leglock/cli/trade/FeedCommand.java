package io.leglock.cli.trade;

import io.leglock.client.FeedBatch;
import io.leglock.client.LeglockClient;
import io.leglock.protocol.group.FinalGroup;
import io.leglock.protocol.validation.FieldChecks;
import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.time.LocalDate;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Prints the outcome feed. */
@Command(name = "feed", description = "Prints the outcomes of the token's accounts as JSON Lines.")
public final class FeedCommand implements Callable<Integer> {
  @Mixin private ClientOptions options = new ClientOptions();
  @Mixin private TradeDateOption tradeDate = new TradeDateOption();

  @Option(
      names = "--cursor-file",
      paramLabel = "FILE",
      description = "Resumes from this file if it exists, and updates it after each batch.")
  private @Nullable Path cursorFile;

  @Option(names = "--follow", description = "Keeps waiting for new outcomes.")
  private boolean follow;

  @Option(
      names = "--since",
      paramLabel = "TIME",
      description = "Omits the outcomes decided before this time, such as 2027-01-08T14:30:00Z.")
  private @Nullable String since;

  @Override
  public Integer call() throws IOException, InterruptedException {
    String cursor =
        cursorFile == null || Files.notExists(cursorFile)
            ? LeglockClient.FIRST_CURSOR
            : Files.readString(cursorFile).strip();
    Instant sinceTime = since == null ? null : FieldChecks.parseTime("--since", since);
    LocalDate date = tradeDate.parseDate();
    try (LeglockClient client = options.connectClient()) {
      FileOutputStream stdout = new FileOutputStream(FileDescriptor.out);
      FeedOutput output = new FeedOutput(stdout, Path.of("/dev/stdout"));
      ResultPrinter printer = new ResultPrinter(client, stdout);
      if (follow) {
        try (FeedFollower follower = new FeedFollower(client, cursor, sinceTime, date)) {
          while (true) {
            cursor = printBatch(follower.takeBatch(), cursor, printer, output);
          }
        }
      }
      FeedBatch batch;
      do {
        batch = ClientOptions.awaitReply(client.readFeed(cursor, sinceTime, date));
        cursor = printBatch(batch, cursor, printer, output);
      } while (!batch.atEnd());
      return 0;
    }
  }

  /** Returns the cursor of {@code batch}. */
  private String printBatch(
      FeedBatch batch, String savedCursor, ResultPrinter printer, FeedOutput output)
      throws IOException {
    for (FinalGroup entry : batch.groups()) {
      printer.printGroup(entry.group(), entry.outcome());
    }
    // The cursor is saved after the output, so an interruption repeats a batch but loses none.
    printer.flushOutput();
    if (cursorFile != null && !batch.cursor().equals(savedCursor)) {
      output.saveCursor(cursorFile, batch.cursor());
    }
    return batch.cursor();
  }
}
