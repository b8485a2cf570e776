package io.leglock.coordinator.leader;

import io.leglock.coordinator.ShardContext;
import io.leglock.coordinator.state.VenueQuorum;
import java.util.ArrayDeque;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/** Confirms a halt, or the close or drop of a trade date, once venues have a marker after it. */
final class ControlReplicator {
  /** Once a write quorum has the marker, another venue counts as unreachable after this time. */
  private static final long VENUE_TIMEOUT_NS = TimeUnit.MILLISECONDS.toNanos(300);

  private static final int MAX_PENDING_CHANGES = 32_768;

  private record PendingChange(long marker, long appliedNs, Consumer<Boolean> callback) {}

  private final ShardContext context;
  private final CommandLog log;
  private final SequenceReplicator sequences;
  private final ArrayDeque<PendingChange> pendingChanges = new ArrayDeque<>();
  private long nextSendNs;

  ControlReplicator(ShardContext context, CommandLog log, SequenceReplicator sequences) {
    this.context = context;
    this.log = log;
    this.sequences = sequences;
  }

  void skipSequence() {
    sequences.appendMarker();
  }

  /**
   * Runs {@code callback} after the commands that are appended so far have been applied: with true
   * once the reachable venues have stored the marker, or with false if no write quorum has in time.
   */
  void replicateChange(Consumer<Boolean> callback) {
    long marker = sequences.appendMarker();
    log.runAfterApply(
        () -> {
          if (pendingChanges.size() >= MAX_PENDING_CHANGES) {
            callback.accept(false);
            return;
          }
          nextSendNs = context.lane().getNowNs();
          pendingChanges.add(new PendingChange(marker, context.lane().getNowNs(), callback));
        });
  }

  boolean hasPendingChanges() {
    return !pendingChanges.isEmpty();
  }

  void poll() {
    long nowNs = context.lane().getNowNs();
    while (hasPendingChanges() && tryFinishChange(pendingChanges.element(), nowNs)) {
      pendingChanges.remove();
    }
    if (hasPendingChanges() && nowNs >= nextSendNs) {
      nextSendNs = nowNs + SequenceReplicator.RESEND_INTERVAL_NS;
      sequences.broadcastMarker(pendingChanges.getLast().marker());
    }
  }

  private boolean tryFinishChange(PendingChange change, long nowNs) {
    VenueQuorum quorum = context.state().getVenueMembership().getCurrent();
    IntPredicate hasMarker = venue -> sequences.hasStored(venue, change.marker());
    boolean isStored =
        quorum == null ? streamVenues().anyMatch(hasMarker) : quorum.hasWriteQuorum(hasMarker);
    boolean awaitsVenue =
        streamVenues().anyMatch(venue -> sequences.canSendMarker(venue, change.marker()));
    long timeoutNs =
        !isStored ? SequenceReplicator.CONFIRMATION_TIMEOUT_NS : awaitsVenue ? VENUE_TIMEOUT_NS : 0;
    if (nowNs - change.appliedNs() < timeoutNs) {
      return false;
    }
    change.callback().accept(isStored);
    return true;
  }

  private IntStream streamVenues() {
    return IntStream.range(0, context.lane().getTopology().catalog().venueCount());
  }
}
