package io.leglock.runtime.monitor;

import static org.assertj.core.api.Assertions.assertThat;

import io.leglock.protocol.metrics.Metrics;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

class DiskSpaceSamplerTest {
  @Test
  @EnabledOnOs(OS.LINUX)
  void countsInodesOnceTheDirectoryHasALog(@TempDir Path directory) throws IOException {
    Metrics metrics = new Metrics();
    DiskSpaceSampler sampler = new DiskSpaceSampler(directory, metrics);

    sampler.sampleSpace();
    assertThat(metrics.getGauge("disk_size_bytes").get()).isPositive();
    assertThat(metrics.getGauge("disk_size_inodes").get()).isZero();

    // This mount has an inode limit even where the temporary directory has none.
    Files.createSymbolicLink(directory.resolve("log-0"), Path.of("/dev/shm"));
    sampler.sampleSpace();
    assertThat(metrics.getGauge("disk_free_inodes").get())
        .isBetween(1L, metrics.getGauge("disk_size_inodes").get() - 1);
  }
}
