package io.leglock.client;

import io.leglock.protocol.cluster.Topology;
import io.leglock.protocol.group.InvalidGroupException;
import io.leglock.protocol.message.client.ClientReply;
import io.leglock.protocol.message.client.ClientRequest;
import io.leglock.protocol.message.client.ErrorCode;
import io.leglock.protocol.message.client.ForwardedRequest;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.agrona.collections.LongArrayList;
import org.jspecify.annotations.Nullable;

/**
 * One call of the client's API, over all its attempts. Each attempt has its own request ID, so an
 * answer of "started nothing" is credited only to the attempt that it answers.
 *
 * <pre>
 * waiting (for the topology, a connection, pacing or backoff) -> sent | finished
 * sent -> waiting | finished
 * </pre>
 */
abstract class Request {
  static final int NO_SHARD = -1;

  static final long NO_TIMER = Long.MIN_VALUE;
  private static final int ATTEMPT_BITS = 16;

  /** Longer than a handover or an election, during which replicas name no leader either. */
  private static final long MIN_OUTAGE_NS = TimeUnit.MILLISECONDS.toNanos(500);

  static {
    // Compiled code assumes that a field of an unloaded class is null, so the first abandoned
    // attempt would deoptimize the client's event loop.
    LongArrayList unused = new LongArrayList();
  }

  long sequence;
  long startedNs;
  int shard = NO_SHARD;
  int pinnedNode = ClientActor.ANY_NODE;

  /** The detail of the last rejection that was retried, which explains a later timeout. */
  @Nullable String lastRejectionDetail;

  /** Set for a read that needs only a stored outcome, which a replica returns before UNKNOWN. */
  boolean isUnknownFinal;

  /** Set for a read that every node answers, so that {@code shard} only selects the nodes. */
  boolean acceptsAnyShard;

  /** Whether the rejection that ends this request followed a lookup of its ID. */
  boolean isLookedUp;

  /** Whether a {@link LoadShedder} holds this request, which then has started nothing. */
  boolean isHeld;

  /** The number of the current attempt among those of its link. */
  long linkPosition;

  /** Whether the node had not read the current attempt at its last timeout. */
  boolean wasUnread;

  /** The token of the caller whom a gateway's request names, or null. */
  @Nullable String callerToken;

  /** The {@link Dispatcher}'s queue in which this request waits. */
  @Nullable Set<Request> queue;

  /** When this request next needs attention. Only {@link RequestTable} changes it. */
  long timerNs = NO_TIMER;

  /** The neighbors in the {@link RequestTable}'s list of timers. */
  @Nullable Request previousTimer;

  @Nullable Request nextTimer;

  private long resultDeadlineNs;
  private long minDeadlineNs;
  private int attemptCount;

  /** The time of the first of the answers in a row which named no reachable leader. */
  private long firstOutageReportNs = NodeLink.NEVER;

  private boolean isOutageConfirmed;

  private @Nullable NodeLink sentLink;
  private @Nullable NodeLink previousLink;

  /** Null if empty. A call to this list would deoptimize the send path at the first failover. */
  private @Nullable LongArrayList unansweredAttemptIds;

  private boolean isReportedUnknown;

  Request(long resultDeadlineNs) {
    this.resultDeadlineNs = resultDeadlineNs;
  }

  static long toSequence(long attemptId) {
    return attemptId >>> ATTEMPT_BITS;
  }

  /**
   * Returns the shard to ask, or {@link #NO_SHARD} if {@code topology} is itself the answer.
   *
   * @throws InvalidGroupException if a field is invalid
   */
  abstract int resolveShard(Topology topology);

  /** Returns the link for the next attempt, unless the request is pinned to a node. */
  @Nullable NodeLink selectReplica(ShardRoute route) {
    return route.selectLink(sequence + getAttemptCount());
  }

  abstract ClientRequest createMessage(long attemptId, NodeLink link, long nowNs);

  abstract void reportReply(ClientReply reply, long nowNs);

  abstract void reportError(ErrorCode code, String detail, long nowNs);

  /** Returns whether an attempt can change the cluster's state. */
  abstract boolean hasSideEffects();

  /**
   * Returns whether to retry after the rejection {@code code}, with a new sample of the node's
   * clock.
   */
  boolean tryResampleClock(ErrorCode code) {
    return false;
  }

  /** Returns whether {@code reply} is no result, but prepares the next attempt. */
  boolean tryConsumeInterimReply(ClientReply reply) {
    return false;
  }

  /**
   * Returns whether the reply may still be in transit on {@code link}, after an attempt timeout.
   */
  boolean tryAwaitTransfer(NodeLink link, long lastPartialInputNs, long nowNs) {
    return false;
  }

  /** Receives how long the next hop held a sampled group. */
  void onLeaderTiming(long durationNs, long nowNs) {}

