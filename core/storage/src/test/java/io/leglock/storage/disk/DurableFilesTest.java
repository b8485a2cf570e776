package io.leglock.storage.disk;

import static io.leglock.storage.memory.FailurePoints.verifyEachFailure;
import static org.assertj.core.api.Assertions.assertThat;

import io.leglock.storage.memory.MemoryDisk;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;

class DurableFilesTest {
  @Test
  void syncsADirectoryThatAKilledProcessHasCreated() {
    verifyEachFailure(
        new MemoryDisk(),
        MemoryDisk::failAfter,
        disk -> DurableFiles.createDirectories(getDirectory(disk)),
        disk -> {
          DurableFiles.createDirectories(getDirectory(disk));
          assertThat(DurableFiles.exists(getDirectory(disk.copySynced()))).isTrue();
        });
  }

  private static Path getDirectory(MemoryDisk disk) {
    return disk.getRoot().resolve("cluster/data/V00");
  }
}
