package io.leglock.coordinator.session;

import io.leglock.coordinator.LaneContext;
import io.leglock.coordinator.ShardSettings;
import io.leglock.protocol.group.NameFormat;
import io.leglock.protocol.message.commit.LeaseTerms;
import io.leglock.protocol.message.commit.VoteView;
import io.leglock.protocol.metrics.ProbeDelay;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;

/**
 * What the lease rule knows of one venue: its TTL, its minimum one-way delay and its round trip.
 * docs/protocol.md has the argument.
 */
public final class VenueLease {

  /** A slow clock measures a round trip as shorter by at most 1 part in this many. */
  private static final int DRIFT_DIVISOR = 1_000;

  /**
   * A fault of this node's clock also shortens a round trip, so a disproof expires. Its duration
   * doubles each time, so a false delay is soon ignored for good.
   */
  private static final long FIRST_DISPROOF_NS = TimeUnit.SECONDS.toNanos(2);

  private static final int MAX_DOUBLING_COUNT = 20;

  private final LaneContext lane;
  private final int clusterTtlMs;
  private final ProbeDelay pathDelay;
  private final AtomicLong disprovedShards;
  private final long createdNs;
  private final RoundTrips roundTrips;
  private long leaseNs;

  /** The venue's {@code minOneWayDelayMs}, which has applied since {@link #statedSinceNs}. */
  private long statedDelayNs;

  private long statedSinceNs = Long.MIN_VALUE;

  /** Whether a recent round trip was shorter than twice {@link #statedDelayNs}. */
  private boolean isDisproved;

  private int disproofCount;
  private long disproofEndNs;

  /** The stated delay once a round trip agrees with it, and 0 once one disproves it. */
  private long minDelayNs;

  private long clockId;

  /** The lock starts of groups that started until then rest on an earlier {@link #clockId}. */
  private long clockRenewalNs = Long.MIN_VALUE;

  VenueLease(LaneContext lane, int venue) {
    this.pathDelay =
        new ProbeDelay(lane.getMetrics(), ProbeDelay.Kind.NETWORK, NameFormat.VENUE.format(venue));
    this.lane = lane;
    this.disprovedShards =
        lane.getMetrics()
            .getGauge("venue_min_delay_disproved_shards", "venue", NameFormat.VENUE.format(venue));
    this.createdNs = lane.getNowNs();
    this.roundTrips = new RoundTrips(lane.getMetrics(), venue);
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
    return roundTrips.getMedianNs();
  }

  public long getMinDelayNs() {
    return minDelayNs;
  }

  public long getClockId() {
    return clockId;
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
    long nowNs = lane.readClockNs();
    if (logonSentNs < createdNs || logonSentNs > nowNs) {
      // The venue answers an earlier leader's logon with the current term, and that leader's time.
      return;
    }
    leaseNs = computeLeaseNs(terms.lockTtlMs());
    long delayNs = TimeUnit.MICROSECONDS.toNanos(terms.minOneWayDelayMicros());
    if (delayNs != statedDelayNs) {
      // A logon that was sent before a change may have taken the earlier route.
      statedSinceNs = roundTrips.isEmpty() ? logonSentNs : nowNs;
      statedDelayNs = delayNs;
      disproofCount = 0;
      setDisproved(false);
      setMinDelay(Math.min(minDelayNs, delayNs));
    }
    long sampleNs = nowNs - logonSentNs;
    if (logonSentNs >= statedSinceNs) {
      checkStatedDelay(sampleNs, nowNs);
      setMinDelay(isDisproved ? 0 : statedDelayNs);
    }
    roundTrips.addSample(sampleNs, nowNs);
    pathDelay.recordDelay(sampleNs - 2 * minDelayNs);
  }

  private void checkStatedDelay(long roundTripNs, long nowNs) {
    if (roundTripNs + roundTripNs / DRIFT_DIVISOR < 2 * statedDelayNs) {
      disproofCount += isDisproved ? 0 : 1;
      disproofEndNs =
          nowNs + (FIRST_DISPROOF_NS << Math.min(disproofCount - 1, MAX_DOUBLING_COUNT));
      setDisproved(true);
    } else if (nowNs >= disproofEndNs) {
      setDisproved(false);
    }
  }

  /** Call it when the leadership ends. */
  void resetGauges() {
    setDisproved(false);
    roundTrips.resetGauge();
  }

  /** The leaders of all shards on this node share the venue's gauge. */
  private void setDisproved(boolean value) {
    if (value != isDisproved) {
      isDisproved = value;
      disprovedShards.addAndGet(value ? 1 : -1);
    }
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
}
