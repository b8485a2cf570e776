package io.leglock.operations.recovery;

import io.leglock.operations.AdminClient;
import io.leglock.operations.ClusterException;
import io.leglock.operations.ParallelTasks;
import io.leglock.participant.ledger.LedgerEvent;
import io.leglock.participant.ledger.LedgerReader;
import io.leglock.participant.ledger.StoredLedger;
import io.leglock.protocol.group.GroupId;
import io.leglock.protocol.group.NameFormat;
import io.leglock.protocol.group.TradeDates;
import io.leglock.protocol.message.session.HistoryMark;
import io.leglock.protocol.paxos.Witnesses;
import io.leglock.runtime.config.ProcessConfig;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/**
 * The ledgers of all venues. Each must be whole, unless the operator has accepted that it is not.
 */
public final class LedgerSet {
  private final List<Path> directoryByVenue;
  private final String clusterId;
  private final Set<Integer> incompleteVenues;
  private final List<LedgerReader> readerByVenue = new ArrayList<>();
  private final Set<Integer> droppedEpochDays = new TreeSet<>();
  private final Map<Integer, String> problemByVenue = new ConcurrentSkipListMap<>();
  private final Set<Integer> differingVenues = new TreeSet<>();
  private final Set<Integer> damagedVenues = new TreeSet<>();
  private final Map<Integer, GroupId> conflictingIdByVenue = new ConcurrentSkipListMap<>();
  private boolean acceptsEmptiedLedgers;

  /** One file of a ledger. It starts with a checkpoint, so it can be read alone. */
  record Segment(StoredLedger ledger, long number) {}

  public LedgerSet(List<Path> directoryByVenue, String clusterId, Set<Integer> incompleteVenues) {
    this.directoryByVenue = directoryByVenue;
    this.clusterId = clusterId;
    this.incompleteVenues = incompleteVenues;
  }

  /** For a comparison with intact shards, which have replayed their trades to such a ledger. */
  public void acceptEmptiedLedgers() {
    acceptsEmptiedLedgers = true;
  }

  /**
   * Treats the ledger of {@code venue} as incomplete unless it equals the venue's own. No other
   * ledger shows that a copy lacks a one-venue group, or the only execution of a group.
   */
  public void requireCurrentLedger(ProcessConfig venue, AdminClient admin) {
    int index = venue.getIndex();
    try {
      if (!admin.isCurrentLedger(venue, directoryByVenue.get(index))) {
        differingVenues.add(index);
        reportIncomplete(index, "it differs from the venue's own ledger");
      }
    } catch (IOException e) {
      differingVenues.add(index);
      reportIncomplete(index, "nothing proves that it is current: " + e.getMessage());
    }
  }

