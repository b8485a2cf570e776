package io.leglock.storage.disk;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.NoSuchFileException;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.FileAttribute;
import java.nio.file.attribute.PosixFileAttributeView;
import java.nio.file.attribute.PosixFileAttributes;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/** File system operations whose effects survive a power loss. */
public final class DurableFiles {
  /** The file that marks a process's data directory. */
  public static final String IDENTITY_FILE = "identity";

  /** The file that the process of a data directory locks. */
  public static final String LOCK_FILE = ".lock";

  private static final boolean IS_ROOT_USER = "root".equals(System.getProperty("user.name"));

  private DurableFiles() {}

  /**
   * Unlike {@link Files#exists}, throws on an I/O error, which must not count as an absent file.
   */
  public static boolean exists(Path path) throws IOException {
    try {
      path.getFileSystem().provider().checkAccess(path);
      return true;
    } catch (NoSuchFileException e) {
      return false;
    }
  }

  /** Returns whether {@code file} exists and has no other hard link, such as a backup's. */
  public static boolean hasSingleLink(Path file) throws IOException {
    return exists(file) && Files.getAttribute(file, "unix:nlink").equals(1);
  }

  /** Returns the entries of {@code directory} in order, or none if it is absent. */
  public static List<Path> listEntries(Path directory) throws IOException {
    try (Stream<Path> entries = exists(directory) ? Files.list(directory) : Stream.empty()) {
      return entries.sorted().toList();
    }
  }

  /** Writes {@code file} so that a reader or a power loss sees the old content or the new. */
  public static void replacePrivateFile(Path file, byte[] content) throws IOException {
    Path temporary = getTemporaryPath(file);
    syncPath(Files.write(createPrivateFile(temporary), content));
    replaceFile(temporary, file);
  }

  /** Atomically and durably copies {@code source} with its permissions to {@code target}. */
  public static void copyFile(Path source, Path target) throws IOException {
    createDirectories(target.toAbsolutePath().resolveSibling(""));
    Path temporary = getTemporaryPath(target);
    Files.copy(
        source, temporary, StandardCopyOption.REPLACE_EXISTING, StandardCopyOption.COPY_ATTRIBUTES);
    syncPath(temporary);
    replaceFile(temporary, target);
  }

  /** Returns the path at which the next content of {@code file} is prepared. */
  public static Path getTemporaryPath(Path file) {
    return file.resolveSibling(file.getFileName() + ".tmp");
  }

  /** Durably renames the synced file {@code source} to {@code target}, in the same directory. */
  public static void replaceFile(Path source, Path target) throws IOException {
    Files.move(source, target, StandardCopyOption.ATOMIC_MOVE);
    syncPath(target.toAbsolutePath().resolveSibling(""));
  }

  /**
   * If root has created {@code path} within a data directory, gives it to the user who owns that
   * directory's identity file, whose process could not start otherwise.
   */
  public static void adoptDataOwner(Path path) throws IOException {
    if (!IS_ROOT_USER || !isPosix(path)) {
      return;
    }
    for (Path parent = path.toAbsolutePath().getParent();
        parent != null;
        parent = parent.getParent()) {
      Path identity = parent.resolve(IDENTITY_FILE);
      if (Files.isRegularFile(identity) && Files.exists(parent.resolve(LOCK_FILE))) {
        PosixFileAttributes expected = Files.readAttributes(identity, PosixFileAttributes.class);
        PosixFileAttributeView view =
            Files.getFileAttributeView(
                path, PosixFileAttributeView.class, LinkOption.NOFOLLOW_LINKS);
        if (!view.getOwner().equals(expected.owner())) {
          view.setOwner(expected.owner());
          view.setGroup(expected.group());
        }
        return;
      }
    }
  }

  /** Makes a file's content, or a directory's entries, durable. */
  public static void syncPath(Path path) throws IOException {
    try (FileChannel channel = FileChannel.open(path)) {
      channel.force(true);
    }
  }

  /** Opens {@code file}. If that creates it, only its owner has access. */
  public static FileChannel openPrivateFile(Path file, OpenOption... options) throws IOException {
    FileChannel channel = FileChannel.open(file, Set.of(options), toAttributes(file, "rw-------"));
    try {
      adoptDataOwner(file);
      return channel;
    } catch (IOException e) {
      channel.close();
      throw e;
    }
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

  /**
   * Durably creates the absolute path {@code directory} and its missing parents. It also syncs the
   * entry of the deepest existing one, whose creator may have been killed before that sync.
   */
  public static void createDirectories(Path directory, FileAttribute<?>... attributes)
      throws IOException {
    Path parent = directory.getParent();
    if (parent == null) {
      return;
    }
    if (!Files.isDirectory(directory)) {
      createDirectories(parent, attributes);
      Files.createDirectories(directory, attributes);
      adoptDataOwner(directory);
      syncPath(parent);
    } else if (mayHaveCreated(directory, parent)) {
      syncPath(parent);
    }
  }

  /** Excludes another user's {@code parent} and a mount point, where a sync can fail. */
  private static boolean mayHaveCreated(Path directory, Path parent) throws IOException {
    return !isPosix(parent)
        || (Files.isReadable(parent)
            && Files.isWritable(parent)
            && Files.getAttribute(parent, "unix:dev")
                .equals(Files.getAttribute(directory, "unix:dev")));
  }

  private static boolean isPosix(Path path) {
    return path.getFileSystem().supportedFileAttributeViews().contains("posix");
  }

  private static FileAttribute<?>[] toAttributes(Path path, String permissions) {
    return isPosix(path)
        ? new FileAttribute<?>[] {
          PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString(permissions))
        }
        : new FileAttribute<?>[0];
  }
}