  /** Returns whether the caller has gone or lost its token, so that no attempt may follow. */
  boolean isWithdrawn() {
    return false;
  }

  /** Returns whether a failure would be a refusal, which an ID that has begun must not get. */
  boolean needsLookup() {
    return false;
  }

  /** Returns when a request that has started nothing stops waiting for a leader. */
  long getStartDeadlineNs() {
    return resultDeadlineNs;
  }

  final void extendDeadline(long durationNs) {
    resultDeadlineNs += durationNs;
  }

  final long getDeadlineNs() {
    return sentLink != null || isHeld || mayHaveStarted()
        ? resultDeadlineNs
        : Math.max(getStartDeadlineNs(), minDeadlineNs);
  }

  /** Moves the deadline towards the result deadline. Returns false if that has passed. */
  final boolean tryPostponeDeadline(long minDelayNs, long nowNs) {
    long delayNs = Math.max(minDelayNs, (nowNs - Math.max(getStartDeadlineNs(), startedNs)) / 2);
    minDeadlineNs = Math.min(resultDeadlineNs, nowNs + delayNs);
    return nowNs < resultDeadlineNs;
  }

  /**
   * Records an answer that the shard has no reachable leader. Unless it {@code isConfirmed}, an
   * outage takes such answers for {@link #MIN_OUTAGE_NS}, even past the start deadline.
   */
  final void recordOutageReport(boolean isConfirmed, long nowNs) {
    if (firstOutageReportNs == NodeLink.NEVER && !isConfirmed) {
      firstOutageReportNs = nowNs;
      minDeadlineNs = Math.max(minDeadlineNs, Math.min(resultDeadlineNs, nowNs + MIN_OUTAGE_NS));
    }
    isOutageConfirmed = isConfirmed || nowNs - firstOutageReportNs >= MIN_OUTAGE_NS;
  }

  final void clearOutageReports() {
    firstOutageReportNs = NodeLink.NEVER;
    isOutageConfirmed = false;
  }

  final boolean isOutageConfirmed() {
    return isOutageConfirmed;
  }

  /** Returns whether an answer has said that the ID may have begun. */
  final boolean isReportedUnknown() {
    return isReportedUnknown;
  }

  /** Returns false only if every attempt was answered as having started nothing. */
  final boolean mayHaveStarted() {
    return hasSideEffects()
        && (sentLink != null || isReportedUnknown || unansweredAttemptIds != null);
  }

  /**
   * Every failure passes through here, so none can claim that a started request started nothing.
   */
  final void reportFailure(ErrorCode code, String detail, long nowNs) {
    if (mayHaveStarted()) {
      reportError(ErrorCode.UNKNOWN, "an attempt may have taken effect; " + detail, nowNs);
    } else {
      reportError(code, detail, nowNs);
    }
  }

  final ClientRequest startAttempt(NodeLink link, long nowNs) {
    attemptCount++;
    ClientRequest message = createMessage(getAttemptId(), link, nowNs);
    sentLink = link;
    linkPosition = ++link.sentAttemptCount;
    wasUnread = false;
    return callerToken != null && needsToken(link, callerToken)
        ? new ForwardedRequest(callerToken, message)
        : message;
  }

  /** A lane takes a name alone only for a submission, and may have missed the token before. */
  private boolean needsToken(NodeLink link, String token) {
    boolean isRepeated = link.equals(previousLink);
    previousLink = link;
    return link.presentedTokens.addToken(token) || isRepeated || !needsLookup();
  }

  /** Stops waiting for the current attempt, if there is one. Its answer can still arrive. */
  final void abandonAttempt() {
    if (sentLink != null) {
      sentLink = null;
      if (unansweredAttemptIds == null) {
        unansweredAttemptIds = new LongArrayList();
      }
      unansweredAttemptIds.addLong(getAttemptId());
    }
  }

  /** Records an answer that is no result. Returns whether it ends the current attempt. */
  final boolean recordAnswer(long attemptId, boolean startedNothing) {
    isReportedUnknown |= !startedNothing;
    // Abandoned attempts come first, which stays safe when the attempt number wraps around.
    if (unansweredAttemptIds != null && unansweredAttemptIds.removeLong(attemptId)) {
      if (unansweredAttemptIds.isEmpty()) {
        unansweredAttemptIds = null;
      }
      return false;
    }
    if (sentLink == null || attemptId != getAttemptId()) {
      return false;
    }
    sentLink = null;
    return true;
  }

  /** Returns where the current attempt went, or null while the request is waiting. */
  final @Nullable NodeLink getSentLink() {
    return sentLink;
  }

  final int getAttemptCount() {
    return attemptCount;
  }

  final long getAttemptId() {
    return (sequence << ATTEMPT_BITS) | (attemptCount & ((1 << ATTEMPT_BITS) - 1));
  }
}
