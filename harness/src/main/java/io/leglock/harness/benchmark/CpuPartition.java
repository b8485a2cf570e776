package io.leglock.harness.benchmark;

import io.leglock.harness.cluster.Polling;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.math.BigInteger;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Gives a quarter of the CPUs to the gateway, a quarter to the senders and the rest to the cluster.
 * On shared CPUs they delay each other's threads, which a deployment avoids; see
 * journal/interfaces.md.
 */
final class CpuPartition {
  static final int MIN_CPU_COUNT = 16;
  private static final String MASK_PREFIX = "Cpus_allowed:";

  private final List<Long> clusterPids;
  private final long gatewayPid;
  private final List<String> cpus;

  CpuPartition(List<Long> clusterPids, long gatewayPid) throws IOException {
    this.clusterPids = clusterPids;
    this.gatewayPid = gatewayPid;
    String maskLine =
        Files.readAllLines(Path.of("/proc/self/status")).stream()
            .filter(line -> line.startsWith(MASK_PREFIX))
            .findFirst()
            .orElseThrow();
    BigInteger mask =
        new BigInteger(maskLine.substring(MASK_PREFIX.length()).strip().replace(",", ""), 16);
    cpus =
        IntStream.range(0, mask.bitLength())
            .filter(mask::testBit)
            .mapToObj(Integer::toString)
            .toList();
  }

  void setEnabled(boolean isEnabled) {
    int quarter = cpus.size() / 4;
    setAffinity(gatewayPid, isEnabled ? cpus.subList(0, quarter) : cpus);
    setAffinity(
        ProcessHandle.current().pid(), isEnabled ? cpus.subList(quarter, 2 * quarter) : cpus);
    for (long pid : clusterPids) {
      setAffinity(pid, isEnabled ? cpus.subList(2 * quarter, cpus.size()) : cpus);
    }
  }

  /** Retries, because taskset fails if one of the process's threads exits meanwhile. */
  private static void setAffinity(long pid, List<String> allowedCpus) {
    ProcessBuilder command =
        new ProcessBuilder("taskset", "-apc", String.join(",", allowedCpus), Long.toString(pid))
            .redirectOutput(ProcessBuilder.Redirect.DISCARD);
    Polling.waitUntilClear(
        Duration.ofSeconds(5),
        () -> {
          try {
            Process process = command.start();
            String error =
                new String(process.getErrorStream().readAllBytes(), StandardCharsets.UTF_8);
            return process.onExit().join().exitValue() == 0 ? null : error;
          } catch (IOException e) {
            throw new UncheckedIOException(e);
          }
        });
  }
}
