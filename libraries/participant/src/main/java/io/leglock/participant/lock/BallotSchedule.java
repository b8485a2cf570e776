package io.leglock.participant.lock;

import java.util.Random;
import java.util.concurrent.TimeUnit;

/**
 * Decides when the {@link Proposer} of one lock acts. Nothing here affects safety.
 *
 * <p>After contact returns, a retransmission follows within 400 ms (500 ms on a slow disk), and if
 * that finds a higher ballot, a new ballot within 800 ms more, or 1,400 ms if a peer session is
 * full or slow. These caps keep the lock final within 2 s. A ballot also waits for the backlog of a
 * peer, which {@link BallotBudget} bounds.
 */
public final class BallotSchedule {
  /** How long the shard has to answer the inquiry. */
  static final long INQUIRY_TIMEOUT_NS = TimeUnit.MILLISECONDS.toNanos(150);

  /** How long a new leader has to log on after the old one's connection closed. */
  private static final long LOGON_TIMEOUT_NS = TimeUnit.MILLISECONDS.toNanos(30);

  /** The delay per participant index, so that usually one venue runs the only ballot. */
  private static final long STAGGER_NS = TimeUnit.MILLISECONDS.toNanos(30);

  /** Covers the transit of the first venue's backlog report, and the difference of the TTLs. */
  private static final long BACKLOG_ALLOWANCE_NS = TimeUnit.MILLISECONDS.toNanos(120);

  /** Longer than a message delay: a CONFIRM that was sent during a pause arrives within it. */
  private static final long PAUSE_GRACE_NS = TimeUnit.MILLISECONDS.toNanos(60);

  private static final long MAX_SYNC_ALLOWANCE_NS = TimeUnit.MILLISECONDS.toNanos(300);
  private static final long MAX_DEFERRAL_NS = TimeUnit.MILLISECONDS.toNanos(600);

  /** A retransmission follows its phase after one to two times this delay. */
  private static final long RETRANSMIT_NS = TimeUnit.MILLISECONDS.toNanos(200);

  private static final long PEER_QUERY_INTERVAL_NS = TimeUnit.SECONDS.toNanos(1);

  /** Covers the phase of a peer's ballot, unless that is measured to take longer. */
  private static final long BACKOFF_NS = TimeUnit.MILLISECONDS.toNanos(700);

  /** Covers the phase of the slowest ballot that can finish within 2 s at all. */
  private static final long MAX_BACKOFF_NS = TimeUnit.MILLISECONDS.toNanos(1_200);

  private static final long BACKOFF_JITTER_NS = TimeUnit.MILLISECONDS.toNanos(100);

  private static final int MAX_PROBE_ROUND_COUNT = 32;

  private final Random random;
  private final long staggerNs;
  private final long syncAllowanceNs;
  private long dueNs;
  private long peerQueryDueNs;
  private long outcomeQueryDueNs = Long.MAX_VALUE;
  private long deferralQueryDueNs = Long.MIN_VALUE;
  private long shardQueryDueNs;
  private boolean awaitingInquiry = true;
  private int preemptionCount;
  private boolean backingOff;
  private boolean pauseGraceUsed;

  /**
   * Schedules the first ballot.
   *
   * @param syncDelayNs this venue's wait for its disk, and its estimate of its peers' waits
   * @param expectsBacklog whether the open locks exceed a window of a peer session
   */
  public BallotSchedule(
      int participantIndex, long syncDelayNs, boolean expectsBacklog, Random random, long nowNs) {
    this.random = random;
    this.syncAllowanceNs = Math.min(2 * syncDelayNs, MAX_SYNC_ALLOWANCE_NS);
    this.staggerNs =
        participantIndex * STAGGER_NS
            + (participantIndex > 0 && expectsBacklog ? BACKLOG_ALLOWANCE_NS : 0);
    // Counted from now and not from the TTL's end, which a pause may have left far behind.
    this.dueNs = nowNs + INQUIRY_TIMEOUT_NS + staggerNs;
    this.peerQueryDueNs = dueNs;
  }

  /** Gives an inquiry that is sent at {@code nowNs} time for its answer. */
  void postponeForInquiry(long nowNs) {
    dueNs = Math.max(dueNs, nowNs + INQUIRY_TIMEOUT_NS + staggerNs);
  }

