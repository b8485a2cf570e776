package io.leglock.coordinator.session;

import io.leglock.coordinator.LaneContext;
import io.leglock.coordinator.ShardSettings;
import io.leglock.protocol.group.NameFormat;
import io.leglock.protocol.message.commit.LeaseTerms;
import io.leglock.protocol.message.commit.VoteView;
import io.leglock.protocol.metrics.ProbeDelay;
import java.util.Arrays;
import java.util.concurrent.TimeUnit;

/**
 * What the lease rule knows of one venue: its TTL, its minimum one-way delay and its round trip.
 * docs/protocol.md has the argument.
 */
public final class VenueLease {
  private static final int ROUND_TRIP_SAMPLE_COUNT = 5;

  /** A slow clock measures a round trip as shorter by at most 1 part in this many. */
  private static final int DRIFT_DIVISOR = 1_000;

  private final LaneContext lane;
  private final int clusterTtlMs;
  private final ProbeDelay pathDelay;
  private final long[] roundTripsNs = new long[ROUND_TRIP_SAMPLE_COUNT];
  private final long[] sortedRoundTripsNs = new long[ROUND_TRIP_SAMPLE_COUNT];
  private long roundTripCount;
  private long roundTripNs;
  private long leaseNs;

  /** The venue's {@code minOneWayDelayMs}, which has applied since {@link #statedSinceNs}. */
  private long statedDelayNs;

  private long statedSinceNs = Long.MIN_VALUE;
  private boolean isDisproved;

  /** The stated delay once a round trip agrees with it, and 0 once one disproves it. */
  private long minDelayNs;

  private long clockId;

  /** The lock starts of groups that started until then rest on an earlier {@link #clockId}. */
  private long clockRenewalNs = Long.MIN_VALUE;

  VenueLease(LaneContext lane, int venue) {
    this.pathDelay =
        new ProbeDelay(lane.getMetrics(), ProbeDelay.Kind.NETWORK, NameFormat.VENUE.format(venue));
    this.lane = lane;
    this.clusterTtlMs = lane.getSettings().lockTtlMs();
    this.leaseNs = lane.getSettings().getLeaseNs();
    this.clockId = lane.getRandom().nextLong();
  }

  /** Returns the longest time from a RESERVE to its vote with which any group can commit. */
  public long getVoteTimeoutNs() {
    return minDelayNs + leaseNs;
  }

  /** Returns the median round trip of the last heartbeats. */
  public long getRoundTripNs() {
    return roundTripNs;
  }

  public long getMinDelayNs() {
    return minDelayNs;
  }

  public long getClockId() {
    return clockId;
  }

  /** Returns whether a round trip was shorter than twice the venue's {@code minOneWayDelayMs}. */
  public boolean isDisproved() {
    return isDisproved;
  }

  /** Returns when the lease of the lock of a yes {@code vote} ends. */
  public long computeDeadlineNs(VoteView vote, long firstReserveNs) {
    long latestStartNs = lane.getNowNs() - minDelayNs;
    if (vote.getLockStartNs() > latestStartNs
        && firstReserveNs > clockRenewalNs
        && vote.getLockStartNs() > lane.readClockNs() - minDelayNs) {
      // The vote would have arrived too early, so a clock or the stated delay is wrong.
      lane.getMetrics().countEvent("lock_start_rejected");
      renewClockId();
    }
    long startNs =
        firstReserveNs > clockRenewalNs
            ? Math.max(firstReserveNs, vote.getLockStartNs())
            : firstReserveNs;
    return startNs + computeLeaseNs(vote.getGrantedTtlMs());
  }

  void onLogonReply(LeaseTerms terms, long logonSentNs) {
    leaseNs = computeLeaseNs(terms.lockTtlMs());
    long nowNs = lane.readClockNs();
    long delayNs = TimeUnit.MICROSECONDS.toNanos(terms.minOneWayDelayMicros());
    if (delayNs != statedDelayNs) {
      // A logon that was sent before a change may have taken the earlier route.
      statedSinceNs = roundTripCount == 0 ? logonSentNs : nowNs;
      statedDelayNs = delayNs;
      isDisproved = false;
      setMinDelay(Math.min(minDelayNs, delayNs));
    }
    long sampleNs = nowNs - logonSentNs;
    if (logonSentNs >= statedSinceNs) {
      isDisproved |= sampleNs + sampleNs / DRIFT_DIVISOR < 2 * statedDelayNs;
      setMinDelay(isDisproved ? 0 : statedDelayNs);
    }
    addRoundTrip(sampleNs);
    pathDelay.recordDelay(sampleNs - 2 * minDelayNs);
  }

  private long computeLeaseNs(int grantedTtlMs) {
    return ShardSettings.computeLeaseNs(LeaseTerms.resolveTtlMs(grantedTtlMs, clusterTtlMs));
  }

  private void setMinDelay(long delayNs) {
    if (delayNs < minDelayNs) {
      renewClockId();
    }
    minDelayNs = delayNs;
  }

  /** Has the venue discard its bound of this node's clock. */
  private void renewClockId() {
    clockId = lane.getRandom().nextLong();
    clockRenewalNs = lane.getNowNs();
  }

  private void addRoundTrip(long sampleNs) {
    roundTripsNs[(int) (roundTripCount++ % ROUND_TRIP_SAMPLE_COUNT)] = sampleNs;
    int sampleCount = (int) Math.min(roundTripCount, ROUND_TRIP_SAMPLE_COUNT);
    System.arraycopy(roundTripsNs, 0, sortedRoundTripsNs, 0, sampleCount);
    Arrays.sort(sortedRoundTripsNs, 0, sampleCount);
    roundTripNs = sortedRoundTripsNs[sampleCount / 2];
  }
}
