package io.leglock.coordinator.session;

import io.leglock.coordinator.LaneContext;
import io.leglock.protocol.actor.Address;
import io.leglock.protocol.message.ShardMessage;
import io.leglock.protocol.message.commit.BallotReply;
import io.leglock.protocol.message.commit.Forgotten;
import io.leglock.protocol.message.commit.GroupMessage;
import io.leglock.protocol.message.commit.Reserve;
import io.leglock.protocol.message.commit.Resolved;
import io.leglock.protocol.message.commit.Throttled;
import io.leglock.protocol.message.commit.Vote;
import io.leglock.protocol.message.replica.Relay;
import io.leglock.protocol.message.session.Logon;
import io.leglock.protocol.message.session.LogonReply;
import io.leglock.protocol.message.session.SessionMessage;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** A shard leader's sessions at one venue: logon, health, routing and pacing. */
public final class VenueLink {
  /** RESERVE, and then CONFIRM or RELEASE. */
  private static final int MESSAGES_PER_GROUP = 2;

  /** Messages go round the sessions in turn. The rest of the capacity absorbs their reordering. */
  private static final double USABLE_SHARE = 0.98;

  /** The part of the capacity that new groups may fill, so that recovery always has some. */
  private static final double ADMISSION_SHARE = 0.95;

  /** The part of the capacity that queued groups may fill, so that they displace no new one. */
  private static final double QUEUED_GROUP_SHARE = 0.9;

  /** The part of the capacity that optional messages may fill, so that they displace no group. */
  private static final double OPTIONAL_SHARE = 0.86;

  private static final int MAX_BACKLOG_MESSAGES = 8_192;
  private static final long RELAY_TIMEOUT_NS = TimeUnit.MILLISECONDS.toNanos(500);
  private static final long UNREAD_INPUT_NS = TimeUnit.MILLISECONDS.toNanos(10);
  private static final long NOT_AWAITING = Long.MAX_VALUE;

  private record QueuedMessage(Address route, GroupMessage message) {}

  private final LaneContext lane;
  private final int shard;
  private final int term;
  private final Address venue;
  private final long silenceTimeoutNs;
  private final SessionBudget budget = new SessionBudget();
  private final LinkAdmission admission;
  private final LinkedHashSet<QueuedMessage> backlog = new LinkedHashSet<>();
  private long epoch;
  private int sessionCount;
  private long capacity;
  private int nextSession;
  private boolean accepting;
  private boolean silent;
  private boolean usedSinceLogon;
  private long awaitingSinceNs = NOT_AWAITING;
  private long overdueSinceNs = NOT_AWAITING;
  private Address relay;
  private long relayDeadlineNs;

  VenueLink(LaneContext lane, int shard, int term, int venue) {
    this.lane = lane;
    this.shard = shard;
    this.term = term;
    this.venue = Address.ofVenue(venue);
    this.relay = this.venue;
    this.silenceTimeoutNs = 2 * lane.getSettings().getLeaseNs();
    this.admission = new LinkAdmission(lane.getSettings().getLeaseNs(), lane.getNowNs());
    this.epoch = (long) term << Integer.SIZE;
  }

  public int getVenue() {
    return venue.index();
  }

  public long getEpoch() {
    return epoch;
  }

  /** Voids the acknowledgements of the venue's earlier processes. */
  public void advanceEpoch() {
    epoch++;
  }

  /** Returns whether the first logon of this leadership still awaits its answer. */
  public boolean isLoggingOn() {
    return sessionCount == 0 && !silent;
  }

  /** Returns whether the venue answers this node directly and takes new locks. */
  public boolean isAvailable() {
    return accepting && !silent;
  }

  /** Returns whether a repeated message would be sent now and could arrive. */
  public boolean isReadyForResend() {
    return sessionCount > 0 && backlog.isEmpty() && (!silent || hasRelay());
  }

  /** Returns whether a message about {@code sequence} is unanswered, with no sign of its loss. */
  public boolean hasMessageInFlight(long sequence) {
    return !silent && budget.isUnanswered(sequence);
  }

  /** Counts a request of {@code account}, and returns null if this link can take its group. */
  public @Nullable LinkRefusal checkGroup(int account) {
    if (!isAvailable()) {
      return LinkRefusal.UNAVAILABLE;
    }
    int usage = forecastUsageWithGroup();
    double limit = capacity * ADMISSION_SHARE;
    return admission.checkGroup(
        account, usage / limit, limit / MESSAGES_PER_GROUP, lane.getNowNs());
  }

  public void setAsideGroupBudget() {
    budget.setAside(MESSAGES_PER_GROUP);
    admission.onAdmitted(lane.getNowNs());
  }

  /** Returns the budget of a group that sent nothing to this venue. */
  public void cancelGroupBudget() {
    budget.cancelSetAside(MESSAGES_PER_GROUP);
  }

  /** Sends one of the two messages for which the group's budget was set aside. */
  public void sendBudgeted(GroupMessage message) {
    budget.cancelSetAside(1);
    if (backlog.isEmpty() && hasBudget()) {
      transmit(getRoute(), message);
    } else {
      sendPaced(getRoute(), message);
    }
    if (message instanceof Reserve reserve) {
      admission.onReserveSent(reserve.sequence(), lane.getNowNs());
      awaitAnswer();
    }
  }

  /**
   * Sends any other message through {@code route} when the budget allows. A message that does not
   * fit the backlog is dropped, because the venue or the leader repeats the exchange.
   */
  public void sendPaced(Address route, GroupMessage message) {
    if (backlog.size() < MAX_BACKLOG_MESSAGES) {
      backlog.add(new QueuedMessage(route, message));
    }
    drainBacklog();
  }

