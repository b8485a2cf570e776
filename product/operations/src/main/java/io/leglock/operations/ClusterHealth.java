package io.leglock.operations;

import io.leglock.gateway.monitor.ClosedVenue;
import io.leglock.protocol.cluster.ShardStatus;
import io.leglock.runtime.config.ClusterConfig;
import io.leglock.runtime.config.ProcessConfig;
import io.leglock.runtime.config.ShardConfig;
import io.leglock.runtime.monitor.NodeStatus;
import io.leglock.runtime.monitor.ProcessMonitor;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The reports of a cluster's processes by name, and what they say about each shard. */
public record ClusterHealth(
    ClusterConfig config,
    Map<String, ProcessReport> reports,
    List<ShardHealth> shards,
    List<ClosedVenue> closedVenues) {
  /** Below this rate, any node can lead every shard, even with uncompiled code. */
  private static final long BUSY_GROUPS_PER_SECOND = 5_000;

  /** Covers a start, the warm-up and the handovers. Worse paths can keep a shard away for good. */
  private static final long MAX_RETURN_UPTIME_MS = 45_000;

  static ClusterHealth assessReports(ClusterConfig config, Map<String, ProcessReport> reports) {
    Map<Integer, Map<String, ShardStatus>> replicas = new HashMap<>();
    reports.forEach(
        (name, report) ->
            report
                .shards()
                .forEach(
                    status ->
                        replicas
                            .computeIfAbsent(status.shard(), shard -> new TreeMap<>())
                            .put(name, status)));
    List<ShardHealth> shards = new ArrayList<>();
    for (ShardConfig shard : config.shards()) {
      int index = shards.size();
      boolean isConfigLogMoving =
          index == 0
              && shard.nodes().stream()
                  .map(reports::get)
                  .anyMatch(report -> report != null && report.isConfigLogMoving());
      shards.add(
          ShardHealth.assessShard(
              index,
              shard.nodes(),
              replicas.getOrDefault(index, Map.of()),
              reports,
              isConfigLogMoving));
    }
    List<ShardStatus> allReplicas =
        reports.values().stream().flatMap(report -> report.shards().stream()).toList();
    return new ClusterHealth(
        config, reports, shards, ClosedVenue.listVenues(allReplicas, shards.size()));
  }

  /** Returns whether {@code name} is a closed venue that no shard needs. */
  public boolean isClosed(String name) {
    return closedVenues.stream()
        .anyMatch(venue -> venue.name().equals(name) && venue.state() == ClosedVenue.State.CLOSED);
  }

  /** Assesses the same reports against the placement of {@code current}. */
  public ClusterHealth withConfig(ClusterConfig current) {
    return assessReports(current, reports);
  }

  public boolean isVoter(String name) {
    return shards.stream().anyMatch(shard -> shard.votingNodes().contains(name));
  }

  /** Describes the first shard or process that is not healthy, or returns null. */
  public @Nullable String findProblem() {
    String problem = findConfigRollback();
    problem = problem != null ? problem : findShardBelow(ShardHealth.State.HEALTHY);
    if (problem != null) {
      return problem;
    }
    for (ProcessConfig process : config.listProcesses()) {
      ProcessReport report = reports.get(process.name());
      // A node that a spare has replaced is a spare itself, and may be gone for good.
      if (!process.drained()
          && report != null
          && report.waitReason() != null
          && !isClosed(process.name())
          && (!process.spare() || report.reachable())) {
        return process.name() + ": " + report.waitReason();
      }
    }
    for (ProcessReport report : reports.values()) {
      NodeStatus status = report.status();
      if (status != null && !status.listUnreachableVenues().isEmpty()) {
        return status.name() + " gets no timely answer from " + status.listUnreachableVenues();
      }
    }
    return shards.stream()
        .filter(shard -> !shard.problems().isEmpty())
        .findFirst()
        .map(ShardHealth::describeProblems)
        .orElse(null);
  }

  /**
   * Describes a restarted node of a busy cluster that does not lead its shards yet, or returns
   * null. The stop of another node would then move all shards to one node, or to uncompiled code.
   */
  public @Nullable String findPendingReturn() {
    long recentCommitCount =
        reports.values().stream()
            .flatMap(report -> Stream.ofNullable(report.status()))
            .flatMap(status -> status.recentCounts().stream())
            .filter(sample -> sample.name().equals("groups_committed"))
            .mapToLong(NodeStatus.Sample::value)
            .sum();
    if (recentCommitCount < BUSY_GROUPS_PER_SECOND * ProcessMonitor.WINDOW_SECONDS) {
      return null;
    }
    for (ShardHealth shard : shards) {
      String preferredNode = shard.desiredNodes().get(0);
      ProcessReport report = reports.get(preferredNode);
      NodeStatus status = report == null ? null : report.status();
      if (!preferredNode.equals(shard.leader())
          && status != null
          && status.uptimeMs() < MAX_RETURN_UPTIME_MS) {
        return preferredNode + " has restarted, and does not lead shard " + shard.shard() + " yet";
      }
    }
    return null;
  }

  /** Returns the reason of the first node if every node lacks a revision that is known to exist. */
  @Nullable String findConfigRollback() {
    List<ProcessReport> nodeReports =
        config.coordinators().stream()
            .filter(node -> !node.drained())
            .map(node -> reports.getOrDefault(node.name(), new ProcessReport(null, null)))
            .toList();
    return !nodeReports.isEmpty()
            && nodeReports.stream().allMatch(ProcessReport::isConfigRolledBack)
        ? nodeReports.get(0).waitReason()
        : null;
  }

  /** Describes the worst shard whose state is worse than {@code minimum}, or returns null. */
  @Nullable String findShardBelow(ShardHealth.State minimum) {
    return shards.stream()
        .filter(shard -> shard.state().compareTo(minimum) < 0)
        .min(Comparator.comparing(ShardHealth::state))
        .map(ShardHealth::describeProblems)
        .orElse(null);
  }
}
