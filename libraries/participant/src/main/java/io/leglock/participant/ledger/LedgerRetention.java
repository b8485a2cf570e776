package io.leglock.participant.ledger;

import io.leglock.protocol.group.TradeDates;
import io.leglock.storage.disk.DiskFaults;
import io.leglock.storage.disk.LockedDirectory;
import io.leglock.storage.log.LogReader;
import io.leglock.storage.log.RetainedLog;
import io.leglock.storage.log.SegmentRewriter;
import java.io.IOException;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;

/**
 * Removes the groups of dropped trade dates from a ledger, whether or not its venue runs. The
 * segment that the venue writes keeps its bytes until a later drop, so readers skip those groups.
 */
public final class LedgerRetention {
  private LedgerRetention() {}

  /** Saves the events that a drop is about to delete. */
  public interface Exporter {
    void exportEvents() throws IOException;
  }

  /**
   * Deletes the events of {@code tradeDate}, which every shard must have dropped. It first runs
   * {@code exporter}, unless an earlier drop of that date has already hidden them from readers.
   */
  @SuppressWarnings("try") // The lock keeps a second drop out.
  public static void dropTradeDate(StoredLedger ledger, LocalDate tradeDate, Exporter exporter)
      throws IOException {
    RetainedLog log = ledger.openLog();
    try (LockedDirectory lock = LockedDirectory.open(log.getDropDirectory(), new DiskFaults())) {
      // A drop must not make a missing segment look deleted.
      LedgerReader reader = ledger.readEvents(event -> {});
      // The drop of any date needs this, because a rewrite keeps only the last watermarks.
      ledger.requireNoLostDate(reader, null);
      if (!log.listDroppedDates().contains(tradeDate)) {
        exporter.exportEvents();
      }
      for (int epochDay : reader.getDroppedEpochDays()) {
        // The rewrite must keep the date of a marker that is lost.
        log.markDropped(LocalDate.ofEpochDay(epochDay));
      }
      log.markDropped(tradeDate);
      rewriteSegments(log, ledger.readDroppedEpochDays());
    }
  }

  /**
   * Like {@link #dropTradeDate} for a ledger with a damaged segment, which may lack events of
   * {@code tradeDate}. It frees no space, and lets the venue rebuild that segment without them.
   */
  @SuppressWarnings("try") // The lock keeps a second drop out.
  public static void hideTradeDate(StoredLedger ledger, LocalDate tradeDate, Exporter exporter)
      throws IOException {
    RetainedLog log = ledger.openLog();
    try (LockedDirectory lock = LockedDirectory.open(log.getDropDirectory(), new DiskFaults())) {
      if (!log.listDroppedDates().contains(tradeDate)) {
        exporter.exportEvents();
        log.markDropped(tradeDate);
      }
    }
  }

  /**
   * Rewrites each invalid marker whose date a checkpoint lists, and returns those dates. The name
   * of such a file alone does not prove that the date's events were exported.
   */
  @SuppressWarnings("try") // The lock keeps a drop out.
  public static List<LocalDate> restoreDropMarkers(StoredLedger ledger) throws IOException {
    RetainedLog log = ledger.openLog();
    List<LocalDate> dates = new ArrayList<>(log.listDatesWithInvalidMarker());
    if (dates.isEmpty()) {
      return dates;
    }
    LedgerReader reader = new LedgerReader(event -> {});
    for (long segment : ledger.listSegments()) {
      ledger.scanSegment(segment, reader);
    }
    dates.removeIf(date -> !reader.getDroppedEpochDays().contains(TradeDates.toEpochDay(date)));
    try (LockedDirectory lock = LockedDirectory.open(log.getDropDirectory(), new DiskFaults())) {
      for (LocalDate date : dates) {
        log.markDropped(date);
      }
    }
    return dates;
  }

  private static void rewriteSegments(RetainedLog log, Set<Integer> droppedEpochDays)
      throws IOException {
    LogReader reader = log.createReader();
    boolean hasEarlierGroup = false;
    long emptySegment = -1;
    for (long segment : log.listSupersededSegments()) {
      SegmentFilter filter = new SegmentFilter(droppedEpochDays, record -> {});
      reader.readSegment(segment, filter::readRecord);
      hasEarlierGroup |= filter.hasKeptGroup;
      if (!hasEarlierGroup || filter.hasDroppedGroup) {
        SegmentRewriter rewriter = log.createRewriter(segment);
        SegmentFilter copier = new SegmentFilter(droppedEpochDays, rewriter::addRecord);
        reader.readSegment(segment, copier::readRecord);
        copier.endCopy();
        rewriter.replaceSegment();
      }
      // The last of the leading empty segments stays, since its checkpoint records the drop.
      if (!hasEarlierGroup) {
        if (emptySegment >= 0) {
          log.deleteSegment(emptySegment);
        }
        emptySegment = segment;
      }
    }
  }
}
