package io.leglock.storage.log;

import io.leglock.protocol.group.TradeDates;
import io.leglock.storage.disk.DiskFaults;
import io.leglock.storage.disk.DurableFiles;
import io.leglock.storage.disk.FileLabel;
import io.leglock.storage.disk.MarkerFile;
import io.leglock.storage.disk.Quarantine;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.regex.Pattern;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * A log whose owner deletes no segment, such as a ledger, and the markers that say whether it is
 * whole. Methods throw {@link CorruptLogException} for a damaged or misplaced marker.
 */
public final class RetainedLog {
  /** Holds a marker for each dropped date, and the lock of the process that drops one. */
  private static final String DROP_DIRECTORY = "dropped";

  private static final Pattern DATE_NAME = Pattern.compile("\\d{4}-\\d\\d-\\d\\d");

  private final SegmentDirectory segments;
  private final MarkerFile createdMarker;

  /** Its value is the segment after the last one that a repair has rebuilt, or 0. */
  private final MarkerFile emptiedMarker;

  private final MarkerFile firstSegmentMarker;

  /** {@code acceptsUnlabelled} is for a data directory that its process has not upgraded yet. */
  public RetainedLog(Path directory, FileLabel label, boolean acceptsUnlabelled) {
    segments = new SegmentDirectory(directory, label, acceptsUnlabelled);
    createdMarker =
        new MarkerFile(directory.resolveSibling(directory.getFileName() + ".created"), label);
    emptiedMarker = new MarkerFile(directory.resolve("emptied"), label);
    firstSegmentMarker = new MarkerFile(getDropDirectory().resolve("first-segment"), label);
  }

  /** Opens the log for its owner. If it has lost all segments, that is recorded first. */
  public FileLog openLog(Runnable wakeUp, DiskFaults faults) throws IOException {
    Path directory = segments.directory();
    Quarantine.finishMove(directory);
    if (endsWithRebuiltSegment()) {
      Quarantine.moveFile(directory, directory + " has lost the segment after a rebuilt one");
    }
    if (!segments.listSegments().isEmpty()) {
      markCreated();
    } else if (createdMarker.exists()) {
      if (!isQuarantined()) {
        Quarantine.moveFile(directory, directory + " has lost all its segments");
      }
      emptiedMarker.writeValue(0);
    }
    FileLog log = FileLog.open(directory, segments.label(), wakeUp, faults);
    try {
      markCreated();
      if (readRebuiltEnd() == MarkerFile.INVALID) {
        // No repair rebuilds the last segment, and the open has synced its records.
        emptiedMarker.writeValue(log.readSyncedRange().lastSegment());
      }
      return log;
    } catch (IOException e) {
      log.close();
      throw e;
    }
  }

  /** Returns whether this log replaced one that was quarantined or deleted. */
  public boolean wasEmptied() throws IOException {
    return emptiedMarker.exists() || (segments.acceptsUnlabelled() && isQuarantined());
  }

  /** Returns the segments that a whole log has, some of which may be missing. */
  public List<Long> listExpectedSegments() throws IOException {
    List<Long> stored = segments.listSegments();
    long lastSegment = stored.isEmpty() ? 0 : stored.get(stored.size() - 1);
    return LongStream.rangeClosed(readFirstSegment(), lastSegment).boxed().toList();
  }

  /** Returns the first segment that no drop has deleted. */
  long readFirstSegment() throws IOException {
    List<Long> stored = segments.listSegments();
    long firstStored = stored.isEmpty() ? 0 : stored.get(0);
    if (firstSegmentMarker.exists()) {
      return Math.min(firstStored, readMarker(firstSegmentMarker));
    }
    return segments.acceptsUnlabelled() && !listDateMarkers().isEmpty() ? firstStored : 0;
  }

