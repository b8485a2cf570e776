package io.leglock.runtime.monitor;

import io.leglock.protocol.cluster.OverdueLock;
import io.leglock.protocol.validation.FieldChecks;
import io.leglock.runtime.config.AtomicFiles;
import io.leglock.runtime.config.ChecksummedYaml;
import io.leglock.storage.disk.FileLabel;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A venue's most recent overdue locks, which it keeps in a file. It is thread-safe. */
public final class LockHistory {
  public static final String FILE_NAME = "overdue-locks.yaml";

  static final int MAX_STORED_ENTRIES = 1_000;
  static final int MAX_LISTED_FINISHED_ENTRIES = 20;

  private static final Logger LOG = LoggerFactory.getLogger(LockHistory.class);
  private static final int UNLABELLED_VERSION = 1;
  private static final int FORMAT_VERSION = 2;

  /** One lock. Both times are Unix times, and {@code finishedAtMs} is 0 without an outcome. */
  public record Entry(OverdueLock lock, long overdueAtMs, long finishedAtMs) {
    public Entry {
      Objects.requireNonNull(lock, "lock");
    }
  }

  record Contents(int formatVersion, @Nullable String label, List<Entry> entries) {}

  private final Path file;
  private final FileLabel label;
  private final Map<List<Long>, Entry> entriesByGroup = new LinkedHashMap<>();
  private volatile List<Entry> listedEntries = List.of();

  LockHistory(Path file, FileLabel label) {
    this.file = file;
    this.label = label;
    for (Entry entry : readEntries()) {
      entriesByGroup.put(
          getKey(entry.lock),
          isOpen(entry)
              ? new Entry(entry.lock.withState(OverdueLock.State.UNKNOWN), entry.overdueAtMs, 0)
              : entry);
    }
    publishEntries();
  }

  /** Upgrades {@code file} if it has format version 1. */
  public static void labelFile(Path file, FileLabel label) {
    Contents contents = readContents(file);
    if (contents != null && contents.formatVersion == UNLABELLED_VERSION) {
      writeEntries(file, label, contents.entries);
    }
  }

  synchronized void recordChanges(List<OverdueLock> changes, long nowMs) {
    if (changes.isEmpty()) {
      return;
    }
    for (OverdueLock lock : changes) {
      long finishedAtMs = lock.state() == OverdueLock.State.IN_DOUBT ? 0 : nowMs;
      entriesByGroup.compute(
          getKey(lock),
          (key, previous) ->
              new Entry(lock, previous == null ? nowMs : previous.overdueAtMs, finishedAtMs));
    }
    entriesByGroup
        .values()
        .removeIf(entry -> entriesByGroup.size() > MAX_STORED_ENTRIES && !isOpen(entry));
    publishEntries();
    writeEntries(file, label, List.copyOf(entriesByGroup.values()));
  }

  /** Returns the open locks and the newest finished ones. It never waits for the disk. */
  List<Entry> listEntries() {
    return listedEntries;
  }

  private void publishEntries() {
    List<Entry> finished =
        entriesByGroup.values().stream().filter(entry -> !isOpen(entry)).toList();
    listedEntries =
        Stream.concat(
                entriesByGroup.values().stream().filter(LockHistory::isOpen),
                finished.stream().skip(Math.max(0, finished.size() - MAX_LISTED_FINISHED_ENTRIES)))
            .toList();
  }

  private List<Entry> readEntries() {
    Contents contents = readContents(file);
    if (contents != null && !label.text().equals(contents.label)) {
      LOG.warn("ignoring {}, which has the label {}: expected {}", file, contents.label, label);
      return List.of();
    }
    return contents == null ? List.of() : contents.entries;
  }

  private static @Nullable Contents readContents(Path file) {
    try {
      Contents contents =
          ChecksummedYaml.parseText(file.toString(), Files.readString(file), Contents.class);
      FieldChecks.requireRange(
          "formatVersion", contents.formatVersion, UNLABELLED_VERSION, FORMAT_VERSION);
      return contents;
    } catch (NoSuchFileException e) {
      return null;
    } catch (IOException | IllegalArgumentException e) {
      LOG.warn("starting a new history of overdue locks: {}", e.toString());
      return null;
    }
  }

  private static void writeEntries(Path file, FileLabel label, List<Entry> entries) {
    AtomicFiles.writeSecret(
        file, ChecksummedYaml.formatValue(new Contents(FORMAT_VERSION, label.text(), entries)));
  }

  private static boolean isOpen(Entry entry) {
    return entry.lock.state() == OverdueLock.State.IN_DOUBT;
  }

  private static List<Long> getKey(OverdueLock lock) {
    return List.of((long) lock.shard(), lock.sequence());
  }
}
