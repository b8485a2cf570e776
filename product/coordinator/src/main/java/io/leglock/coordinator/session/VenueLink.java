package io.leglock.coordinator.session;

import io.leglock.coordinator.LaneContext;
import io.leglock.coordinator.state.ShardHistory;
import io.leglock.coordinator.throttle.AnswerTimes;
import io.leglock.coordinator.throttle.Priority;
import io.leglock.coordinator.throttle.SessionBudget;
import io.leglock.coordinator.throttle.StartRateLimit;
import io.leglock.protocol.actor.Address;
import io.leglock.protocol.group.NameFormat;
import io.leglock.protocol.message.MessageType;
import io.leglock.protocol.message.ShardMessage;
import io.leglock.protocol.message.commit.BallotReply;
import io.leglock.protocol.message.commit.Forgotten;
import io.leglock.protocol.message.commit.GroupMessage;
import io.leglock.protocol.message.commit.Reserve;
import io.leglock.protocol.message.commit.ReserveWriter;
import io.leglock.protocol.message.commit.ResolvedView;
import io.leglock.protocol.message.commit.Throttled;
import io.leglock.protocol.message.commit.VoteView;
import io.leglock.protocol.message.replica.Relay;
import io.leglock.protocol.message.session.Logon;
import io.leglock.protocol.message.session.LogonReply;
import io.leglock.protocol.message.session.SessionMessageView;
import io.leglock.protocol.metrics.Metrics;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;

/** A shard leader's sessions at one venue: logon, health, routing and pacing. */
public final class VenueLink {
  /** RESERVE, and then CONFIRM or RELEASE. */
  private static final int MESSAGES_PER_GROUP = 2;

  /** Messages go round the sessions in turn. The rest of the capacity absorbs their reordering. */
  private static final double USABLE_SHARE = 0.98;

  /** A message occupies the budget for a round trip more than a window, so no more is sustained. */
  private static final double PACED_SHARE = 0.9;

  private static final int MAX_BACKLOG_MESSAGES = 8_192;
  private static final long UNREAD_INPUT_NS = TimeUnit.MILLISECONDS.toNanos(10);
  private static final long UNREACHABLE_TIMEOUT_NS = TimeUnit.SECONDS.toNanos(2);
  private static final long REPORT_LIFETIME_NS = TimeUnit.MILLISECONDS.toNanos(50);
  private static final long STALL_MARGIN_NS = TimeUnit.MILLISECONDS.toNanos(5);
  private static final long NOT_AWAITING = Long.MAX_VALUE;

  /** One step of a ballot. With a long lease, {@link #silent} comes too late to choose a route. */
  private static final long DIRECT_ANSWER_TIMEOUT_NS = TimeUnit.MILLISECONDS.toNanos(300);

  private final LaneContext lane;
  private final int shard;
  private final int term;
  private final Address venue;
  private final VenueLease lease;
  private final SessionBudget budget = new SessionBudget();
  private final AnswerTimes answerTimes;
  private final StartRateLimit rateLimit;
  private final VenueRelays relays = new VenueRelays();
  private final SessionMessageView envelope = new SessionMessageView();

  /** The messages that wait for budget, each with the route of its request. */
  private final LinkedHashMap<GroupMessage, Address> backlog = new LinkedHashMap<>();

  private long epoch;
  private int sessionCount;
  private long capacity;
  private int nextSession;
  private long inputDelayNs;
  private long inputDelayReportNs;
  private boolean accepting = true;
  private boolean silent;
  private boolean isReportedUnreachable;
  private boolean usedSinceLogon;
  private long awaitingSinceNs = NOT_AWAITING;
  private long overdueSinceNs = NOT_AWAITING;
  private long probingSinceNs = NOT_AWAITING;
  private long lastLogonNs;

  VenueLink(LaneContext lane, int shard, int term, int venue) {
    this.lane = lane;
    this.shard = shard;
    this.term = term;
    this.venue = Address.ofVenue(venue);
    this.lease = new VenueLease(lane, venue);
    this.answerTimes = new AnswerTimes(lane.getSettings().getLeaseNs());
    this.rateLimit =
        new StartRateLimit(
            /* minStartsPerMs= */ 1, lane.getSettings().getLeaseNs(), lane.getNowNs());
    this.epoch = (long) term << Integer.SIZE;
  }

  public int getVenue() {
    return venue.index();
  }

  public VenueLease getLease() {
    return lease;
  }

  public long getEpoch() {
    return epoch;
  }

  /** Voids the acknowledgements of the venue's earlier processes. */
  public void advanceEpoch() {
    epoch++;
  }

  /** Returns false from a disconnect, or from a heartbeat's answer that refuses new locks. */
  public boolean isAccepting() {
    return accepting;
  }

  /** Returns whether the venue answers this node directly and takes new locks. */
  public boolean isAvailable() {
    return accepting && sessionCount > 0 && !silent;
  }