  /** Returns null if {@code segment} is missing or empty, or is damaged up to that record. */
  public byte @Nullable [] readFirstRecord(long segment) throws IOException {
    List<byte[]> records = new ArrayList<>();
    try {
      new SegmentReader(segments, segment, record -> records.add(record.readRemainingBytes()))
          .readFirstFrame();
    } catch (CorruptLogException e) {
      return null;
    }
    return records.isEmpty() ? null : records.get(0);
  }

  public LogReader createReader() {
    return new LogReader(segments);
  }

  /**
   * Returns the segments before the last one whose first record, the owner's checkpoint, is
   * durable. Only a later frame or segment proves that: a reader can see a frame whose sync is in
   * progress or has failed, and a sync of its own would not report that failure.
   */
  public List<Long> listSupersededSegments() throws IOException {
    List<Long> superseded = new ArrayList<>(createReader().listSegments());
    for (boolean isLast = true; !superseded.isEmpty(); isLast = false) {
      AtomicBoolean hasRecord = new AtomicBoolean();
      long segment = superseded.remove(superseded.size() - 1);
      SegmentReader reader = new SegmentReader(segments, segment, record -> hasRecord.set(true));
      if (reader.readSegment(isLast).hasSyncedRecord() || (hasRecord.get() && !isLast)) {
        break;
      }
    }
    return superseded;
  }

  public SegmentRewriter createRewriter(long segment) throws IOException {
    return new SegmentRewriter(segments.directory(), segments.label(), segment);
  }

  /**
   * Quarantines a damaged segment without ever leaving a gap. Its replacement can lack records, so
   * the log counts as {@linkplain #wasEmptied emptied}.
   */
  public void replaceDamagedSegment(long segment, SegmentRewriter replacement) throws IOException {
    long rebuiltEnd = readRebuiltEnd();
    // A damaged marker may have had a higher value, so it stays until the next start.
    if (rebuiltEnd != MarkerFile.INVALID) {
      emptiedMarker.writeValue(Math.max(segment + 1, rebuiltEnd));
    }
    quarantineLink(segment, "is damaged or missing");
    replacement.replaceSegment();
  }

  /**
   * Quarantines an ended segment, and leaves a copy with zeros for its unreadable pages. No
   * checksum accepts those, so every later read finds the same damage.
   */
  public void replaceUnreadableSegment(long segment) throws IOException {
    Path copy = DurableFiles.getTemporaryPath(segments.getPath(segment));
    boolean hasReadError;
    try (OutputStream out =
        new BufferedOutputStream(Files.newOutputStream(DurableFiles.createPrivateFile(copy)))) {
      hasReadError = segments.copyAvailablePages(segment, out);
    }
    if (hasReadError) {
      DurableFiles.syncPath(copy);
      quarantineLink(segment, "has a read error");
      DurableFiles.replaceFile(copy, segments.getPath(segment));
    } else {
      Files.delete(copy);
    }
  }

  private void quarantineLink(long segment, String problem) throws IOException {
    Path file = segments.getPath(segment);
    Path link = segments.directory().resolveSibling(file.getFileName());
    Files.deleteIfExists(link);
    if (DurableFiles.exists(file)) {
      try {
        Files.createLink(link, file);
      } catch (FileSystemException e) {
        // The log is on a disk of its own, which no hard link can leave.
        link = file.resolveSibling(file.getFileName() + ".damaged");
        Files.deleteIfExists(link);
        Files.createLink(link, file);
      }
    }
    Quarantine.moveFile(link, file + " " + problem);
  }

  /** Deletes {@code segment}, which must be the first. */
  public void deleteSegment(long segment) throws IOException {
    firstSegmentMarker.writeValue(segment + 1);
    Files.delete(segments.getPath(segment));
    DurableFiles.syncPath(segments.directory());
  }

  public Path getDropDirectory() {
    return segments.directory().resolve(DROP_DIRECTORY);
  }

  public List<LocalDate> listDroppedDates() throws IOException {
    List<LocalDate> dates = new ArrayList<>();
    for (MarkerFile marker : listDateMarkers()) {
      if (!isUnlabelled(marker)) {
        readMarker(marker);
      }
      dates.add(parseDate(marker));
    }
    return dates;
  }

