package io.leglock.sdk;

import io.leglock.participant.ledger.LedgerRetention;
import io.leglock.participant.ledger.SegmentRepair;
import io.leglock.participant.ledger.StoredLedger;
import io.leglock.protocol.message.session.ReplayPage;
import io.leglock.protocol.message.session.ReplayRequest;
import io.leglock.runtime.ServerContext.HostedActor;
import io.leglock.storage.disk.BackgroundThread;
import io.leglock.storage.log.FileLog;
import java.io.IOException;
import java.time.LocalDate;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Repairs, on its own thread, the damaged drop markers and ended segments of a ledger. */
final class LedgerRepairer implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(LedgerRepairer.class);
  private static final long CHECK_INTERVAL_NS = TimeUnit.SECONDS.toNanos(1);
  private static final long RETRY_INTERVAL_NS = TimeUnit.SECONDS.toNanos(30);
  private static final long PAGE_TIMEOUT_MS = 250;

  /** A repair holds the lock that {@code ledger drop} needs, so it gives up on a silent shard. */
  private static final int MAX_PAGE_ATTEMPT_COUNT = 40;

  private final BackgroundThread thread = new BackgroundThread("ledger-repairer");
  private final StoredLedger ledger;
  private final FileLog log;
  private final HostedActor<VenueEngine> engine;
  private final int shardCount;
  private volatile boolean isClosed;

  LedgerRepairer(
      StoredLedger ledger, FileLog log, HostedActor<VenueEngine> engine, int shardCount) {
    this.ledger = ledger;
    this.log = log;
    this.engine = engine;
    this.shardCount = shardCount;
    log.setSegmentVerifier(ledger::readRecords);
    thread.executeAfter(CHECK_INTERVAL_NS, this::checkScrubResult);
    thread.execute(this::restoreDropMarkers);
  }

  private void restoreDropMarkers() {
    try {
      for (LocalDate date : LedgerRetention.restoreDropMarkers(ledger)) {
        LOG.warn("rewrote the damaged marker of tradeDate {} in {}", date, ledger.directory());
      }
    } catch (IOException | RuntimeException e) {
      LOG.warn("cannot check the drop markers of {}: {}", ledger.directory(), e.toString());
    }
    thread.executeAfter(RETRY_INTERVAL_NS, this::restoreDropMarkers);
  }

  private void checkScrubResult() {
    long segment = log.getLastDamagedSegment();
    try {
      if (segment >= 0 && new SegmentRepair(ledger, segment, shardCount).isDamaged()) {
        repairAllSegments();
      }
    } catch (IOException | RuntimeException e) {
      LOG.warn("cannot repair segment {} of {}: {}", segment, ledger.directory(), e.toString());
    }
    thread.executeAfter(
        segment < 0 ? CHECK_INTERVAL_NS : RETRY_INTERVAL_NS, this::checkScrubResult);
  }

  private void repairAllSegments() throws IOException {
    for (long segment : ledger.listSegments()) {
      if (new SegmentRepair(ledger, segment, shardCount)
          .tryRepairSegment(this::fetchPage, VenueHost.getHostMicros())) {
        LOG.warn("rebuilt segment {} of {} from the shards", segment, ledger.directory());
      }
    }
  }

  private ReplayPage fetchPage(ReplayRequest request, long minWatermark) throws IOException {
    CompletableFuture<ReplayPage> reply = new CompletableFuture<>();
    Consumer<ReplayPage> listener =
        page -> {
          if (page.shard() == request.shard()
              && page.incarnation() == request.incarnation()
              && page.position() == request.position()) {
            reply.complete(page);
          }
        };
    for (int attempt = 0; !reply.isDone(); attempt++) {
      if (isClosed) {
        throw new IOException("the venue is stopping");
      }
      if (attempt == MAX_PAGE_ATTEMPT_COUNT) {
        throw new IOException(
            "shard %d sent no page in %d ms: expected a leader, and a watermark of at least %d"
                .formatted(request.shard(), attempt * PAGE_TIMEOUT_MS, minWatermark));
      }
      boolean isRetry = attempt > 0;
      engine.runOnActor(actor -> actor.requestRepairPage(request, minWatermark, isRetry, listener));
      reply
          .thenApply(page -> true)
          .completeOnTimeout(false, PAGE_TIMEOUT_MS, TimeUnit.MILLISECONDS)
          .join();
    }
    return reply.join();
  }

  @Override
  public void close() {
    isClosed = true;
    thread.close();
  }
}
