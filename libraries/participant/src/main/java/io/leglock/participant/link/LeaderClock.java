package io.leglock.participant.link;

import io.leglock.protocol.message.commit.ReserveView;
import java.util.concurrent.TimeUnit;

/**
 * A lower bound of a shard leader's monotonic clock, from which each lock's lease runs. Each
 * RESERVE names a time that the leader's clock has reached at its arrival. The fastest recent one
 * gives the best bound, which then advances with this venue's clock, less the worst drift.
 * docs/protocol.md has the argument.
 */
public final class LeaderClock {
  /** Each of the two clocks may differ from true time by this rate. */
  public static final long MAX_DRIFT_PPM = 1_000;

  /** Limits how long a clock outside its specification can affect the bound. */
  private static final long MAX_SAMPLE_AGE_NS = TimeUnit.SECONDS.toNanos(1);

  private static final long NO_TIME = Long.MIN_VALUE;

  private long clockId;
  private boolean isEnabled = true;

  /** The latest time that a RESERVE has named since the last poll. */
  private long pendingLeaderNs = NO_TIME;

  // The leader's clock had reached sampleLeaderNs when this venue's showed sampleVenueNs.
  private long sampleLeaderNs = NO_TIME;
  private long sampleVenueNs;

  public void onReserve(ReserveView reserve) {
    if (reserve.getClockId() != clockId) {
      clockId = reserve.getClockId();
      sampleLeaderNs = NO_TIME;
      pendingLeaderNs = NO_TIME;
    }
    pendingLeaderNs = Math.max(pendingLeaderNs, reserve.getEarliestArrivalNs());
  }

  /**
   * Takes a sample. A host may read a message's time before the message arrives, and pause in
   * between. Only the time of the next poll is certain to follow the arrival.
   */
  public void poll(long nowNs) {
    if (pendingLeaderNs != NO_TIME
        && isEnabled
        && (!hasSampleFor(pendingLeaderNs) || pendingLeaderNs > extrapolateSample(nowNs))) {
      sampleLeaderNs = pendingLeaderNs;
      sampleVenueNs = nowNs;
    }
    pendingLeaderNs = NO_TIME;
  }

  /** Discards the sample, and takes no other unless {@code hasBoundedDrift}. */
  public void onClockChange(boolean hasBoundedDrift) {
    sampleLeaderNs = NO_TIME;
    isEnabled = hasBoundedDrift;
  }

  /** Returns a time that the clock of the sender of {@code reserve} has reached by now. */
  public long computeLowerBoundNs(ReserveView reserve, long nowNs) {
    long earliestArrivalNs = reserve.getEarliestArrivalNs();
    return reserve.getClockId() == clockId && hasSampleFor(earliestArrivalNs)
        ? Math.max(earliestArrivalNs, extrapolateSample(nowNs))
        : earliestArrivalNs;
  }

  /** The age is on the leader's clock, so that a pause of this venue does not expire the sample. */
  private boolean hasSampleFor(long leaderNs) {
    return sampleLeaderNs != NO_TIME && leaderNs - sampleLeaderNs <= MAX_SAMPLE_AGE_NS;
  }

  private long extrapolateSample(long nowNs) {
    long elapsedNs = Math.max(0, nowNs - sampleVenueNs);
    return sampleLeaderNs + elapsedNs - elapsedNs / (1_000_000 / (2 * MAX_DRIFT_PPM));
  }
}