  /** Returns the dates for whose markers {@link #listDroppedDates} throws. */
  public List<LocalDate> listDatesWithInvalidMarker() throws IOException {
    List<LocalDate> dates = new ArrayList<>();
    for (MarkerFile marker : listDateMarkers()) {
      if (!isUnlabelled(marker) && marker.readValue() == MarkerFile.INVALID) {
        dates.add(parseDate(marker));
      }
    }
    return dates;
  }

  public void markDropped(LocalDate date) throws IOException {
    new MarkerFile(getDropDirectory().resolve(date.toString()), segments.label()).writeValue(0);
  }

  /** Writes the markers of an earlier release's log. It can be interrupted and repeated. */
  public void labelMarkers() throws IOException {
    if (wasEmptied() && readRebuiltEnd() != MarkerFile.INVALID) {
      emptiedMarker.writeValue(readRebuiltEnd());
    }
    if (!firstSegmentMarker.exists() && readFirstSegment() > 0) {
      firstSegmentMarker.writeValue(readFirstSegment());
    }
    for (MarkerFile marker : listDateMarkers()) {
      if (isUnlabelled(marker)) {
        marker.writeValue(0);
      }
    }
  }

  /** The owner reads its state from the last segment with a record, and a rebuilt one lacks it. */
  private boolean endsWithRebuiltSegment() throws IOException {
    long rebuiltEnd = readRebuiltEnd();
    if (rebuiltEnd == 0) {
      return false;
    }
    List<Long> stored = segments.listSegments();
    AtomicBoolean hasRecord = new AtomicBoolean();
    if (rebuiltEnd == MarkerFile.INVALID) {
      // Any ended segment may be a rebuilt one.
      return stored.isEmpty()
          || new SegmentReader(segments, Collections.max(stored), record -> hasRecord.set(true))
              .readSegment(/* isLastSegment= */ true)
              .isEnded()
          || !hasRecord.get();
    }
    for (int index = stored.size() - 1;
        index >= 0 && stored.get(index) >= rebuiltEnd && !hasRecord.get();
        index--) {
      new SegmentReader(segments, stored.get(index), record -> hasRecord.set(true))
          .readSegment(/* isLastSegment= */ index == stored.size() - 1);
    }
    return !hasRecord.get();
  }

  private long readRebuiltEnd() throws IOException {
    return emptiedMarker.exists() ? emptiedMarker.readValue() : 0;
  }

  private void markCreated() throws IOException {
    if (!createdMarker.exists()) {
      createdMarker.writeValue(0);
    }
  }

  private boolean isQuarantined() throws IOException {
    Path directory = segments.directory().toAbsolutePath();
    return !Quarantine.listDirectories(directory).isEmpty()
        || Quarantine.listDirectories(directory.resolveSibling("")).stream()
            .anyMatch(quarantine -> Files.exists(quarantine.resolve(directory.getFileName())));
  }

  private boolean isUnlabelled(MarkerFile marker) throws IOException {
    return segments.acceptsUnlabelled() && Files.size(marker.path()) == 0;
  }

  private List<MarkerFile> listDateMarkers() throws IOException {
    return DurableFiles.listEntries(getDropDirectory()).stream()
        .filter(file -> DATE_NAME.matcher(String.valueOf(file.getFileName())).matches())
        .map(file -> new MarkerFile(file, segments.label()))
        .toList();
  }

  private static LocalDate parseDate(MarkerFile marker) {
    return TradeDates.parseDate(String.valueOf(marker.path().getFileName()));
  }

  private static long readMarker(MarkerFile marker) throws IOException {
    long value = marker.readValue();
    if (value == MarkerFile.INVALID) {
      throw new CorruptLogException(
          marker.path().toString(),
          "is damaged or misplaced: expected a marker of " + marker.label(),
          /* isMisplaced= */ true);
    }
    return value;
  }
}
