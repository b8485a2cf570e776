package io.leglock.harness.run;

import io.leglock.operations.LocalCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;

/** Measures CPU, memory and disk by process role, from outside the processes. */
final class ResourceMonitor {
  private static final String COORDINATOR_ROLE = "coordinator";
  private static final String LOAD_ROLE = "loadGenerator";
  private static final String HOT_VENUE_ROLE = "hotVenue";
  private static final long THREAD_SAMPLE_INTERVAL_NS = 1_900_000_000L;

  /**
   * What all processes of one role used.
   *
   * @param meanCores over the measured period
   * @param maxResidentBytes of any one process, or 0 on a system without {@code /proc}
   * @param diskBytes at the end of the run, warm-up and preallocation included
   * @param allThreads the sums over the role's threads, so in cores
   */
  record RoleUsage(
      double meanCores,
      long maxResidentBytes,
      long diskBytes,
      ThreadTimes allThreads,
      ThreadTimes busiestThread) {
    RoleUsage addUsage(RoleUsage other) {
      return new RoleUsage(
          Math.rint(100 * (meanCores + other.meanCores)) / 100,
          Math.max(maxResidentBytes, other.maxResidentBytes),
          diskBytes + other.diskBytes,
          allThreads.addTimes(other.allThreads).divideTimes(1),
          busiestThread.selectBusier(other.busiestThread));
    }
  }

  private final LocalCluster cluster;
  private final Map<String, String> rolesByName = new HashMap<>();
  private final Map<String, Long> cpuMicrosByRole = new TreeMap<>();
  private final Map<String, Long> maxResidentBytesByRole = new HashMap<>();
  private final MemoryTimeline memoryTimeline = new MemoryTimeline();
  private final Map<String, ThreadSampler> samplersByName = new HashMap<>();
  private long sampledOffsetNs = Long.MAX_VALUE;

  ResourceMonitor(LocalCluster cluster, List<String> names, String hotVenue) {
    this.cluster = cluster;
    names.forEach(
        name ->
            rolesByName.put(
                name,
                name.equals(hotVenue)
                    ? HOT_VENUE_ROLE
                    : cluster.getConfig().getProcess(name).getRole()));
  }

  void beginMeasuredPeriod() {
    addCpuTimes(-1);
    sampledOffsetNs = 0;
    sampleAllThreads(0);
  }

  void endMeasuredPeriod(long offsetNs) {
    addCpuTimes(1);
    sampleAllThreads(offsetNs);
  }

  /** Reading every thread takes tens of milliseconds, so most calls do nothing. */
  void sampleThreads(long offsetNs) {
    if (offsetNs - THREAD_SAMPLE_INTERVAL_NS >= sampledOffsetNs) {
      sampleAllThreads(offsetNs);
    }
  }

  void sampleMemory(long offsetNs) {
    sampleProcessMemory(LOAD_ROLE, LOAD_ROLE, ProcessHandle.current().pid(), offsetNs);
    rolesByName.forEach(
        (name, role) ->
            cluster.findPid(name).ifPresent(pid -> sampleProcessMemory(name, role, pid, offsetNs)));
  }

  /** Returns the memory of each coordinator node, and of the largest process of each other role. */
  List<MemoryTimeline.Step> listMemorySteps() {
    return memoryTimeline.listSteps();
  }

  Map<String, Long> getCpuMicrosByRole() {
    return cpuMicrosByRole;
  }

  /** Reads the disk usage, so the processes must have stopped. */
  Map<String, RoleUsage> computeUsage(double durationSeconds, Path historyDirectory)
      throws IOException {
    Map<String, Long> diskBytes = new HashMap<>(Map.of(LOAD_ROLE, measureBytes(historyDirectory)));
    for (Map.Entry<String, String> process : rolesByName.entrySet()) {
      diskBytes.merge(
          process.getValue(), measureBytes(cluster.getDataDirectory(process.getKey())), Long::sum);
    }
    Map<String, RoleUsage> usage = new TreeMap<>();
    cpuMicrosByRole.forEach(
        (role, cpuMicros) -> {
          ThreadTimes none = new ThreadTimes(role, 0, 0, 0, 0);
          List<ThreadTimes> threads =
              samplersByName.entrySet().stream()
                  .filter(
                      process -> rolesByName.getOrDefault(process.getKey(), LOAD_ROLE).equals(role))
                  .flatMap(process -> process.getValue().listTimes().stream())
                  .toList();
          usage.put(
              role,
              new RoleUsage(
                  Math.rint(cpuMicros / 1e4 / durationSeconds) / 100,
                  maxResidentBytesByRole.getOrDefault(role, 0L),
                  diskBytes.getOrDefault(role, 0L),
                  threads.stream().reduce(none, ThreadTimes::addTimes).divideTimes(durationSeconds),
                  threads.stream()
                      .reduce(none, ThreadTimes::selectBusier)
                      .divideTimes(durationSeconds)));
        });
    return usage;
  }

  private void sampleAllThreads(long offsetNs) {
    double elapsedSeconds = (offsetNs - sampledOffsetNs) / 1e9;
    sampledOffsetNs = offsetNs;
    sampleProcessThreads("load", ProcessHandle.current().pid(), elapsedSeconds);
    for (String name : rolesByName.keySet()) {
      cluster.findPid(name).ifPresent(pid -> sampleProcessThreads(name, pid, elapsedSeconds));
    }
  }

  private void sampleProcessThreads(String name, long pid, double elapsedSeconds) {
    samplersByName
        .computeIfAbsent(name, ThreadSampler::new)
        .sampleThreads(Path.of("/proc", Long.toString(pid)), elapsedSeconds);
  }

  private void addCpuTimes(int sign) {
    addCpuTime(
        LOAD_ROLE, ProcessHandle.current().info().totalCpuDuration().orElse(Duration.ZERO), sign);
    rolesByName.forEach((name, role) -> addCpuTime(role, cluster.getCpuTime(name), sign));
  }

  private void addCpuTime(String role, Duration cpuTime, int sign) {
    cpuMicrosByRole.merge(role, sign * cpuTime.toNanos() / 1_000, Long::sum);
  }

  private void sampleProcessMemory(String name, String role, long pid, long offsetNs) {
    ResidentMemory memory = ResidentMemory.readProcess(pid);
    maxResidentBytesByRole.merge(role, memory.peakBytes(), Math::max);
    String series = role.equals(COORDINATOR_ROLE) ? name : role;
    memoryTimeline.addSample(offsetNs, series, memory);
  }

  private static long measureBytes(Path directory) throws IOException {
    try (Stream<Path> paths = Files.walk(directory)) {
      return paths.mapToLong(path -> path.toFile().length()).sum();
    }
  }
}
