package io.leglock.harness.fault;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.SplittableRandom;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DiskDamageTest {
  private Path dataDirectory;
  private Path segment;

  @BeforeEach
  void createDataDirectory(@TempDir Path root) throws IOException {
    dataDirectory = root.resolve("V00");
    segment = Files.createDirectories(dataDirectory.resolve("ledger")).resolve("0.log");
  }

  @Test
  void restoresTheEarlierContents() throws IOException {
    Files.writeString(segment, "old");
    DiskDamage.saveCopy(dataDirectory);
    Files.writeString(segment, "new");
    Path laterSegment = Files.writeString(segment.resolveSibling("1.log"), "new");

    DiskDamage.restoreCopy(dataDirectory);

    assertThat(segment).hasContent("old");
    assertThat(laterSegment).doesNotExist();
    assertThat(DiskDamage.hasCopy(dataDirectory)).isFalse();
  }

  @Test
  void corruptsWrittenBytesAndNotPreallocatedOnes() throws IOException {
    byte[] original = Arrays.copyOf(new byte[] {1, 2, 3}, 4_096);
    Files.write(segment, original);

    DiskDamage.corruptLog(dataDirectory, new SplittableRandom(1));

    assertThat(Arrays.mismatch(original, Files.readAllBytes(segment))).isBetween(0, 2);
  }
}
