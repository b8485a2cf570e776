package io.leglock.runtime.config;

import io.leglock.storage.disk.DurableFiles;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.PosixFileAttributeView;
import java.nio.file.attribute.PosixFileAttributes;
import java.nio.file.attribute.PosixFilePermissions;

/** Replaces small files so that a reader or a power loss sees the old content or the new. */
public final class AtomicFiles {
  private AtomicFiles() {}

  public static void writeText(Path file, String text) {
    replaceFile(file, text.getBytes(StandardCharsets.UTF_8), /* isSecret= */ false);
  }

  /** Writes a file that only its owner can read, at every moment. */
  public static void writeSecret(Path file, String text) {
    writeSecret(file, text.getBytes(StandardCharsets.UTF_8));
  }

  public static void writeSecret(Path file, byte[] content) {
    replaceFile(file, content, /* isSecret= */ true);
  }

  private static void replaceFile(Path path, byte[] content, boolean isSecret) {
    try {
      Path file = resolveLink(path);
      Path directory = file.toAbsolutePath().resolveSibling("");
      Path credentials = directory.resolveSibling("");
      boolean isNewCredential =
          credentials.endsWith(ClusterDirectory.CREDENTIALS_DIRECTORY) && Files.notExists(file);
      boolean isNewDirectory = Files.notExists(directory);
      DurableFiles.createDirectories(directory);
      if (isNewCredential && isNewDirectory) {
        tryCopyOwner(credentials, directory);
      }
      Path temporaryFile = Files.createTempFile(directory, ".", ".tmp");
      try {
        Files.write(temporaryFile, content);
        if (isSecret || !tryCopyAttributes(file, temporaryFile)) {
          Files.setPosixFilePermissions(
              temporaryFile, PosixFilePermissions.fromString(isSecret ? "rw-------" : "rw-r--r--"));
        }
        if (isSecret) {
          tryCopyOwner(isNewCredential ? credentials : file, temporaryFile);
        }
        DurableFiles.adoptDataOwner(temporaryFile);
        DurableFiles.syncPath(temporaryFile);
        Files.move(temporaryFile, file, StandardCopyOption.ATOMIC_MOVE);
      } finally {
        Files.deleteIfExists(temporaryFile);
      }
      DurableFiles.syncPath(directory);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /**
   * Returns the target of a symbolic link if it can be replaced. It must belong to the link's
   * owner, who could otherwise have a command that root runs overwrite any file.
   */
  private static Path resolveLink(Path path) throws IOException {
    if (!Files.isSymbolicLink(path) || !Files.isRegularFile(path)) {
      return path;
    }
    Path target = path.toRealPath();
    return Files.isWritable(target.resolveSibling(""))
            && Files.getOwner(target).equals(Files.getOwner(path, LinkOption.NOFOLLOW_LINKS))
        ? target
        : path;
  }

  /** The service user could not read a secret that a command has written as root. */
  private static void tryCopyOwner(Path source, Path target) throws IOException {
    try {
      Files.getFileAttributeView(target, PosixFileAttributeView.class, LinkOption.NOFOLLOW_LINKS)
          .setOwner(Files.getOwner(source, LinkOption.NOFOLLOW_LINKS));
    } catch (FileSystemException e) {
      // The secret is new, or this user is not root and keeps it.
    }
  }

  /** Returns false if {@code source} is missing, or this user cannot assign its owner or group. */
  private static boolean tryCopyAttributes(Path source, Path target) {
    try {
      PosixFileAttributes attributes = Files.readAttributes(source, PosixFileAttributes.class);
      PosixFileAttributeView view =
          Files.getFileAttributeView(
              target, PosixFileAttributeView.class, LinkOption.NOFOLLOW_LINKS);
      view.setPermissions(attributes.permissions());
      view.setGroup(attributes.group());
      view.setOwner(attributes.owner());
      return true;
    } catch (IOException e) {
      return false;
    }
  }
}
