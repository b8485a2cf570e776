package io.leglock.runtime.config;

import io.leglock.protocol.codec.Sha256;
import io.leglock.protocol.market.Manifest;
import io.leglock.protocol.market.MarketTable;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** A directory of market tables, each in a file whose name is its hash and so also its checksum. */
public record MarketDirectory(Path path) {
  public static final String NAME = "markets";

  /** A regular expression that is also a glob. */
  private static final String HASH_PATTERN = "[0-9a-f]".repeat(64);

  /** A table is stored before the revision that names it is committed. */
  private static final Duration MIN_UNUSED_AGE = Duration.ofDays(1);

  /** Returns the tables of a cluster directory or of a data directory. */
  public static MarketDirectory ofParent(Path parent) {
    return new MarketDirectory(parent.resolve(NAME));
  }

  public static @Nullable MarketTable findTable(List<MarketDirectory> directories, String hash) {
    return directories.stream()
        .map(directory -> directory.findTable(hash))
        .filter(Objects::nonNull)
        .findFirst()
        .orElse(null);
  }

  /** Returns null if the file is missing, unreadable or damaged, or holds another table. */
  public @Nullable MarketTable findTable(String hash) {
    if (!hash.matches(HASH_PATTERN)) {
      return null;
    }
    try {
      byte[] bytes = Files.readAllBytes(path.resolve(hash));
      return Sha256.computeHex(bytes).equals(hash) ? MarketTable.decodeBytes(bytes) : null;
    } catch (IOException e) {
      return null;
    }
  }

  public void writeTable(MarketTable table) {
    AtomicFiles.writeSecret(path.resolve(table.getHash()), table.getBytes());
  }

  public void deleteUnusedTables(Manifest manifest) throws IOException {
    if (!Files.isDirectory(path)) {
      return;
    }
    Set<String> usedHashes = Set.copyOf(manifest.listHashes());
    Instant threshold = Instant.now().minus(MIN_UNUSED_AGE);
    try (DirectoryStream<Path> files = Files.newDirectoryStream(path, HASH_PATTERN)) {
      for (Path file : files) {
        if (!usedHashes.contains(file.getFileName().toString())
            && Files.getLastModifiedTime(file).toInstant().isBefore(threshold)) {
          Files.deleteIfExists(file);
        }
      }
    }
  }
}
