package io.leglock.coordinator.leader;

import io.leglock.coordinator.LaneContext;
import io.leglock.coordinator.ShardContext;
import io.leglock.coordinator.leader.LeaderGroupState.Flag;
import io.leglock.coordinator.leader.LeaderGroupState.Proposal;
import io.leglock.coordinator.session.VenueLinks;
import io.leglock.coordinator.state.VenueQuorum;
import io.leglock.protocol.group.AbortCode;
import io.leglock.protocol.group.AbortReason;
import io.leglock.protocol.group.GroupTerms;
import io.leglock.protocol.message.client.ErrorCode;
import java.util.ArrayDeque;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Lets a group trade only if a write quorum of the {@link VenueQuorum} will know of it.
 *
 * <p>Most groups have such a quorum among their own venues, which sync their locks. Any other, such
 * as a group on one venue, waits until enough further members have stored a later sequence number.
 * It waits before its RESERVE, so it holds no liquidity and keeps its whole lease.
 */
final class ReserveGate {
  /** Under load, the votes of later groups arrive within this time and save the marker. */
  private static final long VOTE_WAIT_NS = TimeUnit.MILLISECONDS.toNanos(15);

  private static final long MAX_WAIT_NS = TimeUnit.SECONDS.toNanos(1);

  /** One may be the group's own venue, and the faster of the other two suffices. */
  private static final int MARKER_RECEIVER_COUNT = 3;

  private static final Refusal NO_QUORUM =
      new Refusal(
          ErrorCode.VENUE_UNAVAILABLE,
          "a second open venue must record the group, but none is reachable: start one, or close those that are down with `leglock venue close`");

  private record WaitingGroup(long sequence, long begunNs) {}

  private final ShardContext context;
  private final LaneContext lane;
  private final CommandLog log;
  private final LeaderGroups groups;
  private final Voting voting;
  private final SequenceReplicator sequences;
  private final ArrayDeque<WaitingGroup> waitingGroups = new ArrayDeque<>();
  private long lastPassedSequence = SequenceReplicator.NO_SEQUENCE;
  private long marker = SequenceReplicator.NO_SEQUENCE;
  private boolean isMarkerApplied = true;
  private long markerSentNs;
  private int nextReceiver;

  ReserveGate(
      ShardContext context,
      CommandLog log,
      LeaderGroups groups,
      Voting voting,
      SequenceReplicator sequences) {
    this.context = context;
    this.lane = context.lane();
    this.log = log;
    this.groups = groups;
    this.voting = voting;
    this.sequences = sequences;
  }

  /** Returns why the new {@code group} would wait here in vain, or null. */
  static @Nullable Refusal findRefusal(ShardContext context, VenueLinks links, GroupTerms group) {
    VenueQuorum quorum = context.state().getVenueMembership().getCurrent();
    return quorum == null
            || hasOwnQuorum(quorum, group)
            || quorum.hasWriteQuorum(
                venue ->
                    links.getLink(venue).isAccepting() || links.getLink(venue).isReadyForResend())
        ? null
        : NO_QUORUM;
  }

  private static boolean hasOwnQuorum(VenueQuorum quorum, GroupTerms group) {
    int firstMember = -1;
    for (int index = 0; index < group.getLegCount(); index++) {
      int venue = group.getVenue(index);
      if (venue != firstMember && quorum.isMember(venue)) {
        if (firstMember >= 0) {
          return true;
        }
        firstMember = venue;
      }
    }
    return quorum.getCopyCount() <= (firstMember < 0 ? 0 : 1);
  }

  /** Takes a group whose BEGIN this leader proposed and has now applied. */
  void onBegun(LeaderGroupState group) {
    VenueQuorum quorum = context.state().getVenueMembership().getCurrent();
    if (group.hasFlag(Flag.REFUSED)) {
      voting.startVote(group);
    } else if (quorum == null || hasOwnQuorum(quorum, group.getTerms())) {
      lastPassedSequence = group.getSequence();
      voting.startVote(group);
    } else {
      lane.getMetrics().countEvent("group_awaited_second_venue");
      waitingGroups.add(new WaitingGroup(group.getSequence(), lane.getNowNs()));
    }
  }

  /** Call it after each batch of answers. */
  void poll() {
    while (!waitingGroups.isEmpty() && tryEndWait(waitingGroups.element())) {
      waitingGroups.remove();
    }
    if (waitingGroups.isEmpty() || !isMarkerApplied) {
      return;
    }
    WaitingGroup oldest = waitingGroups.element();
    if (waitingGroups.getLast().sequence() > Math.max(marker, lastPassedSequence)
        || (oldest.sequence() > marker && lane.getNowNs() - oldest.begunNs() >= VOTE_WAIT_NS)) {
      isMarkerApplied = false;
      marker = sequences.appendMarker();
      log.runAfterApply(this::sendMarker);
    } else if (oldest.sequence() < marker
        && lane.getNowNs() - markerSentNs >= SequenceReplicator.RESEND_INTERVAL_NS) {
      sendMarker();
    }
  }

  private boolean tryEndWait(WaitingGroup waiting) {
    LeaderGroupState group = groups.findBySequence(waiting.sequence());
    if (group == null || group.getProposal() != Proposal.BEGIN) {
      return true;
    }
    if (hasWriteQuorum(group)) {
      voting.startVote(group);
      return true;
    }
    if (lane.getNowNs() <= Math.min(group.startDeadlineNs, waiting.begunNs() + MAX_WAIT_NS)) {
      return false;
    }
    boolean isLate = lane.getNowNs() > group.startDeadlineNs;
    voting.abortIfUndecided(
        group, AbortReason.of(isLate ? AbortCode.START_TIMEOUT : AbortCode.NOT_ADMITTED));
    return true;
  }

  /** A later quorum will do: the earlier one has then stored a marker that follows the group. */
  private boolean hasWriteQuorum(LeaderGroupState group) {
    VenueQuorum quorum = context.state().getVenueMembership().getCurrent();
    return quorum == null
        || quorum.hasWriteQuorum(
            venue ->
                sequences.hasStored(venue, group.getSequence())
                    || group.findParticipant(venue) >= 0);
  }

  /** The members take turns, which spreads the load and gets past a silent one. */
  private void sendMarker() {
    isMarkerApplied = true;
    markerSentNs = lane.getNowNs();
    VenueQuorum quorum = context.state().getVenueMembership().getCurrent();
    int sentCount = 0;
    for (int index = 0;
        quorum != null && index < quorum.getVenueCount() && sentCount < MARKER_RECEIVER_COUNT;
        index++) {
      nextReceiver = (nextReceiver + 1) % quorum.getVenueCount();
      if (quorum.isMember(nextReceiver) && sequences.trySendMarker(nextReceiver, marker)) {
        sentCount++;
      }
    }
  }
}
