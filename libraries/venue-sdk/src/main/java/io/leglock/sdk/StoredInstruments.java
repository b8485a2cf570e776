package io.leglock.sdk;

import io.leglock.protocol.market.MarketTable;
import io.leglock.runtime.config.MarketDirectory;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;

/**
 * A durable copy of the last instruments that the books received. A venue stores a config revision
 * before it has fetched that revision's table, and must restore its locks even then.
 */
record StoredInstruments(MarketDirectory directory) {
  static StoredInstruments ofDataDirectory(Path dataPath) {
    return new StoredInstruments(
        new MarketDirectory(MarketDirectory.ofParent(dataPath).path().resolve("last-instruments")));
  }

  /**
   * Stores and returns {@code configured}. A table only grows, so if {@code configured} is empty,
   * it is missing, and this returns the stored one.
   */
  MarketTable resolveTable(MarketTable configured) {
    try {
      List<String> fileNames = listFileNames();
      if (configured.listEntries().isEmpty()) {
        return fileNames.stream()
            .map(directory::findTable)
            .filter(Objects::nonNull)
            .max(Comparator.comparingInt(table -> table.listEntries().size()))
            .orElse(configured);
      }
      directory.writeTable(configured);
      for (String fileName : fileNames) {
        if (!fileName.equals(configured.getHash())) {
          Files.delete(directory.path().resolve(fileName));
        }
      }
      return configured;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private List<String> listFileNames() throws IOException {
    if (!Files.isDirectory(directory.path())) {
      return List.of();
    }
    try (Stream<Path> files = Files.list(directory.path())) {
      return files.map(file -> String.valueOf(file.getFileName())).toList();
    }
  }
}
