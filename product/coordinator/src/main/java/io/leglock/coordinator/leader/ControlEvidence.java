package io.leglock.coordinator.leader;

import io.leglock.coordinator.ShardContext;
import io.leglock.coordinator.session.VenueLinks;
import io.leglock.coordinator.state.Command;
import io.leglock.protocol.actor.Address;
import io.leglock.protocol.message.commit.Release;
import java.util.ArrayDeque;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.agrona.collections.Long2LongHashMap;

/**
 * Has the venues store evidence of a halt, or of the close or drop of a trade date, so that the
 * {@link RollbackDetector} notices its loss.
 *
 * <p>The evidence is a sequence number that the log skips after the change. A venue gets RELEASE
 * for it, and answers once it has synced the tombstone. A watermark would not do, because any open
 * group can hold it back.
 */
final class ControlEvidence {
  private static final long RESEND_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(100);

  /** Once one venue has the evidence, another counts as unreachable after this time. */
  private static final long VENUE_TIMEOUT_NS = TimeUnit.MILLISECONDS.toNanos(300);

  private static final long CONFIRMATION_TIMEOUT_NS = TimeUnit.SECONDS.toNanos(3);
  private static final int MAX_PENDING_CHANGES = 32_768;
  private static final long NO_SEQUENCE = -1;

  private record PendingChange(long sequence, long appliedNs, Consumer<Boolean> callback) {}

  private final ShardContext context;
  private final CommandLog log;
  private final LeaderGroups groups;
  private final VenueLinks venueLinks;
  private final RollbackDetector rollbackDetector;
  private final ArrayDeque<PendingChange> pendingChanges = new ArrayDeque<>();
  private final Long2LongHashMap storedSequenceByVenue = new Long2LongHashMap(NO_SEQUENCE);
  private long nextSendNs;

  ControlEvidence(
      ShardContext context,
      CommandLog log,
      LeaderGroups groups,
      VenueLinks venueLinks,
      RollbackDetector rollbackDetector) {
    this.context = context;
    this.log = log;
    this.groups = groups;
    this.venueLinks = venueLinks;
    this.rollbackDetector = rollbackDetector;
  }

  /** Appends the command that skips one sequence number, and returns that number. */
  long skipSequence() {
    log.append(new Command.SkipSequences(1));
    groups.skipSequences(1);
    return groups.getNextSequence() - 1;
  }

  /**
   * Runs {@code callback} after the commands that are appended so far have been applied: with true
   * once the reachable venues have stored the evidence, or with false if none has in time.
   */
  void awaitEvidence(Consumer<Boolean> callback) {
    long sequence = skipSequence();
    log.runAfterApply(
        () -> {
          if (pendingChanges.size() >= MAX_PENDING_CHANGES) {
            callback.accept(false);
            return;
          }
          nextSendNs = context.lane().getNowNs();
          pendingChanges.add(new PendingChange(sequence, context.lane().getNowNs(), callback));
        });
  }

  boolean hasPendingChanges() {
    return !pendingChanges.isEmpty();
  }

  /**
   * Takes an answer of {@code venue} whose ledger has a verdict or a watermark for {@code
   * sequence}.
   */
  void onSequenceStored(int venue, long sequence) {
    if (sequence > storedSequenceByVenue.get(venue)) {
      storedSequenceByVenue.put(venue, sequence);
    }
  }

  void poll() {
    long nowNs = context.lane().getNowNs();
    while (hasPendingChanges() && tryFinishChange(pendingChanges.element(), nowNs)) {
      pendingChanges.remove();
    }
    if (hasPendingChanges() && nowNs >= nextSendNs) {
      nextSendNs = nowNs + RESEND_INTERVAL_NS;
      long sequence = pendingChanges.getLast().sequence();
      for (int venue = 0; venue < getVenueCount(); venue++) {
        if (needsEvidence(venue, sequence)) {
          venueLinks
              .getLink(venue)
              .sendPaced(Address.ofVenue(venue), new Release(context.shard(), sequence));
        }
      }
    }
  }

  private boolean tryFinishChange(PendingChange change, long nowNs) {
    boolean isStored = false;
    boolean awaitsVenue = false;
    for (int venue = 0; venue < getVenueCount(); venue++) {
      isStored |= storedSequenceByVenue.get(venue) >= change.sequence();
      awaitsVenue |= needsEvidence(venue, change.sequence());
    }
    long timeoutNs = !isStored ? CONFIRMATION_TIMEOUT_NS : awaitsVenue ? VENUE_TIMEOUT_NS : 0;
    if (nowNs - change.appliedNs() < timeoutNs) {
      return false;
    }
    change.callback().accept(isStored);
    return true;
  }

  /** Until its verification is applied, the next leader would compare a venue with its bound. */
  private boolean needsEvidence(int venue, long sequence) {
    return storedSequenceByVenue.get(venue) < sequence
        && rollbackDetector.isVerified(venue)
        && !context.state().getVenueBounds().hasBound(venue)
        && venueLinks.getLink(venue).isReadyForResend();
  }

  private int getVenueCount() {
    return context.lane().getTopology().catalog().venueCount();
  }
}
