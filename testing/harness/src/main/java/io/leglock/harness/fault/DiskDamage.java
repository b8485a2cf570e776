package io.leglock.harness.fault;

import io.leglock.harness.audit.ClusterAudit;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.agrona.IoUtil;

/** Copies, rolls back and corrupts the data directory of a process that is paused or down. */
final class DiskDamage {
  private DiskDamage() {}

  static boolean hasCopy(Path dataDirectory) {
    return Files.exists(getCopyDirectory(dataDirectory));
  }

  static void saveCopy(Path dataDirectory) throws IOException {
    Path copy = getCopyDirectory(dataDirectory);
    IoUtil.delete(copy.toFile(), false);
    copyTree(dataDirectory, copy);
  }

  /** Keeps a venue's ledger for the audit, before its disk is replaced or damaged. */
  static void keepLedger(Path dataDirectory) throws IOException {
    Path ledger = dataDirectory.resolve("ledger");
    int disk = 1;
    while (Files.exists(ClusterAudit.getReplacedLedger(ledger, disk))) {
      disk++;
    }
    if (Files.exists(ledger)) {
      copyTree(ledger, ClusterAudit.getReplacedLedger(ledger, disk));
    }
  }

  static void restoreCopy(Path dataDirectory) throws IOException {
    IoUtil.delete(dataDirectory.toFile(), false);
    Files.move(getCopyDirectory(dataDirectory), dataDirectory);
  }

  /** Inverts one written byte of one log segment, and returns its file and offset. */
  static String corruptLog(Path dataDirectory, SplittableRandom random) throws IOException {
    List<Path> segments =
        listPaths(dataDirectory).stream()
            .filter(
                path ->
                    dataDirectory
                        .relativize(path)
                        .toString()
                        .matches("(ledger|log-\\d+)/\\d+\\.log"))
            .filter(path -> path.toFile().length() > 0)
            .toList();
    if (segments.isEmpty()) {
      throw new IOException(dataDirectory + " has no log segment to corrupt");
    }
    Path segment = segments.get(random.nextInt(segments.size()));
    byte[] content = Files.readAllBytes(segment);
    int writtenLength = content.length;
    while (writtenLength > 1 && content[writtenLength - 1] == 0) {
      writtenLength--;
    }
    int offset = random.nextInt(writtenLength);
    content[offset] = (byte) ~content[offset];
    Files.write(segment, content);
    return dataDirectory.relativize(segment) + " at offset " + offset;
  }

  private static void copyTree(Path source, Path target) throws IOException {
    for (Path path : listPaths(source)) {
      Files.copy(path, target.resolve(source.relativize(path)));
    }
  }

  private static Path getCopyDirectory(Path dataDirectory) {
    return dataDirectory.resolveSibling(dataDirectory.getFileName() + ".copy");
  }

  /** Lists each directory before its contents. */
  private static List<Path> listPaths(Path directory) throws IOException {
    try (Stream<Path> paths = Files.walk(directory)) {
      return paths.sorted().toList();
    }
  }
}
