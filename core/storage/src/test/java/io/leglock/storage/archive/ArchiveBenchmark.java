package io.leglock.storage.archive;

import com.sun.management.OperatingSystemMXBean;
import io.leglock.protocol.group.FinalGroup;
import io.leglock.protocol.group.TradeDates;
import io.leglock.storage.disk.DiskFaults;
import io.leglock.storage.disk.FileLabel;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Prints the CPU time and disk space of a group. Arguments: an empty directory, a group count. */
final class ArchiveBenchmark {
  private static final int SHARD_COUNT = 6;
  private static final int BATCH_SIZE = 500;

  private ArchiveBenchmark() {}

  public static void main(String[] arguments) throws IOException {
    Path directory = Path.of(arguments[0]);
    try (ArchiveStore store =
        ArchiveStore.open(directory, FileLabel.NO_CLUSTER, new DiskFaults())) {
      measureCost(
          directory,
          Long.parseLong(arguments[1]),
          IntStream.range(0, SHARD_COUNT)
              .mapToObj(shard -> store.openPartition(shard, TradeDates.NONE))
              .toList());
    }
  }

  private static void measureCost(Path directory, long groupCount, List<OutcomeArchive> archives)
      throws IOException {
    long missNs = 0;
    long appendNs = 0;
    long hitNs = 0;
    long hitCount = 0;
    for (long batch = 0; batch < groupCount / BATCH_SIZE; batch++) {
      OutcomeArchive archive = archives.get((int) (batch % SHARD_COUNT));
      List<FinalGroup> groups = SampleGroups.createGroups(batch * BATCH_SIZE, BATCH_SIZE);
      missNs += measureLookups(archive, groups, false);
      long startNs = getThreadCpuNs();
      SampleGroups.appendGroups(archive, groups);
      appendNs += getThreadCpuNs() - startNs;
      long recentBatch = batch - 50 * SHARD_COUNT;
      if (recentBatch >= 0 && batch % 101 == 0) {
        hitNs +=
            measureLookups(
                archive, SampleGroups.createGroups(recentBatch * BATCH_SIZE, BATCH_SIZE), true);
        hitCount += BATCH_SIZE;
      }
    }
    long processNs =
        ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getProcessCpuTime();
    try (Stream<Path> files = Files.walk(directory)) {
      System.out.printf(
          "CPU ns per group: append %d, other threads %d, miss %d, recent hit %d; bytes %d%n",
          appendNs / groupCount,
          (processNs - getThreadCpuNs()) / groupCount,
          missNs / groupCount,
          hitNs / Math.max(1, hitCount),
          files.mapToLong(file -> file.toFile().length()).sum() / groupCount);
    }
  }

  private static long measureLookups(
      OutcomeArchive archive, List<FinalGroup> groups, boolean expected) {
    long startNs = getThreadCpuNs();
    for (FinalGroup group : groups) {
      if ((archive.find(group.group().id()) != null) != expected) {
        throw new IllegalStateException("expected presence " + expected + " for " + group);
      }
    }
    return getThreadCpuNs() - startNs;
  }

  private static long getThreadCpuNs() {
    return ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
  }
}
