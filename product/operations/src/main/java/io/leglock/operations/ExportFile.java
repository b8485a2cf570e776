package io.leglock.operations;

import io.leglock.runtime.config.AtomicFiles;
import io.leglock.storage.disk.DurableFiles;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.HexFormat;

/**
 * An exported file, beside a file in the format of {@code sha256sum} with its SHA-256 and, in a
 * comment, its cluster.
 */
public record ExportFile(Path path, String clusterId) {
  private static final int BUFFER_BYTES = 64 << 10;

  /** Produces the content of an export. */
  public interface ContentWriter {
    void writeContent(OutputStream out) throws IOException;
  }

  private record Summary(String checksumLine, long lineCount) {}

  /** Durably writes both files. It never replaces other content, which may be the only copy. */
  public void writeFiles(ContentWriter writer) throws IOException {
    DurableFiles.createPrivateDirectories(path.toAbsolutePath().resolveSibling(""));
    Path temporary = Files.createTempFile(path.toAbsolutePath().resolveSibling(""), ".", ".tmp");
    MessageDigest digest = createDigest();
    try {
      try (OutputStream out =
          new BufferedOutputStream(new ExportOutputStream(temporary, digest), BUFFER_BYTES)) {
        writer.writeContent(out);
      }
      if (DurableFiles.exists(path) && Files.mismatch(path, temporary) >= 0) {
        throw new ClusterException(
            path + " exists with other content: move it, or use another directory");
      }
      Files.move(temporary, path, StandardCopyOption.ATOMIC_MOVE);
    } finally {
      Files.deleteIfExists(temporary);
    }
    AtomicFiles.writeText(getChecksumPath(), formatClusterLine() + formatChecksumLine(digest));
  }

  /** Returns the file's line count, or throws if its checksum or cluster does not match. */
  public long countVerifiedLines() throws IOException {
    Summary summary = readSummary();
    String stored = Files.readString(getChecksumPath());
    if (!stored.startsWith(formatClusterLine())) {
      throw new ClusterException(
          getChecksumPath()
              + " does not name the cluster "
              + clusterId
              + ": export the date again");
    }
    if (!stored.equals(formatClusterLine() + summary.checksumLine())) {
      throw new ClusterException(path + " does not match the checksum in " + getChecksumPath());
    }
    return summary.lineCount();
  }

  private String formatClusterLine() {
    return "# cluster " + clusterId + "\n";
  }

  private Path getChecksumPath() {
    return path.resolveSibling(path.getFileName() + ".sha256");
  }

  private Summary readSummary() throws IOException {
    MessageDigest digest = createDigest();
    long lineCount = 0;
    byte[] buffer = new byte[BUFFER_BYTES];
    try (InputStream in = Files.newInputStream(path)) {
      for (int byteCount = in.read(buffer); byteCount >= 0; byteCount = in.read(buffer)) {
        digest.update(buffer, 0, byteCount);
        for (int index = 0; index < byteCount; index++) {
          lineCount += buffer[index] == '\n' ? 1 : 0;
        }
      }
    }
    return new Summary(formatChecksumLine(digest), lineCount);
  }

  private String formatChecksumLine(MessageDigest digest) {
    return HexFormat.of().formatHex(digest.digest()) + "  " + path.getFileName() + "\n";
  }

  private static MessageDigest createDigest() {
    try {
      return MessageDigest.getInstance("SHA-256");
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException("the JDK has no SHA-256 provider", e);
    }
  }
}
