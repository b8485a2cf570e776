package io.leglock.harness.run;

import io.leglock.harness.load.LoadGenerator;
import java.util.List;
import java.util.Map;

/**
 * What one host measured.
 *
 * @param leadersByShard the nodes of this host that led a shard just before the measured period
 * @param metricsByProcess the increase of each cumulative series, from {@link CounterCollector}
 * @param quiescenceError empty if no group and no lock stayed open
 */
record HostResult(
    String name,
    ClockProbe.Reading clock,
    MachineCounters.Usage machine,
    Map<String, ResourceMonitor.RoleUsage> resources,
    Map<String, Long> cpuMicrosByRole,
    Map<Integer, String> leadersByShard,
    List<MemoryTimeline.Step> memory,
    List<StealTimeline.Step> cpuSteal,
    Map<String, Map<String, Double>> metricsByProcess,
    Map<String, Double> loadMetrics,
    LoadGenerator.Clients clients,
    LoadGenerator.SendLagMs sendLagMs,
    List<Long> roundRecoveryMs,
    String quiescenceError) {}
