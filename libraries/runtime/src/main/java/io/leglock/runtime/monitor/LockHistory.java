package io.leglock.runtime.monitor;

import io.leglock.protocol.cluster.OverdueLock;
import io.leglock.protocol.validation.FieldChecks;
import io.leglock.runtime.config.AtomicFiles;
import io.leglock.runtime.config.ChecksummedYaml;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A venue's most recent overdue locks, which it keeps in a file. It is thread-safe. */
public final class LockHistory {
  static final int MAX_STORED_ENTRIES = 1_000;
  static final int MAX_LISTED_FINISHED_ENTRIES = 20;

  private static final Logger LOG = LoggerFactory.getLogger(LockHistory.class);
  private static final int FORMAT_VERSION = 1;

  /** One lock. Both times are Unix times, and {@code finishedAtMs} is 0 without an outcome. */
  public record Entry(OverdueLock lock, long overdueAtMs, long finishedAtMs) {
    public Entry {
      Objects.requireNonNull(lock, "lock");
    }
  }

  record Contents(int formatVersion, List<Entry> entries) {}

  private final Path file;
  private final Map<List<Long>, Entry> entriesByGroup = new LinkedHashMap<>();
  private volatile List<Entry> listedEntries = List.of();

  LockHistory(Path file) {
    this.file = file;
    for (Entry entry : readEntries()) {
      entriesByGroup.put(
          getKey(entry.lock),
          isOpen(entry)
              ? new Entry(entry.lock.withState(OverdueLock.State.UNKNOWN), entry.overdueAtMs, 0)
              : entry);
    }
    publishEntries();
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
    AtomicFiles.writeSecret(
        file,
        ChecksummedYaml.formatValue(
            new Contents(FORMAT_VERSION, List.copyOf(entriesByGroup.values()))));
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
    try {
      Contents contents =
          ChecksummedYaml.parseText(file.toString(), Files.readString(file), Contents.class);
      FieldChecks.requireRange(
          "formatVersion", contents.formatVersion, FORMAT_VERSION, FORMAT_VERSION);
      return contents.entries;
    } catch (NoSuchFileException e) {
      return List.of();
    } catch (IOException | IllegalArgumentException e) {
      LOG.warn("starting a new history of overdue locks: {}", e.toString());
      return List.of();
    }
  }

  private static boolean isOpen(Entry entry) {
    return entry.lock.state() == OverdueLock.State.IN_DOUBT;
  }

  private static List<Long> getKey(OverdueLock lock) {
    return List.of((long) lock.shard(), lock.sequence());
  }
}
