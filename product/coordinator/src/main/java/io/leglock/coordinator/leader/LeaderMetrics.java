package io.leglock.coordinator.leader;

import io.leglock.protocol.group.AbortReason;
import io.leglock.protocol.group.Outcome;
import io.leglock.protocol.metrics.Metrics;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;

/** The counters and gauges that a shard leader publishes. */
final class LeaderMetrics {
  private static final int[] LATENCY_BOUNDS_MS = {
    10, 15, 20, 25, 30, 40, 50, 62, 76, 100, 250, 1_000
  };

  private final Metrics metrics;
  private final String shardLabel;
  private final AtomicLong committedGroups;
  private final AtomicLong queuedGroups;
  private final AtomicLong latencySumMs;
  private final List<AtomicLong> latencyBuckets = new ArrayList<>();
  private final int[] unpublishedCounts = new int[LATENCY_BOUNDS_MS.length + 1];
  private final Map<String, AtomicLong> refusalsByCause = new HashMap<>();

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

  void countOutcome(Outcome outcome, long latencyNs) {
    AbortReason reason = outcome.abortReason();
    if (reason != null) {
      metrics.getCounter("groups_aborted", "reason", reason.code().name()).incrementAndGet();
      return;
    }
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
            refusal.cause(),
            cause ->
                metrics.getCounter(
                    "groups_refused", "reason", refusal.code().name(), "cause", cause))
        .incrementAndGet();
  }

  void setGauges(int openGroupCount, long logDelayNs, int killSwitchCount) {
    metrics.getGauge("open_groups", "shard", shardLabel).set(openGroupCount);
    metrics
        .getGauge("log_delay_micros", "shard", shardLabel)
        .set(TimeUnit.NANOSECONDS.toMicros(logDelayNs));
    metrics.getGauge("kill_switches", "shard", shardLabel).set(killSwitchCount);
  }
}
