package io.leglock.storage.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.leglock.storage.disk.IoCounters;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class BufferedRecoveryTest {
  /** A file system block size for which the appender does not use O_DIRECT. */
  private static final int LARGE_BLOCK_BYTES = 128 << 10;

  @Test
  void rewritesTheRecoveredPrefixWithoutDirectIo(@TempDir Path directory) throws IOException {
    byte[] content = new byte[150_001];
    new Random(1).nextBytes(content);
    Path file = Files.write(directory.resolve("segment"), content);
    long startBytes = IoCounters.readWrittenBytes();
    try (BlockAppender appender = new BlockAppender(LARGE_BLOCK_BYTES, 1 << 20)) {
      appender.openFile(file, content.length);
    }
    assertThat(IoCounters.readWrittenBytes() - startBytes).isGreaterThanOrEqualTo(content.length);
    assertThat(file).hasBinaryContent(content);
  }
}
