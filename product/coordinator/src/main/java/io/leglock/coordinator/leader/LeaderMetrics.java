package io.leglock.coordinator.leader;

import io.leglock.coordinator.session.VenueLink;
import io.leglock.protocol.group.AbortCode;
import io.leglock.protocol.group.AbortReason;
import io.leglock.protocol.group.NameFormat;
import io.leglock.protocol.message.client.ErrorCode;
import io.leglock.protocol.metrics.Metrics;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;

/** The counters and gauges that a shard leader publishes. */
public final class LeaderMetrics {
  private static final int[] LATENCY_BOUNDS_MS = {
    10, 15, 20, 25, 30, 40, 50, 62, 76, 100, 250, 1_000
  };

  /** The causes of refusals, apart from those that are named after their code. */
  private static final Map<ErrorCode, List<String>> CAUSES_BY_CODE =
      Map.of(
          ErrorCode.OVERLOADED,
              List.of(
                  "LOG_DELAYED",
                  "SHARD_CONGESTED",
                  "VENUE_NO_BUDGET",
                  "VENUE_CONGESTED",
                  "TRADE_DATE_CLOSING"),
          ErrorCode.VENUE_UNAVAILABLE, List.of("VENUE_SLOW", "VENUE_UNVERIFIED"),
          ErrorCode.RATE_LIMITED, List.of("FAIR_SHARE"),
          ErrorCode.DISK_FULL, List.of("TRADE_DATE_LIMIT"));

  private final Metrics metrics;
  private final String shardLabel;
  private final AtomicLong committedGroups;
  private final AtomicLong queuedGroups;
  private final AtomicLong latencySumMs;
  private final List<AtomicLong> latencyBuckets = new ArrayList<>();
  private final int[] unpublishedCounts = new int[LATENCY_BOUNDS_MS.length + 1];
  private final Map<String, AtomicLong> refusalsByCause = new HashMap<>();

  private final Map<Integer, AtomicLong> failuresByVenue = new HashMap<>();
  private long unpublishedLatencyNs;

  LeaderMetrics(Metrics metrics, int shard) {
    this.metrics = metrics;
    this.shardLabel = Integer.toString(shard);
    this.committedGroups = metrics.getCounter("groups_committed");
    this.queuedGroups = metrics.getCounter("groups_queued");
    this.latencySumMs = metrics.getCounter("commit_latency_ms_sum");
    for (int boundMs : LATENCY_BOUNDS_MS) {
      latencyBuckets.add(
          metrics.getCounter("commit_latency_ms_bucket", "le", Integer.toString(boundMs)));
    }
    latencyBuckets.add(metrics.getCounter("commit_latency_ms_bucket", "le", "+Inf"));
  }

  /** Creates the series at 0, since Prometheus sees no increase in the first sample of a series. */
  public static void registerSeries(Metrics metrics, int venueCount) {
    LeaderMetrics series = new LeaderMetrics(metrics, 0);
    for (AbortCode code : AbortCode.values()) {
      series.getAbortCounter(code);
    }
    for (ErrorCode code : ErrorCode.values()) {
      if (code.isRefusal()) {
        getRefusalCounter(metrics, code, code.name());
      }
    }
    CAUSES_BY_CODE.forEach(
        (code, causes) -> causes.forEach(cause -> getRefusalCounter(metrics, code, cause)));
    for (int venue = 0; venue < venueCount; venue++) {
      series.getVenueFailureCounter(venue);
      VenueLink.getUnreachableGauge(metrics, venue);
    }
  }

  /** Counts a submission that reached no leader. */
  public static void countNoQuorum(Metrics metrics) {
    getRefusalCounter(metrics, ErrorCode.NO_QUORUM, ErrorCode.NO_QUORUM.name()).incrementAndGet();
  }

  void countAbort(AbortReason reason) {
    getAbortCounter(reason.code()).incrementAndGet();
    countVenueFailure(reason.venue());
  }

  void countCommit(long latencyNs) {
    int bucket = 0;
    while (bucket < LATENCY_BOUNDS_MS.length
        && latencyNs > TimeUnit.MILLISECONDS.toNanos(LATENCY_BOUNDS_MS[bucket])) {
      bucket++;
    }
    unpublishedCounts[bucket]++;
    unpublishedLatencyNs += latencyNs;
  }

  /** Adds the commits since the last call to the counters, which other threads share. */
  void publishCommits() {
    latencySumMs.addAndGet(TimeUnit.NANOSECONDS.toMillis(unpublishedLatencyNs));
    unpublishedLatencyNs %= TimeUnit.MILLISECONDS.toNanos(1);
    for (int bucket = 0; bucket < unpublishedCounts.length; bucket++) {
      if (unpublishedCounts[bucket] > 0) {
        latencyBuckets.get(bucket).addAndGet(unpublishedCounts[bucket]);
        committedGroups.addAndGet(unpublishedCounts[bucket]);
        unpublishedCounts[bucket] = 0;
      }
    }
  }

  void countQueuedGroup() {
    queuedGroups.incrementAndGet();
  }

  void countRefusal(Refusal refusal) {
    refusalsByCause
        .computeIfAbsent(
            refusal.cause(), cause -> getRefusalCounter(metrics, refusal.code(), cause))
        .incrementAndGet();
    countVenueFailure(refusal.venue());
  }

  void setGauges(int openGroupCount, long logDelayNs, int killSwitchCount) {
    metrics.getGauge("open_groups", "shard", shardLabel).set(openGroupCount);
    metrics
        .getGauge("log_delay_micros", "shard", shardLabel)
        .set(TimeUnit.NANOSECONDS.toMicros(logDelayNs));
    metrics.getGauge("kill_switches", "shard", shardLabel).set(killSwitchCount);
  }

  private void countVenueFailure(int venue) {
    if (venue >= 0) {
      failuresByVenue.computeIfAbsent(venue, this::getVenueFailureCounter).incrementAndGet();
    }
  }

  private AtomicLong getAbortCounter(AbortCode code) {
    return metrics.getCounter("groups_aborted", "reason", code.name());
  }

  private static AtomicLong getRefusalCounter(Metrics metrics, ErrorCode code, String cause) {
    return metrics.getCounter("groups_refused", "reason", code.name(), "cause", cause);
  }

  private AtomicLong getVenueFailureCounter(int venue) {
    return metrics.getCounter("groups_failed_at_venue", "venue", NameFormat.VENUE.format(venue));
  }
}