  /** Returns whether the link can take more than new groups may need. */
  public boolean hasSpareCapacity() {
    return isLoadBelow(QUEUED_GROUP_SHARE);
  }

  /** Returns whether the session budget has no room for a new group. */
  public boolean isBudgetFull() {
    return isAvailable() && forecastUsageWithGroup() > capacity * ADMISSION_SHARE;
  }

  private int forecastUsageWithGroup() {
    return budget.getForecastUsage(lane.getNowNs()) + backlog.size() + MESSAGES_PER_GROUP;
  }

  private boolean isLoadBelow(double share) {
    return backlog.isEmpty()
        && !admission.hasQueue(lane.getNowNs())
        && budget.getForecastUsage(lane.getNowNs()) + MESSAGES_PER_GROUP < capacity * share;
  }

  /** Returns whether an optional message would leave the budget that new groups may need. */
  public boolean hasSpareBudget() {
    return !admission.isRateLimited() && isLoadBelow(OPTIONAL_SHARE);
  }

  /** Sends a second copy of a message. {@link #hasSpareBudget} must just have returned true. */
  public void sendOptional(GroupMessage message) {
    transmit(getRoute(), message);
  }

  /** Returns the venue, or the replica that reaches it while this node does not. */
  public Address getRoute() {
    return silent && hasRelay() ? relay : venue;
  }

  /** Updates health and budget from any message of the venue that arrived through {@code route}. */
  public void onMessage(Address route, ShardMessage message) {
    long nowNs = lane.getNowNs();
    if (route.role() == Address.Role.COORDINATOR) {
      relay = route;
      relayDeadlineNs = nowNs + RELAY_TIMEOUT_NS;
    } else if (message instanceof Vote || message instanceof LogonReply) {
      // Only these prove that both directions work.
      awaitingSinceNs = NOT_AWAITING;
      overdueSinceNs = NOT_AWAITING;
      silent = false;
    }
    if (message instanceof Vote vote && !vote.isCopy()) {
      admission.onVote(vote.sequence(), nowNs);
      budget.onAnswered(vote.sequence(), nowNs);
    } else if (message instanceof Resolved
        || message instanceof BallotReply
        || message instanceof Forgotten) {
      budget.onAnswered(Objects.requireNonNull(message.asGroupMessage()).sequence(), nowNs);
    } else if (message instanceof LogonReply reply && reply.term() == term) {
      onLogonReply(reply, nowNs);
    } else if (message instanceof Throttled) {
      // The venue has lowered its limit. Nothing is sent until a heartbeat reports the new one.
      capacity = 0;
    }
  }

  private void onLogonReply(LogonReply reply, long nowNs) {
    if (sessionCount == 0) {
      budget.inheritUsage(reply.windowUsage(), nowNs);
    }
    budget.onHeartbeatAnswered(reply.logonSentNs(), nowNs);
    admission.onHeartbeatAnswered(reply.logonSentNs(), nowNs);
    sessionCount = reply.sessionCount();
    capacity = (long) sessionCount * reply.windowLimit();
    accepting = reply.accepting();
  }

  public void onDisconnect() {
    silent = true;
  }

  boolean isIdle() {
    return isAvailable()
        && !admission.isSlow()
        && !usedSinceLogon
        && budget.getUsage(lane.getNowNs()) == 0;
  }

  void sendLogon(Watermarks watermarks, List<Integer> replicaNodes) {
    Logon logon =
        new Logon(
            shard,
            term,
            epoch,
            watermarks.getWatermark(getVenue()),
            watermarks.getUnsettledSequences(getVenue()),
            watermarks.getUndecidedSequences(getVenue()),
            replicaNodes,
            lane.getNowNs());
    sendThrough(venue, logon);
    if (!getRoute().equals(venue)) {
      sendThrough(relay, logon);
    }
    usedSinceLogon = false;
    awaitAnswer();
  }

  void poll() {
    long nowNs = lane.getNowNs();
    // A later poll confirms the timeout, since after this node's own pause the answer may be
    // unread.
    silent |= nowNs - overdueSinceNs >= UNREAD_INPUT_NS;
    if (nowNs - awaitingSinceNs > silenceTimeoutNs) {
      overdueSinceNs = Math.min(overdueSinceNs, nowNs);
    }
    drainBacklog();
  }

  private void drainBacklog() {
    while (!backlog.isEmpty() && hasBudget()) {
      QueuedMessage oldest = backlog.iterator().next();
      backlog.remove(oldest);
      transmit(oldest.route(), oldest.message());
    }
  }

  private boolean hasBudget() {
    return budget.getUsage(lane.getNowNs()) < capacity * USABLE_SHARE;
  }

  private void awaitAnswer() {
    awaitingSinceNs = Math.min(awaitingSinceNs, lane.getNowNs());
  }

  private boolean hasRelay() {
    return lane.getNowNs() < relayDeadlineNs;
  }

  private void transmit(Address route, GroupMessage message) {
    nextSession = nextSession + 1 < sessionCount ? nextSession + 1 : 0;
    budget.onSent(message.sequence());
    usedSinceLogon = true;
    sendThrough(route, new SessionMessage(term, nextSession, message));
  }

  /** Sends session administration, which the throttle does not count, or a counted envelope. */
  public void sendThrough(Address route, ShardMessage message) {
    boolean isDirect = route.role() == Address.Role.VENUE;
    lane.getNetwork().send(route, isDirect ? message : new Relay(venue.index(), true, message));
  }
}