  /** Returns whether a repeated message would be sent now and could arrive. */
  public boolean isReadyForResend() {
    return sessionCount > 0 && backlog.isEmpty() && (!silent || hasRelay());
  }

  /** Returns whether a message about {@code sequence} is unanswered, with no sign of its loss. */
  public boolean hasMessageInFlight(long sequence) {
    return !silent && budget.isUnanswered(sequence);
  }

  /** Returns whether every answer has missed the lease for longer than {@code durationNs}. */
  public boolean isLateFor(long durationNs) {
    return answerTimes.isLateSince(lane.getNowNs() - durationNs);
  }

  /** Returns whether a busy venue has stopped answering, so that a new group would likely fail. */
  public boolean isStalled() {
    return answerTimes.isStalledSince(lane.getNowNs() - lease.getRoundTripNs() - STALL_MARGIN_NS);
  }

  public boolean hasGroupBudget(Priority priority) {
    return budget.getForecastUsage(lane.getNowNs()) + backlog.size() + MESSAGES_PER_GROUP
        <= capacity * priority.budgetShare;
  }

  public StartRateLimit getRateLimit() {
    return rateLimit;
  }

  /** Takes a token, and sets aside the budget for both messages of a group. */
  public void acquireGroupCapacity() {
    budget.setAside(MESSAGES_PER_GROUP);
    rateLimit.countStart();
  }

  /** Returns the budget of a group that sent nothing to this venue. */
  public void cancelGroupBudget() {
    budget.cancelSetAside(MESSAGES_PER_GROUP);
  }

  /** Sends one of the two messages for which the group's budget was set aside. */
  public void sendBudgeted(GroupMessage message) {
    budget.cancelSetAside(1);
    if (backlog.isEmpty() && hasBudget()) {
      transmit(venue, message);
    } else {
      sendPaced(venue, message);
    }
    if (message.getType() == MessageType.RESERVE) {
      answerTimes.onReserveSent(lane.getNowNs());
      awaitAnswer();
    }
  }

  /**
   * Sends any other message when the budget allows: through {@code route}, or through a relay while
   * the venue does not answer directly. A message that does not fit the backlog is dropped, because
   * the venue or the leader repeats the exchange.
   */
  public void sendPaced(Address route, GroupMessage message) {
    if (backlog.size() < MAX_BACKLOG_MESSAGES) {
      backlog.put((GroupMessage) message.toRecord(), route);
    }
    drainBacklog();
  }

  /** Records the first vote on a RESERVE that was sent at {@code sentNs}. */
  public void onReserveAnswered(long sentNs) {
    answerTimes.onAnswered(sentNs, lane.getNowNs());
  }

  /** Returns whether a second copy could gain time, and would use no capacity that groups need. */
  public boolean shouldRepeatReserve(long sentNs) {
    return answerTimes.canOvertake(sentNs)
        && hasGroupBudget(Priority.REPEATED_RESERVE)
        && rateLimit.allowsStart(Priority.REPEATED_RESERVE);
  }

  /** {@link #shouldRepeatReserve} must just have returned true. */
  public void repeatReserve(ReserveWriter reserve) {
    transmit(venue, reserve);
  }

  public Address getAddress() {
    return venue;
  }

