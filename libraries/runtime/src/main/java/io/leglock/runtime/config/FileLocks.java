package io.leglock.runtime.config;

import io.leglock.storage.disk.DurableFiles;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.function.Supplier;

/** Serializes short critical sections across processes. */
public final class FileLocks {
  private FileLocks() {}

  /** It is synchronized because a file lock throws, instead of waiting, within one JVM. */
  public static synchronized <T> T callLocked(Path lockFile, Supplier<T> action) {
    try {
      DurableFiles.createDirectories(lockFile.resolveSibling(""));
      try (FileChannel channel =
          FileChannel.open(lockFile, StandardOpenOption.CREATE, StandardOpenOption.WRITE)) {
        channel.lock();
        return action.get();
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