  /** Reads every ledger. The getters describe the last call. */
  void readEvents(Consumer<LedgerEvent> eventConsumer) {
    readerByVenue.clear();
    for (int venue = 0; venue < directoryByVenue.size(); venue++) {
      StoredLedger ledger = getLedger(venue);
      try {
        StoredLedger.Scan scan = ledger.scanEvents(eventConsumer);
        readerByVenue.add(scan.reader());
        if (scan.hasDamage()) {
          damagedVenues.add(venue);
        }
        droppedEpochDays.addAll(ledger.readDroppedEpochDays());
        droppedEpochDays.addAll(scan.reader().getDroppedEpochDays());
        if (scan.problem() != null) {
          reportIncomplete(venue, scan.problem());
        }
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
  }

  /** Returns the segments in the order of {@link #readEvents}. */
  List<Segment> listSegments() {
    return listSegmentsByVenue().stream().flatMap(List::stream).toList();
  }

  /** Returns each ledger's segments in order. None of the lists is empty. */
  List<List<Segment>> listSegmentsByVenue() {
    return ParallelTasks.mapInputs(
        IntStream.range(0, directoryByVenue.size()).mapToObj(this::getLedger).toList(),
        ParallelTasks.CORE_COUNT,
        this::listLedgerSegments);
  }

  private List<Segment> listLedgerSegments(StoredLedger ledger) {
    try {
      if (acceptsEmptiedLedgers) {
        ledger.requireNoGap();
      }
      return ledger.listSegments().stream().map(number -> new Segment(ledger, number)).toList();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /**
   * May be called from any thread. After {@link #acceptEmptiedLedgers}, it throws at damage, which
   * {@link #readEvents} otherwise reports.
   */
  void readSegment(Segment segment, Consumer<LedgerEvent> eventConsumer) {
    try {
      LedgerReader reader = segment.ledger.createReader(eventConsumer);
      if (acceptsEmptiedLedgers) {
        segment.ledger.readSegment(segment.number, reader);
      } else {
        segment.ledger.scanSegment(segment.number, reader);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private StoredLedger getLedger(int venue) {
    return new StoredLedger(directoryByVenue.get(venue), clusterId, venue);
  }

  /** Throws if a ledger belongs to another cluster or venue. */
  public void requireOwnLedgers() {
    ParallelTasks.forEachInput(
        listSegments(), ParallelTasks.CORE_COUNT, segment -> readSegment(segment, event -> {}));
  }

  /**
   * Reports each ledger that can lack executions of a date that {@code shard} dropped during its
   * backfill, unless that date is among {@code restoredDrops} and so stays dropped.
   */
  void reportLostDates(int shard, Set<Integer> restoredDrops) {
    for (int venue = 0; venue < readerByVenue.size(); venue++) {
      for (int epochDay : readerByVenue.get(venue).getLostEpochDays(shard)) {
        if (!restoredDrops.contains(epochDay)) {
          reportIncomplete(
              venue,
              "shard %d dropped tradeDate %s during its backfill, and no input has that drop"
                  .formatted(shard, TradeDates.formatEpochDay(epochDay)));
        }
      }
    }
  }

  void reportIncomplete(int venue, String reason) {
    reportProblem(venue, "is incomplete: " + reason);
  }

  /** No input tells an old copy from the whole ledger of a venue that missed {@code sequence}. */
  void reportEarlyEnd(int venue, int shard, long sequence) {
    reportProblem(
        venue,
        ("may be an old copy: it ends before sequence %d of shard %d, which no input has. If its venue"
                + " was closed, down or paused then, and its disk was never restored, it lacks no trade")
            .formatted(sequence, shard));
  }

  private void reportProblem(int venue, String problem) {
    if (!isIncomplete(venue)) {
      problemByVenue.putIfAbsent(
          venue, "the ledger %s %s".formatted(directoryByVenue.get(venue), problem));
    }
  }

  /** Throws for all reported ledgers at once, so that the operator sees the whole loss. */
  void requireWholeLedgers() {
    if (!problemByVenue.isEmpty()) {
      throw new ClusterException(
          ("%s. Give a whole, current copy with --ledgers. If none exists,"
                  + " `recover --accept-incomplete %s` goes on, and IDs that only it had can trade again")
              .formatted(
                  String.join("; ", problemByVenue.values()),
                  formatIncompleteVenues(problemByVenue.keySet())));
    }
  }

  /** Records that a replay to the ledger of {@code venue} would omit or repeat group {@code id}. */
  void reportConflict(int venue, GroupId id) {
    conflictingIdByVenue.putIfAbsent(venue, id);
  }

  boolean hasConflict(int venue) {
    return conflictingIdByVenue.containsKey(venue);
  }

  /** Call it once the shards have stored every group of the ledgers, so that none is lost. */
  void requireNoConflict() {
    if (!conflictingIdByVenue.isEmpty()) {
      List<String> causes = new ArrayList<>();
      conflictingIdByVenue.forEach(
          (venue, id) ->
              causes.add(
                  "the ledger %s cannot record the committed group \"%s\" exactly once"
                      .formatted(directoryByVenue.get(venue), id.text())));
      throw new ClusterException(
          ("%s. Either a rollback let its sequence number be used again, or an earlier"
                  + " recovery lacked that leg, or the disk was replaced"
                  + " after a trade date drop that no input shows. The shards have now stored"
                  + " the ledgers' trades. Move the data directory of %s aside and keep it, do the"
                  + " same with its copy in --ledgers, and repeat the command with"
                  + " `--accept-incomplete %s`. On an empty disk, a venue gets all its trades back")
              .formatted(
                  String.join("; ", causes),
                  formatVenues(conflictingIdByVenue.keySet()),
                  formatIncompleteVenues(conflictingIdByVenue.keySet())));
    }
  }

  private String formatIncompleteVenues(Set<Integer> addedVenues) {
    Set<Integer> venues = new TreeSet<>(incompleteVenues);
    venues.addAll(addedVenues);
    return formatVenues(venues);
  }

  private static String formatVenues(Set<Integer> venues) {
    return String.join(",", venues.stream().map(NameFormat.VENUE::format).toList());
  }

  boolean hasLedger(int venue) {
    return venue < directoryByVenue.size();
  }

  boolean isIncomplete(int venue) {
    return incompleteVenues.contains(venue);
  }

  Set<Integer> getDroppedEpochDays() {
    return droppedEpochDays;
  }

  /** Returns, for each venue, the sequence number of {@code shard} after its ledger. */
  List<Long> listEnds(int shard) {
    return readerByVenue.stream().map(reader -> reader.getNextSequence(shard)).toList();
  }

  /** Returns the venues whose backfill cannot continue, since a recovery reorders the archive. */
  List<Integer> listVenuesWithGap() {
    return IntStream.range(0, readerByVenue.size())
        .filter(venue -> readerByVenue.get(venue).countBackfillGroups() > 0)
        .boxed()
        .toList();
  }

  /** Returns the venues whose own ledgers may differ from the copies that were read. */
  Set<Integer> getDifferingVenues() {
    return differingVenues;
  }

  /**
   * Returns {@link #listEnds}, but 0 for a differing venue. Its own ledger may have reused a
   * sequence number, however early it ends, so only an empty disk may serve.
   */
  List<Long> listAcceptedEnds(int shard) {
    List<Long> ends = new ArrayList<>(listEnds(shard));
    differingVenues.forEach(venue -> ends.set(venue, 0L));
    return ends;
  }

  List<HistoryMark> listAcceptedMarks(int shard) {
    return IntStream.range(0, readerByVenue.size())
        .filter(venue -> !differingVenues.contains(venue))
        .mapToObj(readerByVenue::get)
        .flatMap(reader -> reader.listMarks(shard).stream())
        .distinct()
        .toList();
  }

  boolean isForgotten(int venue, int shard, long sequence) {
    return readerByVenue.get(venue).isForgotten(shard, sequence);
  }

  /**
   * A witness forgets the one-venue group of {@code lock} only once the shard has logged its
   * outcome. The default witness does so even while it is closed and has a substitute.
   */
  boolean isForgottenByWitness(LedgerEvent lock) {
    return IntStream.of(Witnesses.findWitness(lock.venue(), readerByVenue.size()), lock.witness())
        .filter(witness -> witness >= 0 && hasLedger(witness))
        .anyMatch(witness -> isForgotten(witness, lock.shard(), lock.sequence()));
  }

  /**
   * Returns whether {@code venue} has closed {@code sequence}, given that its ledger shows no event
   * of it. A damaged segment may have held the execution, which the venue then repairs.
   */
  boolean hasClosedSequence(int venue, int shard, long sequence) {
    LedgerReader reader = readerByVenue.get(venue);
    return reader.hasTombstone(shard, sequence)
        || (!damagedVenues.contains(venue) && reader.isPassed(shard, sequence));
  }

  boolean hasTombstone(int shard, long sequence) {
    return readerByVenue.stream().anyMatch(reader -> reader.hasTombstone(shard, sequence));
  }

  long getMaxWatermark(int shard) {
    return readerByVenue.stream().mapToLong(reader -> reader.getWatermark(shard)).max().orElse(0);
  }
}
