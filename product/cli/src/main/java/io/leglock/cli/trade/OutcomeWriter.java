package io.leglock.cli.trade;

import io.leglock.client.LeglockClient;
import io.leglock.protocol.group.FinalGroup;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Consumer;

/** Formats batches of outcomes as JSON Lines on several threads, and writes them in order. */
final class OutcomeWriter implements AutoCloseable {
  private static final int THREAD_COUNT = Math.min(8, Runtime.getRuntime().availableProcessors());
  private static final int MAX_PENDING_BATCH_COUNT = 2 * THREAD_COUNT;

  /** Decodes one outcome at a time, so that none survives a garbage collection. */
  interface Batch {
    void forEachGroup(Consumer<FinalGroup> consumer);
  }

  /** Is reused, since the JSON of a page takes megabytes. */
  private static final class Formatter {
    final ByteArrayOutputStream buffer = new ByteArrayOutputStream();
    private final ResultPrinter printer;
    private int outcomeCount;

    Formatter(LeglockClient client) throws IOException {
      printer = new ResultPrinter(client, buffer);
    }

    /** Returns the number of outcomes. */
    int formatBatch(Batch batch) {
      buffer.reset();
      outcomeCount = 0;
      batch.forEachGroup(this::formatGroup);
      return outcomeCount;
    }

    private void formatGroup(FinalGroup entry) {
      try {
        printer.printGroup(entry.group(), entry.outcome());
        printer.flushOutput();
        outcomeCount++;
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
  }

  private record PendingBatch(Formatter formatter, CompletableFuture<Integer> outcomeCount) {}

  private final ExecutorService threads = Executors.newFixedThreadPool(THREAD_COUNT);
  private final Queue<PendingBatch> pendingBatches = new ArrayDeque<>();
  private final Queue<Formatter> idleFormatters = new ArrayDeque<>();
  private final LeglockClient client;
  private final OutputStream out;
  private long outcomeCount;

  OutcomeWriter(LeglockClient client, OutputStream out) {
    this.client = client;
    this.out = out;
  }

  /** Queues {@code batch} for another thread. It may write earlier ones. */
  void addBatch(Batch batch) throws IOException {
    while (pendingBatches.size() >= MAX_PENDING_BATCH_COUNT
        || (!pendingBatches.isEmpty() && pendingBatches.element().outcomeCount().isDone())) {
      writeOldestBatch();
    }
    Formatter formatter =
        idleFormatters.isEmpty() ? new Formatter(client) : idleFormatters.remove();
    pendingBatches.add(
        new PendingBatch(
            formatter, CompletableFuture.supplyAsync(() -> formatter.formatBatch(batch), threads)));
  }

  /** Writes every queued batch, and returns the number of outcomes that were written so far. */
  long flushBatches() throws IOException {
    while (!pendingBatches.isEmpty()) {
      writeOldestBatch();
    }
    return outcomeCount;
  }

  /** Discards the queued batches. */
  @Override
  public void close() {
    threads.shutdownNow();
  }

  private void writeOldestBatch() throws IOException {
    PendingBatch batch = pendingBatches.remove();
    try {
      outcomeCount += batch.outcomeCount().join();
    } catch (CompletionException e) {
      throw e.getCause() instanceof RuntimeException cause ? cause : e;
    }
    batch.formatter().buffer.writeTo(out);
    idleFormatters.add(batch.formatter());
  }
}
