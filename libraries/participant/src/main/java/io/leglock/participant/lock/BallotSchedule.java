package io.leglock.participant.lock;

import java.util.Random;
import java.util.concurrent.TimeUnit;

/**
 * Decides when the {@link Proposer} of one lock acts. Nothing here affects safety.
 *
 * <p>After contact returns, a retransmission follows within 400 ms (500 ms on a slow disk), and if
 * that finds a higher ballot, a new ballot within 800 ms more, or 1,400 ms if a peer session is
 * full. These caps keep the lock final within 2 s.
 */
public final class BallotSchedule {
  /** How long the shard has to answer the inquiry. */
  private static final long INQUIRY_TIMEOUT_NS = TimeUnit.MILLISECONDS.toNanos(150);

  /** How long a new leader has to log on after the old one's connection closed. */
  private static final long LOGON_TIMEOUT_NS = TimeUnit.MILLISECONDS.toNanos(30);

  /** The delay per participant index, so that usually one venue runs the only ballot. */
  private static final long STAGGER_NS = TimeUnit.MILLISECONDS.toNanos(30);

  /** Longer than a message delay: a CONFIRM that was sent during a pause arrives within it. */
  private static final long PAUSE_GRACE_NS = TimeUnit.MILLISECONDS.toNanos(60);

  private static final long MAX_SYNC_ALLOWANCE_NS = TimeUnit.MILLISECONDS.toNanos(300);
  private static final long MAX_DEFERRAL_NS = TimeUnit.MILLISECONDS.toNanos(600);

  /** A retransmission follows its phase after one to two times this delay. */
  private static final long RETRANSMIT_NS = TimeUnit.MILLISECONDS.toNanos(200);

  private static final long PEER_QUERY_INTERVAL_NS = TimeUnit.SECONDS.toNanos(1);

  /** Covers the round trip of the slowest ballot that can finish within 2 s at all. */
  private static final long BACKOFF_NS = TimeUnit.MILLISECONDS.toNanos(700);

  private static final long BACKOFF_JITTER_NS = TimeUnit.MILLISECONDS.toNanos(100);

  private static final int MAX_PROBE_ROUND_COUNT = 32;

  private final Random random;
  private final long staggerNs;
  private final long syncAllowanceNs;
  private long dueNs;
  private long peerQueryDueNs;
  private long outcomeQueryDueNs = Long.MAX_VALUE;
  private boolean awaitingInquiry = true;
  private int preemptionCount;
  private boolean backingOff;
  private boolean pauseGraceUsed;

  /**
   * {@code syncDelayNs} is this venue's wait for its disk, and its estimate of its peers' waits.
   */
  public BallotSchedule(int participantIndex, long syncDelayNs, Random random, long nowNs) {
    this.random = random;
    this.syncAllowanceNs = Math.min(2 * syncDelayNs, MAX_SYNC_ALLOWANCE_NS);
    // A PREPARE leaves only after its fsync. With a shorter stagger, every venue would propose.
    this.staggerNs = participantIndex * STAGGER_NS + (participantIndex == 0 ? 0 : syncAllowanceNs);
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
