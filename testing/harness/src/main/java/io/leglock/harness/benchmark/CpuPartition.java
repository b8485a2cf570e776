package io.leglock.harness.benchmark;

import io.leglock.operations.CpuAffinity;
import java.io.IOException;
import java.util.List;

/**
 * Gives a quarter of the CPUs to the gateway, a quarter to the senders and the rest to the cluster.
 * On shared CPUs they delay each other's threads, which a deployment avoids; see
 * journal/interfaces.md.
 */
final class CpuPartition {
  private final List<Long> clusterPids;
  private final long gatewayPid;
  private final List<Integer> cpus;

  CpuPartition(List<Long> clusterPids, long gatewayPid) throws IOException {
    this.clusterPids = clusterPids;
    this.gatewayPid = gatewayPid;
    cpus = CpuAffinity.listAllowedCpus();
  }

  void setEnabled(boolean isEnabled) {
    int quarter = cpus.size() / 4;
    CpuAffinity.setAllowedCpus(gatewayPid, isEnabled ? cpus.subList(0, quarter) : cpus);
    CpuAffinity.setAllowedCpus(
        ProcessHandle.current().pid(), isEnabled ? cpus.subList(quarter, 2 * quarter) : cpus);
    for (long pid : clusterPids) {
      CpuAffinity.setAllowedCpus(pid, isEnabled ? cpus.subList(2 * quarter, cpus.size()) : cpus);
    }
  }
}
