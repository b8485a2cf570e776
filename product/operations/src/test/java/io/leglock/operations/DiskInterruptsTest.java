package io.leglock.operations;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DiskInterruptsTest {
  private static final long PARTITION_DEVICE = 254 << 8 | 1;

  @TempDir Path root;
  private Path disk;
  private Path affinityFile;

  @BeforeEach
  void createDiskWithOneQueue() throws IOException {
    Path function = root.resolve("sys/devices/pci0000:00/0000:00:02.0");
    disk = function.resolve("virtio1/block/vda");
    Files.createDirectories(disk.resolve("mq/0"));
    Files.createDirectories(function.resolve("msi_irqs/99"));
    Files.createDirectories(function.resolve("msi_irqs/100"));
    Files.createSymbolicLink(
        Files.createDirectories(root.resolve("sys/dev/block")).resolve("254:1"),
        Files.createDirectories(disk.resolve("vda1")));
    affinityFile =
        Files.createDirectories(root.resolve("proc/irq/100")).resolve("effective_affinity_list");
    Files.writeString(affinityFile, "31\n");
  }

  @Test
  void findsTheCpuOfTheOnlyQueue() throws IOException {
    assertThat(new DiskInterrupts(root).findSoleCpu(PARTITION_DEVICE)).contains(31);
  }

  @Test
  void findsNoCpuForSeveralQueues() throws IOException {
    Files.createDirectories(disk.resolve("mq/1"));
    assertThat(new DiskInterrupts(root).findSoleCpu(PARTITION_DEVICE)).isEmpty();
  }

  @Test
  void findsNoCpuForAnInterruptThatSeveralCpusShare() throws IOException {
    Files.writeString(affinityFile, "0-31\n");
    assertThat(new DiskInterrupts(root).findSoleCpu(PARTITION_DEVICE)).isEmpty();
  }

  @Test
  void parsesCpuLists() {
    assertThat(CpuAffinity.parseCpuList("\t0-2,8,10-11\n")).containsExactly(0, 1, 2, 8, 10, 11);
    assertThat(CpuAffinity.parseCpuList("\n")).isEmpty();
  }
}
