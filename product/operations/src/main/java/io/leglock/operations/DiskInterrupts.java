package io.leglock.operations;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Finds, in Linux's sysfs and procfs, where a PCI disk delivers its interrupts.
 *
 * @param root the directory that contains {@code sys} and {@code proc}
 */
record DiskInterrupts(Path root) {
  /**
   * Returns the CPU that completes all requests of the block device with the number {@code device}.
   * A disk with several hardware queues has none.
   */
  Optional<Integer> findSoleCpu(long device) throws IOException {
    long major = (device >> 8) & 0xfff;
    long minor = (device & 0xff) | ((device >> 12) & 0xfff00);
    Path path = root.resolve("sys/dev/block/" + major + ":" + minor).toRealPath();
    int queueCount = 0;
    // The ancestors of a partition are its disk, which has the queues, and then the PCI function.
    for (; path != null; path = path.getParent()) {
      queueCount += listNumbers(path.resolve("mq")).size();
      List<Integer> interrupts = listNumbers(path.resolve("msi_irqs"));
      if (!interrupts.isEmpty()) {
        // An interrupt for configuration changes precedes that of the queue.
        int interrupt = interrupts.get(interrupts.size() - 1);
        List<Integer> cpus =
            CpuAffinity.parseCpuList(
                Files.readString(
                    root.resolve("proc/irq/" + interrupt + "/effective_affinity_list")));
        return queueCount == 1 && cpus.size() == 1 ? Optional.of(cpus.get(0)) : Optional.empty();
      }
    }
    return Optional.empty();
  }

  private static List<Integer> listNumbers(Path directory) throws IOException {
    if (!Files.isDirectory(directory)) {
      return List.of();
    }
    try (Stream<Path> entries = Files.list(directory)) {
      return entries
          .map(entry -> Integer.valueOf(entry.getFileName().toString()))
          .sorted()
          .toList();
    }
  }
}
