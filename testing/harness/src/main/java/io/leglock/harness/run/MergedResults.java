package io.leglock.harness.run;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.leglock.checker.format.JsonDocument;
import io.leglock.harness.load.LatencyFloor;
import io.leglock.harness.load.LoadGenerator;
import io.leglock.harness.report.Measurements;
import io.leglock.harness.scenario.Scenario;
import io.leglock.runtime.config.ClusterConfig;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.ToDoubleFunction;
import java.util.function.UnaryOperator;

/**
 * Combines what the hosts measured into the sections of the report that the audit does not supply.
 */
record MergedResults(Scenario scenario, ClusterConfig config, List<HostResult> hosts) {
  Measurements toMeasurements(long committedCount) {
    Map<String, Map<String, Long>> counters = sumCountersByRole();
    Map<String, Object> sections = new LinkedHashMap<>();
    LoadGenerator.SendLagMs sendLag = findMaxHost(host -> host.sendLagMs().p99()).sendLagMs();
    sections.put("clientCount", hosts.stream().mapToInt(host -> host.clients().count()).sum());
    sections.put(
        "clientConnectMs", findMaxHost(host -> host.clients().connectMs()).clients().connectMs());
    sections.put("sendLagMs", sendLag);
    List<Map<String, Double>> metrics = new ArrayList<>(getMetricsByProcess().values());
    hosts.forEach(host -> metrics.add(host.loadMetrics()));
    Map<String, StageLatency> stages =
        StageLatency.computeStages(
            metrics, getRoundTripMs(), config.gateways().isEmpty() ? 0 : getRoundTripMs());
    sections.put("stageLatencyMs", stages);
    sections.put("stageSumMs", StageLatency.sumStages(stages.values()));
    if (sumCpuMicros("gateway") > 0 && committedCount > 0) {
      sections.put(
          "gatewayCpuMicrosPerGroup",
          Math.rint(10.0 * sumCpuMicros("gateway") / committedCount) / 10);
    }
    sections.put("network", describeNetwork());
    sections.put("hosts", hosts.stream().map(MergedResults::describeHost).toList());
    Map<String, ResourceMonitor.RoleUsage> resources = new TreeMap<>();
    MemoryTimeline memory = new MemoryTimeline();
    for (HostResult host : hosts) {
      host.resources()
          .forEach(
              (role, usage) -> resources.merge(role, usage, ResourceMonitor.RoleUsage::addUsage));
      host.memory().forEach(memory::addStep);
      if (!host.quiescenceError().isEmpty()) {
        sections.putIfAbsent("quiescenceError", host.name() + ": " + host.quiescenceError());
      }
    }
    sections.put("resources", resources);
    sections.put("memory", memory.listSteps());
    sections.put("cpuSteal", findMaxHost(host -> host.machine().stealCores()).cpuSteal());
    sections.put("counters", counters);
    if (scenario.chaos() != null) {
      sections.put("chaosRoundRecoveryMs", hosts.get(0).roundRecoveryMs());
    }
    return new Measurements(
        counters.values().stream()
            .mapToLong(sums -> (long) CounterCollector.sumSeries(sums, "leglock_throttle_rejects"))
            .sum(),
        sumCpuMicros("coordinator"),
        listHostNames(),
        sections);
  }

  private long sumCpuMicros(String role) {
    return hosts.stream().mapToLong(host -> host.cpuMicrosByRole().getOrDefault(role, 0L)).sum();
  }

  /** On one machine, each process stands for a host. */
  private Map<String, String> listHostNames() {
    UnaryOperator<String> getHost =
        name -> hosts.size() == 1 ? name : config.getProcess(name).host();
    Map<String, String> hostNames = new TreeMap<>();
    config.venues().forEach(venue -> hostNames.put(venue.name(), getHost.apply(venue.name())));
    for (HostResult host : hosts) {
      host.leadersByShard()
          .forEach(
              (shard, leader) ->
                  hostNames.put(Measurements.formatShard(shard), getHost.apply(leader)));
    }
    return hostNames;
  }

  /** Returns, for every process of the cluster, the increase of each cumulative series. */
  private Map<String, Map<String, Double>> getMetricsByProcess() {
    Map<String, Map<String, Double>> metrics = new TreeMap<>();
    hosts.forEach(host -> metrics.putAll(host.metricsByProcess()));
    return metrics;
  }

  private Map<String, Map<String, Long>> sumCountersByRole() {
    Map<String, Map<String, Long>> sumsByRole = new TreeMap<>();
    getMetricsByProcess()
        .forEach(
            (name, metrics) -> {
              Map<String, Long> sums =
                  sumsByRole.computeIfAbsent(
                      config.getProcess(name).getRole(), role -> new TreeMap<>());
              metrics.forEach(
                  (series, increase) -> {
                    if (series.contains("_total")) {
                      sums.merge(series, Math.round(increase), Long::sum);
                    }
                  });
            });
    return sumsByRole;
  }

  /** Returns the median of the idle round trips from the first host. */
  private double getRoundTripMs() {
    long[] roundTripsMicros =
        hosts.stream().skip(1).mapToLong(host -> host.clock().roundTripMicros()).sorted().toArray();
    return roundTripsMicros.length == 0
        ? 0
        : roundTripsMicros[(roundTripsMicros.length - 1) / 2] / 1e3;
  }

  private ObjectNode describeNetwork() {
    double roundTripMs = getRoundTripMs();
    return JsonNodeFactory.instance
        .objectNode()
        .put("tls", config.usesTls())
        .put("idleRoundTripMs", roundTripMs)
        .putPOJO("floorMs", LatencyFloor.estimateFloor(scenario, roundTripMs));
  }

  private static ObjectNode describeHost(HostResult host) {
    ObjectNode json =
        JsonNodeFactory.instance
            .objectNode()
            .put("name", host.name())
            .putPOJO("processes", host.metricsByProcess().keySet());
    json.setAll(JsonDocument.MAPPER.<ObjectNode>valueToTree(host.machine()));
    return json.put("idleRoundTripMs", host.clock().roundTripMicros() / 1e3)
        .put("clockOffsetMs", host.clock().offsetMicros() / 1e3)
        .putPOJO("resources", host.resources());
  }

  private HostResult findMaxHost(ToDoubleFunction<HostResult> measure) {
    return Collections.max(hosts, Comparator.comparingDouble(measure));
  }
}
