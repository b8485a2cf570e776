package io.leglock.storage.archive;

import io.leglock.protocol.group.TradeDates;
import io.leglock.storage.disk.DurableFiles;
import io.leglock.storage.disk.FileLabel;
import io.leglock.storage.disk.LockedDirectory;
import io.leglock.storage.disk.MarkerFile;
import io.leglock.storage.disk.Quarantine;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Names, lists and deletes the files and markers in the directory of an {@link ArchiveStore}. */
final class ArchiveFiles {
  static final String GROUP_FILE_SUFFIX = ".groups";
  static final String DROP_MARKER_SUFFIX = ".dropped";
  static final String JOINED_MARKER_SUFFIX = ".joined";
  private static final String REMOVED_MARKER_SUFFIX = ".removed";

  private final LockedDirectory directory;
  private final FileLabel clusterLabel;
  private final MergeScheduler mergeScheduler;

  ArchiveFiles(LockedDirectory directory, FileLabel clusterLabel, MergeScheduler mergeScheduler) {
    this.directory = directory;
    this.clusterLabel = clusterLabel;
    this.mergeScheduler = mergeScheduler;
  }

  /** Returns the trade dates for which {@code shard} has a file with {@code suffix}. */
  List<Integer> listEpochDays(int shard, String suffix) {
    Pattern fileName =
        Pattern.compile("shard-" + shard + "\\.(\\d{4}-\\d\\d-\\d\\d)" + Pattern.quote(suffix));
    try (Stream<Path> files = Files.list(directory.getPath())) {
      return files
          .map(file -> fileName.matcher(file.getFileName().toString()))
          .filter(Matcher::matches)
          .map(match -> TradeDates.toEpochDay(TradeDates.parseDate(match.group(1))))
          .sorted()
          .toList();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Quarantines a misplaced marker, which would delete a live date on every replica. */
  List<Integer> readDroppedEpochDays(int shard) {
    List<Integer> epochDays = new ArrayList<>();
    try {
      for (int epochDay : listEpochDays(shard, DROP_MARKER_SUFFIX)) {
        MarkerFile marker =
            getMarker(ArchiveStore.formatPartitionName(shard, epochDay), DROP_MARKER_SUFFIX);
        if (marker.readValue() == MarkerFile.INVALID) {
          Quarantine.moveFile(marker.path(), marker.path() + " is no marker of " + marker.label());
        } else {
          epochDays.add(epochDay);
        }
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return epochDays;
  }

  boolean hasRemovedMarker(int shard) {
    try {
      MarkerFile marker = getRemovedMarker(shard);
      return marker.exists() && marker.readValue() != MarkerFile.INVALID;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  MarkerFile getRemovedMarker(int shard) {
    return getMarker(
        ArchiveStore.formatPartitionName(shard, TradeDates.NONE), REMOVED_MARKER_SUFFIX);
  }

  /** Only its existence counts: a misplaced one costs no more than a catch-up. */
  MarkerFile getJoinedMarker(String name) {
    return getMarker(name, JOINED_MARKER_SUFFIX);
  }

  Path getIndexDirectory(String name) {
    return getPath(name + ".index");
  }

  Path getAccountIndexDirectory(String name) {
    return getPath(name + ".accounts");
  }

  RecordFormat getRecordFormat(int shard, int epochDay) {
    return RecordFormat.of(clusterLabel.resolve(ArchiveStore.formatPartitionName(shard, epochDay)));
  }

  Path getGroupFile(String name) {
    return getPath(name + GROUP_FILE_SUFFIX);
  }

  /** Durably marks the partition {@code name} as dropped, unless it has a valid marker. */
  void writeDropMarker(String name) throws IOException {
    MarkerFile marker = getMarker(name, DROP_MARKER_SUFFIX);
    if (!marker.exists() || marker.readValue() == MarkerFile.INVALID) {
      marker.writeValue(0);
    }
  }

  /**
   * Deletes the indexes and the group file of the partition {@code name}, and keeps its markers.
   */
  void deletePartition(String name) throws IOException {
    deleteEntry(getIndexDirectory(name));
    deleteEntry(getAccountIndexDirectory(name));
    mergeScheduler.deleteFile(getGroupFile(name));
  }

  /** Durably deletes every file of {@code shard} except its removal marker. */
  void deleteShard(int shard) throws IOException {
    for (Path entry : DurableFiles.listEntries(directory.getPath())) {
      if (belongsToShard(String.valueOf(entry.getFileName()), shard)
          && !entry.equals(getRemovedMarker(shard).path())) {
        deleteEntry(entry);
      }
    }
    directory.syncEntries();
  }

  void deleteRemovedMarker(int shard) {
    try {
      Files.deleteIfExists(getRemovedMarker(shard).path());
      directory.syncEntries();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  static boolean belongsToShard(String fileName, int shard) {
    return fileName.startsWith(ArchiveStore.formatPartitionName(shard, TradeDates.NONE) + ".");
  }

  private void deleteEntry(Path path) throws IOException {
    if (Files.isDirectory(path)) {
      for (Path run : DurableFiles.listEntries(path)) {
        deleteEntry(run);
      }
      Files.delete(path);
    } else {
      mergeScheduler.deleteFile(path);
    }
  }

  private MarkerFile getMarker(String name, String suffix) {
    return new MarkerFile(getPath(name + suffix), clusterLabel.resolve(name));
  }

  private Path getPath(String fileName) {
    return directory.getPath().resolve(fileName);
  }
}
