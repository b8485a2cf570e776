package io.leglock.operations;

import io.leglock.protocol.cluster.ShardStatus;
import io.leglock.runtime.config.ClusterConfig;
import io.leglock.runtime.config.ProcessConfig;
import io.leglock.runtime.config.ShardConfig;
import io.leglock.runtime.monitor.ClosedVenue;
import io.leglock.runtime.monitor.NodeStatus;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The reports of a cluster's processes by name, and what they say about each shard. */
public record ClusterHealth(
    ClusterConfig config,
    Map<String, ProcessReport> reports,
    List<ShardHealth> shards,
    List<ClosedVenue> closedVenues) {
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
