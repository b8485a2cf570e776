package io.leglock.harness.audit;

import io.leglock.operations.ParallelTasks;
import io.leglock.participant.ledger.LedgerEvent;
import io.leglock.participant.ledger.StoredLedger;
import io.leglock.protocol.market.Markets;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.time.LocalDate;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.agrona.collections.MutableLong;
import org.jspecify.annotations.Nullable;

/**
 * Writes ledgers as JSON Lines, with one line for each leg and event. The first line of each venue
 * declares the size of every ledger, so that the checker detects a truncated copy.
 *
 * <p>The caller's thread decodes the events. Others format them in batches, and write those in
 * order.
 */
public final class LedgerExporter {
  /** Counts events and fills. The lines of such a batch fit a core's cache. */
  private static final int BATCH_SIZE = 2_048;

  private static final int THREAD_COUNT = Math.min(8, ParallelTasks.CORE_COUNT);
  private static final int MAX_PENDING_BATCHES = 2 * THREAD_COUNT;
  private static final byte[] NO_FIELDS = new byte[0];

  private final Markets markets;
  private final OutputStream out;
  private final ExecutorService threads;
  private final byte[] ledgerSizes;
  private final LedgerLines.PartCache partCache = new LedgerLines.PartCache();
  private final BitSet startedVenues = new BitSet();

  /** Each yields its buffer for reuse once it is written. */
  private final Queue<CompletableFuture<LedgerLines>> pendingBatches = new ArrayDeque<>();

  private CompletableFuture<?> lastBatch = CompletableFuture.completedFuture(null);
  private List<LedgerEvent> events = new ArrayList<>();
  private int batchSize;
  private boolean startsVenue;

  private LedgerExporter(
      Markets markets, OutputStream out, ExecutorService threads, byte[] ledgerSizes) {
    this.markets = markets;
    this.out = out;
    this.threads = threads;
    this.ledgerSizes = ledgerSizes;
  }

  /** A running venue can append between the two passes, so a declared size is a lower bound. */
  public static void exportLedgers(
      List<StoredLedger> ledgers,
      @Nullable LocalDate tradeDate,
      boolean skipsDamage,
      Markets markets,
      OutputStream out)
      throws IOException {
    if (!skipsDamage) {
      ParallelTasks.forEachInput(ledgers, ParallelTasks.CORE_COUNT, LedgerExporter::requireNoGap);
    }
    List<LedgerSegment> segments = LedgerSegment.listSegments(ledgers);
    Map<Integer, Long> lineCountsByVenue = new ConcurrentSkipListMap<>();
    ParallelTasks.forEachInput(
        segments,
        ParallelTasks.CORE_COUNT,
        segment -> {
          long lineCount = countLines(segment, tradeDate, skipsDamage);
          if (lineCount > 0) {
            lineCountsByVenue.merge(segment.ledger().venue(), lineCount, Long::sum);
          }
        });

    ExecutorService threads = Executors.newFixedThreadPool(THREAD_COUNT);
    try {
      LedgerExporter exporter =
          new LedgerExporter(
              markets, out, threads, LedgerLines.formatLedgerSizes(markets, lineCountsByVenue));
      for (LedgerSegment segment : segments) {
        segment.readEvents(tradeDate, skipsDamage, exporter::addEvent);
      }
      exporter.submitBatch();
      ParallelTasks.awaitResult(exporter.lastBatch);
    } finally {
      ParallelTasks.stopThreads(threads);
    }
    out.flush();
  }

  private static void requireNoGap(StoredLedger ledger) {
    try {
      ledger.requireNoGap();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static long countLines(
      LedgerSegment segment, @Nullable LocalDate tradeDate, boolean skipsDamage) {
    MutableLong lineCount = new MutableLong();
    try {
      segment.readEvents(
          tradeDate, skipsDamage, event -> lineCount.addAndGet(event.order().legs().size()));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return lineCount.get();
  }

  private void addEvent(LedgerEvent event) {
    boolean isFirstOfVenue = !startedVenues.get(event.venue());
    if (isFirstOfVenue || batchSize >= BATCH_SIZE) {
      submitBatch();
      startedVenues.set(event.venue());
      startsVenue = isFirstOfVenue;
    }
    events.add(event);
    batchSize += 1 + event.fills().size();
  }

  private void submitBatch() {
    LedgerLines lines =
        pendingBatches.size() < MAX_PENDING_BATCHES
            ? new LedgerLines(markets, partCache)
            : ParallelTasks.awaitResult(pendingBatches.remove());
    List<LedgerEvent> batch = events;
    byte[] firstFields = startsVenue ? ledgerSizes : NO_FIELDS;
    CompletableFuture<LedgerLines> writtenBatch =
        CompletableFuture.runAsync(() -> formatBatch(batch, firstFields, lines), threads)
            .thenCombineAsync(
                lastBatch,
                (unusedResult, unusedLines) -> {
                  lines.writeLines(out);
                  return lines;
                },
                threads);
    pendingBatches.add(writtenBatch);
    lastBatch = writtenBatch;
    events = new ArrayList<>(batch.size());
    batchSize = 0;
  }

  private static void formatBatch(List<LedgerEvent> batch, byte[] firstFields, LedgerLines lines) {
    for (int index = 0; index < batch.size(); index++) {
      lines.addEvent(batch.get(index), index == 0 ? firstFields : NO_FIELDS);
    }
  }
}
