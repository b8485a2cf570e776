package io.leglock.participant.ledger;

import io.leglock.protocol.group.TradeDates;
import io.leglock.storage.disk.DiskFaults;
import io.leglock.storage.disk.DurableFiles;
import io.leglock.storage.disk.LockedDirectory;
import io.leglock.storage.log.LogReader;
import io.leglock.storage.log.SegmentRewriter;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Removes the groups of dropped trade dates from a ledger, whether or not its venue runs. The
 * segment that the venue writes keeps its bytes until a later drop, so readers skip those groups.
 */
public final class LedgerRetention {
  /** Holds an empty file for each dropped date, and the lock of the process that drops one. */
  private static final String MARKER_DIRECTORY = "dropped";

  private static final Pattern MARKER_NAME = Pattern.compile("\\d{4}-\\d\\d-\\d\\d");

  private LedgerRetention() {}

  public static Set<Integer> readDroppedEpochDays(Path ledgerDirectory) {
    Path markers = ledgerDirectory.resolve(MARKER_DIRECTORY);
    try (Stream<Path> files = Files.exists(markers) ? Files.list(markers) : Stream.empty()) {
      return files
          .map(file -> file.getFileName().toString())
          .filter(MARKER_NAME.asMatchPredicate())
          .map(name -> TradeDates.toEpochDay(TradeDates.parseDate(name)))
          .collect(Collectors.toCollection(TreeSet::new));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Deletes the events of {@code tradeDate}, which every shard must have dropped. */
  public static void dropTradeDate(Path ledgerDirectory, LocalDate tradeDate) throws IOException {
    try (LockedDirectory markers =
        LockedDirectory.open(ledgerDirectory.resolve(MARKER_DIRECTORY), new DiskFaults())) {
      DurableFiles.createPrivateFile(markers.getPath().resolve(tradeDate.toString()));
      markers.syncEntries();
      rewriteSegments(ledgerDirectory, readDroppedEpochDays(ledgerDirectory));
    }
  }

  private static void rewriteSegments(Path ledgerDirectory, Set<Integer> droppedEpochDays)
      throws IOException {
    LogReader reader = new LogReader(ledgerDirectory);
    boolean hasEarlierGroup = false;
    for (long segment : listEndedSegments(reader)) {
      SegmentFilter filter = new SegmentFilter(droppedEpochDays);
      reader.readSegment(segment, filter::readRecord);
      SegmentRewriter rewriter = new SegmentRewriter(ledgerDirectory, segment);
      hasEarlierGroup |= filter.hasKeptGroup;
      if (!hasEarlierGroup) {
        rewriter.deleteSegment();
      } else if (filter.hasDroppedGroup) {
        filter.forEachRecord(rewriter::addRecord);
        rewriter.replaceSegment();
      }
    }
  }

  /** Returns the segments before the last that has a checkpoint, from which the venue restarts. */
  private static List<Long> listEndedSegments(LogReader reader) {
    List<Long> segments = new ArrayList<>(reader.listSegments());
    AtomicBoolean hasRecord = new AtomicBoolean();
    while (!segments.isEmpty() && !hasRecord.get()) {
      reader.readSegment(segments.remove(segments.size() - 1), record -> hasRecord.set(true));
    }
    return segments;
  }
}
