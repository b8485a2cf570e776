package io.leglock.operations.recovery;

import io.leglock.operations.ClusterException;
import io.leglock.storage.disk.DurableFiles;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The file that identifies a {@link BackupChain}, and shows that its last link is missing.
 *
 * @param lastLinkNumber 0 until the first link is complete
 */
record ChainHead(String clusterId, String chainId, int lastLinkNumber) {
  private static final String FILE_NAME = "chain";
  private static final String PREFIX = "leglock backup " + BackupManifest.FORMAT_VERSION;
  private static final Pattern TEXT =
      Pattern.compile(PREFIX + ", cluster (\\S+), chain (\\S+), last link (\\d{1,9})\n");
  private static final Pattern LINK_NAME = Pattern.compile("\\d{6,9}");

  /** Returns null if {@code directory} has neither the file nor a link. */
  static @Nullable ChainHead readHead(Path directory) throws IOException {
    int storedLinkNumber =
        DurableFiles.listEntries(directory).stream()
            .map(entry -> entry.getFileName().toString())
            .filter(LINK_NAME.asMatchPredicate())
            .mapToInt(Integer::parseInt)
            .max()
            .orElse(0);
    Path file = directory.resolve(FILE_NAME);
    boolean exists = DurableFiles.exists(file);
    if (!exists && storedLinkNumber == 0) {
      return null;
    }
    Matcher text = TEXT.matcher(exists ? Files.readString(file, StandardCharsets.ISO_8859_1) : "");
    if (!text.matches()) {
      throw new ClusterException(
          "%s is missing, damaged or of a later release, so the last link is unknown: restore it, or give the directory of a link, such as %s"
              .formatted(file, resolveLink(directory, Math.max(1, storedLinkNumber))));
    }
    // A backup can be interrupted between its link and this file.
    return new ChainHead(
        text.group(1), text.group(2), Math.max(Integer.parseInt(text.group(3)), storedLinkNumber));
  }

  void writeHead(Path directory) throws IOException {
    String text =
        "%s, cluster %s, chain %s, last link %d\n"
            .formatted(PREFIX, clusterId, chainId, lastLinkNumber);
    DurableFiles.replacePrivateFile(
        directory.resolve(FILE_NAME), text.getBytes(StandardCharsets.ISO_8859_1));
  }

  static Path resolveLink(Path directory, int linkNumber) {
    return directory.resolve("%06d".formatted(linkNumber));
  }

  static boolean hasLinkName(Path directory) {
    return LINK_NAME.matcher(String.valueOf(directory.getFileName())).matches();
  }
}
