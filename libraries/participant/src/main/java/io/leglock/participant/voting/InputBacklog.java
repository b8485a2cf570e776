package io.leglock.participant.voting;

import io.leglock.participant.link.LeaderClock;
import io.leglock.protocol.message.commit.ReserveView;
import java.util.concurrent.TimeUnit;

/**
 * Decides when a RESERVE has waited too long inside the venue to be worth a lock.
 *
 * <p>The backlog after a pause drains by itself, so only a RESERVE whose lease has ended is
 * refused. An overload would hold the delay at that limit, where every group misses its lease. So
 * an overloaded venue refuses from a high delay on, which is a third of the TTL. See
 * journal/engine-overload.md.
 *
 * <pre>
 * draining   -> overloaded  when a high delay still grows after one TTL, or lasts for three
 * overloaded -> draining    when the delay is normal
 * </pre>
 */
public final class InputBacklog {
  private static final long MAX_NORMAL_DELAY_NS = TimeUnit.MILLISECONDS.toNanos(5);
  private static final int TTL_TO_HIGH_DELAY_RATIO = 3;
  private static final int MAX_DRAIN_TTL_COUNT = 3;

  private long delayNs;
  private long standingDelayNs;
  private long sampleTimeNs;
  private long highSinceNs;

  /** The longest delay since {@code highSinceNs}, or 0 while the delay is not high. */
  private long peakDelayNs;

  private boolean overloaded;

  public void recordDelay(long newDelayNs, long nowNs) {
    delayNs = newDelayNs;
    sampleTimeNs = nowNs;
    if (delayNs <= MAX_NORMAL_DELAY_NS) {
      overloaded = false;
      peakDelayNs = 0;
    }
  }

  public void setStandingDelay(long newDelayNs) {
    standingDelayNs = newDelayNs;
  }

  /** Returns how long the latest measured message waited inside the venue. */
  public long getLatestDelayNs() {
    return delayNs;
  }

  /** Returns the delay that each vote reports. */
  int getDelayMs() {
    return (int) TimeUnit.NANOSECONDS.toMillis(standingDelayNs);
  }

  /** Returns a lower bound on the time since the earliest arrival of {@code reserve}. */
  public long measureAgeNs(ReserveView reserve, LeaderClock leaderClock, long nowNs) {
    // With no backlog a useless lock delays nothing, so a clock fault must not cause refusals.
    return delayNs > MAX_NORMAL_DELAY_NS
        ? Math.max(
            delayNs,
            leaderClock.computeLowerBoundNs(reserve, nowNs) - reserve.getEarliestArrivalNs())
        : 0;
  }

  /** Updates the state with the TTL of {@code reserve}, and returns whether it may lock. */
  boolean admitReserve(ReserveView reserve, long ageNs) {
    long ttlNs = TimeUnit.MILLISECONDS.toNanos(reserve.getTtlMs());
    boolean hasLeaseLeft = ageNs < TimeUnit.MILLISECONDS.toNanos(reserve.getLeaseLeftMs());
    if (delayNs <= ttlNs / TTL_TO_HIGH_DELAY_RATIO) {
      peakDelayNs = 0;
      return hasLeaseLeft;
    }
    if (peakDelayNs == 0) {
      highSinceNs = sampleTimeNs;
    }
    boolean isGrowing = delayNs > peakDelayNs;
    overloaded |= sampleTimeNs - highSinceNs > (isGrowing ? 1 : MAX_DRAIN_TTL_COUNT) * ttlNs;
    peakDelayNs = Math.max(peakDelayNs, delayNs);
    return hasLeaseLeft && !overloaded;
  }
}
