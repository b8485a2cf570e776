package io.leglock.runtime.config.replication;

import io.leglock.runtime.config.AtomicFiles;
import io.leglock.runtime.config.ClusterConfig;
import io.leglock.runtime.config.ClusterDirectory;
import io.leglock.runtime.config.ClusterVersions;
import io.leglock.runtime.config.FileLocks;
import io.leglock.runtime.config.ProcessConfig;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** A file that holds one committed {@link ConfigRecord}. */
public record RecordFile(Path path) {
  /** Returns the record of a data directory or of a backup. */
  public static RecordFile ofDirectory(Path directory) {
    return new RecordFile(directory.resolve("config"));
  }

  /** Returns the copy of a coordinator's or an operator's host, which no data directory holds. */
  public static RecordFile ofHost(ClusterDirectory directory) {
    return new RecordFile(directory.root().resolve("config.committed"));
  }

  /**
   * Returns a file in the archive or the ledger of {@code dataDirectory}. It is copied and restored
   * with that data, and so names a config under which the data has its meaning. A shard's log names
   * its own.
   */
  public static List<RecordFile> listStamps(Path dataDirectory) {
    return Stream.of("archive", "ledger")
        .map(dataDirectory::resolve)
        .filter(Files::isDirectory)
        .map(directory -> new RecordFile(directory.resolve("config-stamp")))
        .toList();
  }

  /** Returns what this host knows of the drained nodes of {@code config}. It can be outdated. */
  public static PlacementTransition readHostTransition(
      ClusterDirectory directory, ClusterConfig config) {
    if (config.coordinators().stream().noneMatch(ProcessConfig::drained)) {
      return PlacementTransition.createInitial(config);
    }
    return ofHost(directory)
        .findValidRecord(config.clusterId())
        .map(ConfigRecord::transition)
        .orElseGet(() -> PlacementTransition.createInitial(config));
  }

  /** Several processes share a host's copy. */
  public static void writeHostCopy(ClusterDirectory directory, ConfigRecord committed) {
    FileLocks.callLocked(
        directory.root().resolve(".config.lock"),
        () -> {
          ofHost(directory).writeIfNewer(committed);
          return true;
        });
  }

  /**
   * Returns nothing if the file does not exist.
   *
   * @throws IllegalArgumentException if it is damaged, or is not from {@code clusterId}
   */
  public Optional<ConfigRecord> readRecord(String clusterId) {
    ConfigRecord stored;
    try {
      String text = new String(Files.readAllBytes(path), StandardCharsets.UTF_8);
      stored = ConfigRecord.parseText(path.toString(), text);
    } catch (NoSuchFileException e) {
      return Optional.empty();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    if (!stored.config().clusterId().equals(clusterId)) {
      throw new IllegalArgumentException(
          "%s has clusterId %s: expected %s"
              .formatted(path, stored.config().clusterId(), clusterId));
    }
    return Optional.of(stored);
  }

  /** Like {@link #readRecord}, but returns nothing for a damaged or foreign file. */
  public Optional<ConfigRecord> findValidRecord(String clusterId) {
    try {
      return readRecord(clusterId);
    } catch (ClusterVersions.UnsupportedException e) {
      throw e;
    } catch (IllegalArgumentException e) {
      return Optional.empty();
    }
  }

  /** Keeps a newer or different record, which is evidence of a rollback. */
  public void writeIfNewer(ConfigRecord next) {
    ConfigRecord stored = findValidRecord(next.config().clusterId()).orElse(null);
    if (stored == null
        || next.isDescendantOf(stored)
        || (next.toVersion().equals(stored.toVersion())
            && (next.hasPolicy() == stored.hasPolicy()
                ? next.transition().isFinished() && !stored.transition().isFinished()
                : next.hasPolicy()))) {
      AtomicFiles.writeSecret(path, next.formatText());
    }
  }
}
