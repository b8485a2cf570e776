package io.leglock.runtime.config;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assumptions.assumeThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FileLocksTest {
  private int callCount;

  @Test
  void doesNotBlockOtherLockFiles(@TempDir Path directory) {
    boolean acquiredBoth =
        FileLocks.callLocked(
            directory.resolve("first"),
            () ->
                CompletableFuture.supplyAsync(
                        () -> FileLocks.callLocked(directory.resolve("second"), () -> true))
                    .completeOnTimeout(false, 20, TimeUnit.SECONDS)
                    .join());
    assertThat(acquiredBoth).isTrue();
  }

  @Test
  void serializesAllPathsToOneLockFile(@TempDir Path directory) throws IOException {
    Path link = Files.createSymbolicLink(directory.resolve("link"), directory);
    IntStream.range(0, 2_000)
        .parallel()
        .mapToObj(index -> (index % 2 == 0 ? directory : link).resolve("lock"))
        .forEach(lockFile -> FileLocks.callLocked(lockFile, () -> ++callCount));
    assertThat(callCount).isEqualTo(2_000);
  }

  @Test
  void rootLeavesALockFileThatTheDirectoryOwnerCanOpen(@TempDir Path directory) throws IOException {
    assumeThat(System.getProperty("user.name")).isEqualTo("root");
    Files.setAttribute(directory, "unix:uid", 12_345);

    Path lockFile = directory.resolve(".config.lock");
    FileLocks.callLocked(lockFile, () -> true);

    assertThat(Files.getAttribute(lockFile, "unix:uid")).isEqualTo(12_345);
  }
}
