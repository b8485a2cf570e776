package io.leglock.runtime.config;

import io.leglock.storage.disk.DurableFiles;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.FileOwnerAttributeView;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** Serializes critical sections across threads and processes. */
public final class FileLocks {
  /** Within one JVM, a file lock throws instead of waiting, so each file also has a monitor. */
  private static final Map<Path, Object> MONITORS = new ConcurrentHashMap<>();

  /** A critical section. */
  public interface Action<T, E extends Exception> {
    T call() throws IOException, E;
  }

  private FileLocks() {}

  public static <T, E extends Exception> T callLocked(Path lockFile, Action<T, E> action) throws E {
    try {
      DurableFiles.createDirectories(lockFile.resolveSibling(""));
      Path realPath = lockFile.resolveSibling("").toRealPath().resolve(lockFile.getFileName());
      synchronized (MONITORS.computeIfAbsent(realPath, unused -> new Object())) {
        try (FileChannel channel =
            FileChannel.open(lockFile, StandardOpenOption.CREATE, StandardOpenOption.WRITE)) {
          adoptDirectoryOwner(realPath);
          channel.lock();
          return action.call();
        }
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** The directory's owner could never lock a file that a command has created as root. */
  private static void adoptDirectoryOwner(Path lockFile) throws IOException {
    Map<String, Object> attributes =
        Files.readAttributes(lockFile, "unix:uid,nlink,size", LinkOption.NOFOLLOW_LINKS);
    if (attributes.equals(Map.of("uid", 0, "nlink", 1, "size", 0L))) {
      try {
        Files.getFileAttributeView(
                lockFile, FileOwnerAttributeView.class, LinkOption.NOFOLLOW_LINKS)
            .setOwner(Files.getOwner(lockFile.resolveSibling("")));
      } catch (FileSystemException e) {
        // Only root may change the owner, and the lock works for this user without the change.
      }
    }
  }
}