  /** Returns true once a second, for a lock that cannot run a ballot. */
  boolean takePeerQuery(long nowNs) {
    boolean isQueryDue = nowNs >= peerQueryDueNs;
    if (isQueryDue) {
      peerQueryDueNs = nowNs + PEER_QUERY_INTERVAL_NS;
    }
    return isQueryDue;
  }

  public boolean isDue(long nowNs) {
    return nowNs >= dueNs;
  }

  /**
   * Returns whether a due ballot may wait for another venue's, which a full session has delayed.
   */
  boolean canDeferBallot(long nowNs) {
    return (backingOff || staggerNs > 0) && nowNs < dueNs + MAX_DEFERRAL_NS;
  }

  /** Returns the latest time at which a peer queued the message that this lock is waiting for. */
  long getAwaitedQueueTimeNs() {
    return dueNs + BACKLOG_ALLOWANCE_NS;
  }

  /** Returns whether a peer's phase that takes {@code phaseNs} outlasts the due backoff. */
  boolean isPeerPhaseRunning(long phaseNs, long nowNs) {
    return backingOff && nowNs < dueNs - BACKOFF_NS + Math.min(phaseNs, MAX_BACKOFF_NS);
  }

  /** Returns true at each interval of a ballot that a peer's backlog defers. */
  boolean takeDeferralQuery(long nowNs) {
    boolean isQueryDue = nowNs >= Math.max(dueNs + BACKOFF_NS / 2, deferralQueryDueNs);
    if (isQueryDue) {
      deferralQueryDueNs = nowNs + BACKOFF_NS;
    }
    return isQueryDue;
  }

  /** Returns true once a second, for a phase that the shard has answered. */
  boolean takeShardQuery(long nowNs) {
    boolean isQueryDue = nowNs >= shardQueryDueNs;
    if (isQueryDue) {
      postponeShardQuery(nowNs);
    }
    return isQueryDue;
  }

  void postponeShardQuery(long nowNs) {
    shardQueryDueNs = nowNs + PEER_QUERY_INTERVAL_NS;
  }

  /** Stops waiting for the inquiry's answer once the shard has had no leader for long enough. */
  void onShardOutage(long outageNs, long nowNs) {
    if (awaitingInquiry && outageNs >= LOGON_TIMEOUT_NS) {
      awaitingInquiry = false;
      dueNs = Math.min(dueNs, nowNs + staggerNs);
    }
  }

  /** Lets pending CONFIRMs arrive. It applies once, so an overloaded venue still makes progress. */
  void onPause(long nowNs) {
    if (!pauseGraceUsed && dueNs < nowNs + PAUSE_GRACE_NS) {
      pauseGraceUsed = true;
      dueNs = nowNs + PAUSE_GRACE_NS;
    }
  }

  /**
   * Gives another venue's ballot time for the phase that it has just begun. Each phase restarts the
   * backoff. That starves nobody: after its first ballot, a venue begins a phase only when a quorum
   * has answered it.
   */
  void onPeerPhase(long nowNs) {
    backingOff = true;
    scheduleAfter(BACKOFF_NS, BACKOFF_JITTER_NS, nowNs);
    outcomeQueryDueNs = nowNs + BACKOFF_NS / 2;
  }

  void onPreempted() {
    preemptionCount++;
  }

  /**
   * Returns how many probes in a row a quorum must answer before the next ballot. A third
   * preemption suggests that round trips exceed the backoff, so that late replies pass for a
   * probe's. More rounds then wait in proportion to the round trip, and cost little once the
   * network has healed.
   */
  int getProbeRoundCount() {
    return Math.max(1, Math.min(2 * preemptionCount - 3, MAX_PROBE_ROUND_COUNT));
  }

  /** Returns true once during each backoff: the ballot's owner may be unable to report. */
  boolean takeOutcomeQuery(long nowNs) {
    boolean isQueryDue = nowNs >= outcomeQueryDueNs;
    if (isQueryDue) {
      outcomeQueryDueNs = Long.MAX_VALUE;
    }
    return isQueryDue;
  }

  void onAttempt(long nowNs) {
    backingOff = false;
    scheduleAfter(Math.max(RETRANSMIT_NS, syncAllowanceNs), RETRANSMIT_NS, nowNs);
  }

  private void scheduleAfter(long baseNs, long jitterNs, long nowNs) {
    awaitingInquiry = false;
    dueNs = nowNs + baseNs + random.nextLong(jitterNs);
  }
}
