package io.leglock.coordinator.leader;

import io.leglock.coordinator.LaneContext;
import io.leglock.coordinator.ShardContext;
import io.leglock.coordinator.state.Command;
import io.leglock.coordinator.state.VenueMembership;
import io.leglock.coordinator.state.VenueQuorum;
import java.util.Objects;
import java.util.function.IntPredicate;

/**
 * Makes the logged {@link VenueQuorum} follow the venues that open and close.
 *
 * <p>A shard that is restored from before a change verifies a read quorum of the old members, so
 * they must know of it. The leader logs the next quorum and then a marker, and switches once a
 * write quorum of the current members has stored that. In between, a cold start needs both quorums.
 */
final class QuorumUpdater {
  private final ShardContext context;
  private final LaneContext lane;
  private final CommandLog log;
  private final SequenceReplicator sequences;
  private final RollbackDetector rollbackDetector;
  private boolean isAwaitingLog;
  private long marker = SequenceReplicator.NO_SEQUENCE;
  private long markerAppliedNs;
  private long nextSendNs;

  QuorumUpdater(
      ShardContext context,
      CommandLog log,
      SequenceReplicator sequences,
      RollbackDetector rollbackDetector) {
    this.context = context;
    this.lane = context.lane();
    this.log = log;
    this.sequences = sequences;
    this.rollbackDetector = rollbackDetector;
  }

  void poll() {
    // The awaited venues of a cold start depend on the quorum that it found.
    if (isAwaitingLog || rollbackDetector.findAwaitedVenueRefusal() != null) {
      return;
    }
    VenueMembership membership = context.state().getVenueMembership();
    VenueQuorum current = membership.getCurrent();
    VenueQuorum desired = lane.getVenueHours().getQuorum();
    VenueQuorum next = membership.getNext();
    if (next == null && Objects.equals(desired, current)) {
      return;
    }
    if (current == null || current.permitsDirectChange(desired)) {
      setQuorum(desired);
    } else if (marker == SequenceReplicator.NO_SEQUENCE || !Objects.equals(desired, next)) {
      log.append(new Command.ProposeVenueQuorum(desired));
      marker = sequences.appendMarker();
      awaitLog();
    } else {
      continueChange(current, desired);
    }
  }

  private void continueChange(VenueQuorum current, VenueQuorum next) {
    IntPredicate hasMarker = venue -> sequences.hasStored(venue, marker);
    if (current.hasWriteQuorum(hasMarker)) {
      setQuorum(next);
    } else if (lane.getNowNs() - markerAppliedNs >= SequenceReplicator.CONFIRMATION_TIMEOUT_NS
        && next.hasWriteQuorum(hasMarker)) {
      // The old members were switched off before they confirmed, which must not stop the new ones.
      lane.getMetrics().countEvent("venue_quorum_unconfirmed");
      setQuorum(next);
    } else if (lane.getNowNs() >= nextSendNs) {
      nextSendNs = lane.getNowNs() + SequenceReplicator.RESEND_INTERVAL_NS;
      sequences.broadcastMarker(marker);
    }
  }

  private void setQuorum(VenueQuorum quorum) {
    lane.getMetrics().countEvent("venue_quorum_changed");
    log.append(new Command.SetVenueQuorum(quorum));
    marker = SequenceReplicator.NO_SEQUENCE;
    awaitLog();
  }

  private void awaitLog() {
    isAwaitingLog = true;
    log.runAfterApply(
        () -> {
          isAwaitingLog = false;
          markerAppliedNs = lane.getNowNs();
          nextSendNs = markerAppliedNs;
        });
  }
}
