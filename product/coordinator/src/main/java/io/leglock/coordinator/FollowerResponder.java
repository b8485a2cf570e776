package io.leglock.coordinator;

import io.leglock.coordinator.state.OpenGroup;
import io.leglock.coordinator.state.ShardState;
import io.leglock.coordinator.state.VenueVerifications;
import io.leglock.protocol.actor.Address;
import io.leglock.protocol.message.ShardMessage;
import io.leglock.protocol.message.commit.Accept;
import io.leglock.protocol.message.commit.Execution;
import io.leglock.protocol.message.commit.Forgotten;
import io.leglock.protocol.message.commit.GroupMessage;
import io.leglock.protocol.message.commit.Inquiry;
import io.leglock.protocol.message.commit.IntentReport;
import io.leglock.protocol.message.commit.Prepare;
import org.jspecify.annotations.Nullable;

/**
 * Answers a venue from the applied state of a replica that does not lead. An outcome never changes,
 * so this needs neither a leader nor a quorum.
 */
record FollowerResponder(int shard, LaneContext lane, ShardState state) {
  /** Returns false unless {@code message} asks about a group whose outcome this replica has. */
  boolean trySendOutcome(Address venue, ShardMessage message) {
    GroupMessage request = message.asGroupMessage();
    boolean isRequest =
        request instanceof Inquiry
            || request instanceof Prepare
            || request instanceof Accept
            || request instanceof IntentReport;
    GroupMessage outcome =
        request != null && isRequest ? findOutcome(venue.index(), request.sequence()) : null;
    if (outcome == null || !canSendOutcome(venue.index(), outcome)) {
      return false;
    }
    lane.getMetrics().countEvent("outcome_sent_by_follower");
    lane.getNetwork().send(venue, outcome);
    return true;
  }

  private @Nullable GroupMessage findOutcome(int venue, long sequence) {
    if (state.getGroups().isClosed(sequence)) {
      return new Forgotten(shard, sequence);
    }
    OpenGroup open = state.getGroups().findOpenGroup(sequence);
    return open != null
            && open.getPhase() == OpenGroup.Phase.COMMITTED
            && open.getGroup().listVenues().contains(venue)
        ? open.createExecution(shard, venue)
        : null;
  }

  /**
   * A rollback may have lost a group of an unverified venue. One that was added since has no bound,
   * so until a leader has verified it, it gets no FORGOTTEN, which a skipped sequence number would
   * also give.
   */
  private boolean canSendOutcome(int venue, GroupMessage outcome) {
    VenueVerifications verifications = state.getVerifications();
    return outcome instanceof Execution
        ? !verifications.hasBound(venue)
        : verifications.isVerified(venue, lane.topology.catalog().manifest().initialVenueCount());
  }
}
