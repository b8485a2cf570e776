package io.leglock.storage.disk;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.FileAttribute;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Set;

/** File system operations whose effects survive a power loss. */
public final class DurableFiles {
  private DurableFiles() {}

  /** Makes a file's content, or a directory's entries, durable. */
  public static void syncPath(Path path) throws IOException {
    try (FileChannel channel = FileChannel.open(path)) {
      channel.force(true);
    }
  }

  /** Opens {@code file}. If that creates it, only its owner has access. */
  public static FileChannel openPrivateFile(Path file, OpenOption... options) throws IOException {
    return FileChannel.open(file, Set.of(options), toAttributes(file, "rw-------"));
  }

  /** Creates {@code file} empty and for its owner only, unless it exists, and returns it. */
  public static Path createPrivateFile(Path file) throws IOException {
    openPrivateFile(file, StandardOpenOption.CREATE, StandardOpenOption.WRITE).close();
    return file;
  }

  /** Like {@link #createDirectories}, with access to each new directory for its owner only. */
  public static void createPrivateDirectories(Path directory) throws IOException {
    createDirectories(directory, toAttributes(directory, "rwx------"));
  }

  /** Creates the absolute path {@code directory} and its missing parents. */
  public static void createDirectories(Path directory, FileAttribute<?>... attributes)
      throws IOException {
    Path parent = directory.getParent();
    if (parent != null && !Files.isDirectory(directory)) {
      createDirectories(parent, attributes);
      Files.createDirectories(directory, attributes);
      syncPath(parent);
    }
  }

  private static FileAttribute<?>[] toAttributes(Path path, String permissions) {
    return path.getFileSystem().supportedFileAttributeViews().contains("posix")
        ? new FileAttribute<?>[] {
          PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString(permissions))
        }
        : new FileAttribute<?>[0];
  }
}