  /** Updates health and budget from any message of the venue that arrived through {@code route}. */
  public void onMessage(Address route, ShardMessage message) {
    long nowNs = lane.getNowNs();
    if (route.role() == Address.Role.COORDINATOR) {
      relays.onMessage(route, message instanceof LogonReply, nowNs);
    } else if (message instanceof VoteView || message instanceof LogonReply) {
      // Only these prove that both directions work.
      awaitingSinceNs = NOT_AWAITING;
      overdueSinceNs = NOT_AWAITING;
      silent = false;
    }
    if (message instanceof VoteView vote) {
      inputDelayNs = TimeUnit.MILLISECONDS.toNanos(vote.getInputDelayMs());
      inputDelayReportNs = nowNs;
      budget.onAnswered(vote.sequence(), nowNs);
    } else if (message instanceof ResolvedView resolved) {
      budget.onAnswered(resolved.sequence(), nowNs);
    } else if (message instanceof BallotReply || message instanceof Forgotten) {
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
    lease.onLogonReply(reply.leaseTerms(), reply.logonSentNs());
    answerTimes.setLeaseNs(lease.getVoteTimeoutNs());
    answerTimes.onAnswered(reply.logonSentNs(), nowNs);
    sessionCount = reply.sessionCount();
    capacity = (long) sessionCount * reply.windowLimit();
    rateLimit.setMaxRate(PACED_SHARE * capacity / MESSAGES_PER_GROUP * 1e6 / LogonReply.WINDOW_NS);
    accepting = reply.accepting();
  }

  public void onDisconnect() {
    accepting = false;
    silent = true;
  }

  boolean isIdle() {
    return isAvailable()
        && !isLateFor(0)
        && !usedSinceLogon
        && budget.getUsage(lane.getNowNs()) == 0;
  }

  /**
   * Returns whether the link needs logons even when idle. Only their answers show that a late link
   * has recovered, free the budget of messages that need no answer, and show which route works.
   */
  boolean needsProbe() {
    return isLateFor(0) || !backlog.isEmpty() || hasRelay();
  }

  /**
   * Returns whether to send a logon between two heartbeats. The gaps double while the need lasts,
   * since at a fixed rate the probes of many shards would keep a slow venue or leader slow.
   */
  boolean isProbeDue() {
    return probingSinceNs != NOT_AWAITING
        && lane.getNowNs() - lastLogonNs >= lastLogonNs - probingSinceNs;
  }

  void sendLogon(
      Watermarks watermarks,
      List<Integer> replicaNodes,
      long leadershipId,
      long firstSequence,
      ShardHistory history) {
    Logon logon =
        new Logon(
            shard,
            term,
            epoch,
            watermarks.getWatermark(getVenue()),
            watermarks.getExceptions(getVenue()),
            watermarks.getUndecidedSequences(getVenue()),
            replicaNodes,
            lane.getNowNs(),
            leadershipId,
            history.findHistoryId(watermarks.getWatermark(getVenue())),
            firstSequence);
    sendThrough(venue, logon);
    if (needsRelay()) {
      relays.listRelays(lane.getNowNs()).forEach(relay -> sendThrough(relay, logon));
    }
    usedSinceLogon = false;
    lastLogonNs = lane.getNowNs();
    answerTimes.onSent(lane.getNowNs());
    awaitAnswer();
  }

  void poll(long logDelayNs) {
    long nowNs = lane.getNowNs();
    budget.setLogDelay(logDelayNs);
    boolean hasRecentReport = nowNs - inputDelayReportNs < REPORT_LIFETIME_NS;
    rateLimit.refillTokens(hasRecentReport ? inputDelayNs : 0, nowNs);
    // A later poll confirms the timeout, since after this node's own pause the answer may be
    // unread.
    silent |= nowNs - overdueSinceNs >= UNREAD_INPUT_NS;
    if (nowNs - awaitingSinceNs > 2 * lease.getVoteTimeoutNs()) {
      overdueSinceNs = Math.min(overdueSinceNs, nowNs);
    }
    reportUnreachable(
        (nowNs - overdueSinceNs > UNREACHABLE_TIMEOUT_NS || isLateFor(UNREACHABLE_TIMEOUT_NS))
            && !lane.getVenueHours().isClosed(getVenue()));
    drainBacklog();
    probingSinceNs = needsProbe() ? Math.min(probingSinceNs, nowNs) : NOT_AWAITING;
  }

  /** The leaders of all shards on this node share the venue's gauge. */
  void reportUnreachable(boolean isUnreachable) {
    if (isUnreachable != isReportedUnreachable) {
      isReportedUnreachable = isUnreachable;
      getUnreachableGauge(lane.getMetrics(), getVenue()).addAndGet(isUnreachable ? 1 : -1);
    }
  }

  public static AtomicLong getUnreachableGauge(Metrics metrics, int venue) {
    return metrics.getGauge("venue_unreachable_shards", "venue", NameFormat.VENUE.format(venue));
  }

  private void drainBacklog() {
    while (!backlog.isEmpty() && hasBudget()) {
      GroupMessage oldest = backlog.keySet().iterator().next();
      Address route = Objects.requireNonNull(backlog.remove(oldest));
      if (!isPastLease(oldest)) {
        transmit(route, oldest);
      }
    }
  }

  /** Such a RESERVE would lock liquidity for a group that has aborted, perhaps seconds ago. */
  private boolean isPastLease(GroupMessage message) {
    return message instanceof Reserve reserve
        && lane.getNowNs() - reserve.earliestArrivalNs()
            > TimeUnit.MILLISECONDS.toNanos(reserve.leaseLeftMs());
  }

  private boolean hasBudget() {
    return budget.getUsage(lane.getNowNs()) < capacity * USABLE_SHARE;
  }

  private void awaitAnswer() {
    awaitingSinceNs = Math.min(awaitingSinceNs, lane.getNowNs());
  }

  private boolean hasRelay() {
    return relays.findRelay(lane.getNowNs()) != null;
  }

  private boolean needsRelay() {
    return silent || lane.getNowNs() - awaitingSinceNs > DIRECT_ANSWER_TIMEOUT_NS;
  }

  private void transmit(Address route, GroupMessage message) {
    nextSession = nextSession + 1 < sessionCount ? nextSession + 1 : 0;
    budget.onSent(message.sequence());
    usedSinceLogon = true;
    Address relay = needsRelay() ? relays.findRelay(lane.getNowNs()) : null;
    sendThrough(relay != null ? relay : route, envelope.set(term, nextSession, message));
  }

  /** Sends session administration, which the throttle does not count, or a counted envelope. */
  public void sendThrough(Address route, ShardMessage message) {
    boolean isDirect = route.role() == Address.Role.VENUE;
    lane.getNetwork().send(route, isDirect ? message : new Relay(venue.index(), true, message));
  }
}
