package io.leglock.participant.ledger;

import io.leglock.protocol.codec.Decoder;
import io.leglock.protocol.codec.MalformedDataException;
import io.leglock.protocol.group.NameFormat;
import io.leglock.protocol.group.TradeDates;
import io.leglock.storage.disk.DurableFiles;
import io.leglock.storage.disk.FileLabel;
import io.leglock.storage.log.CorruptLogException;
import io.leglock.storage.log.RetainedLog;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.LocalDate;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The ledger that {@code directory} is expected to hold, whether or not its venue is running. Each
 * read checks the cluster and the venue, and reports a problem as an {@link IOException} of one
 * line.
 */
public record StoredLedger(Path directory, String clusterId, int venue) {
  /** The format version of a data directory whose files have no labels. */
  private static final String UNLABELLED_IDENTITY = "formatVersion=2";

  /**
   * What a read of all intact segments found.
   *
   * @param problem why the ledger may lack events, or null if its files are whole
   * @param hasDamage whether a segment is damaged or missing, or the ledger has a {@link LedgerGap}
   */
  public record Scan(LedgerReader reader, @Nullable String problem, boolean hasDamage) {}

  private interface Read<T> {
    T readValue() throws IOException;
  }

  /**
   * Emits the events of all dates that are not dropped. Throws unless every segment is intact and
   * the ledger has no gap.
   */
  public LedgerReader readEvents(Consumer<LedgerEvent> eventConsumer) throws IOException {
    LedgerReader reader = createReader(eventConsumer);
    for (long segment : listSegments()) {
      readSegment(segment, reader);
    }
    requireNoGap(reader);
    return reader;
  }

  /**
   * Throws if the ledger has a {@link LedgerGap}. It reads only from the last checkpoint. While the
   * venue runs, call it before {@link #listSegments}, whose segments then have every execution.
   */
  public void requireNoGap() throws IOException {
    List<Long> segments = listSegments();
    LedgerReader reader = new LedgerReader(event -> {});
    for (int index = segments.size() - 1; index >= 0 && reader.listMarks(0).isEmpty(); index--) {
      readSegment(segments.get(index), reader);
    }
    requireNoGap(reader);
  }

  private void requireNoGap(LedgerReader reader) throws IOException {
    if (reader.countBackfillGroups() > 0) {
      throw new IOException(describeGap(reader));
    }
  }

  /**
   * Throws if the segments that {@code reader} has read show that the ledger can lack executions of
   * {@code tradeDate} for good, or of any date that it retains if that is null.
   */
  public void requireNoLostDate(LedgerReader reader, @Nullable LocalDate tradeDate)
      throws IOException {
    for (int epochDay : reader.listLostEpochDays()) {
      if ((tradeDate == null || tradeDate.toEpochDay() == epochDay)
          && !readDroppedEpochDays().contains(epochDay)) {
        throw new IOException(
            "the shards dropped tradeDate %1$s during a backfill of %2$s, which can lack its executions: run `leglock ledger drop %1$s --accept-incomplete %2$s` first"
                .formatted(TradeDates.formatEpochDay(epochDay), getVenueName()));
      }
    }
  }

  private String describeGap(LedgerReader reader) {
    return "%s lacks executions until %s has backfilled it from %d more groups of the shards"
        .formatted(directory, getVenueName(), reader.countBackfillGroups());
  }

  /** Like {@link #readEvents}, but skips what is damaged or missing. A misplaced file throws. */
  public Scan scanEvents(Consumer<LedgerEvent> eventConsumer) throws IOException {
    LedgerReader reader = createReader(eventConsumer);
    String problem = null;
    for (long segment : listSegments()) {
      String damage = scanSegment(segment, reader);
      problem = problem == null ? damage : problem;
    }
    if (problem == null && reader.countBackfillGroups() > 0) {
      problem = describeGap(reader);
    }
    boolean hasDamage = problem != null;
    if (!hasDamage && openLog().wasEmptied()) {
      problem = directory + " replaced a ledger that was quarantined or deleted";
    }
    return new Scan(reader, problem, hasDamage);
  }

  /** Reads the records of {@code segment} that precede any damage, and describes that damage. */
  public @Nullable String scanSegment(long segment, LedgerReader reader) throws IOException {
    try {
      readSegment(segment, reader);
      return null;
    } catch (IOException e) {
      if (!(e.getCause() instanceof CorruptLogException damage) || damage.isMisplaced()) {
        throw e;
      }
      return damage.getMessage();
    }
  }

  /** Returns the segments of a whole ledger. Reading one that is missing throws. */
  public List<Long> listSegments() throws IOException {
    return runRead(openLog()::listExpectedSegments);
  }

  /** Returns a reader for {@link #readSegment} that skips the dropped trade dates. */
  public LedgerReader createReader(Consumer<LedgerEvent> eventConsumer) throws IOException {
    Set<Integer> droppedEpochDays = readDroppedEpochDays();
    return new LedgerReader(
        event -> {
          if (event.venue() != venue) {
            throw new MalformedDataException(
                "it is the ledger of %s: expected %s"
                    .formatted(NameFormat.VENUE.format(event.venue()), getVenueName()));
          }
          if (!droppedEpochDays.contains(event.order().id().epochDay())) {
            eventConsumer.accept(event);
          }
        });
  }

  public void readSegment(long segment, LedgerReader reader) throws IOException {
    readRecords(segment, reader::readRecord);
  }

  /** Throws if {@code segment} is damaged, or belongs to another ledger of the venue. */
  public void readRecords(long segment, Consumer<Decoder> recordConsumer) throws IOException {
    runRead(
        () -> {
          new LineageReader(openLog(), segment).readRecords(recordConsumer);
          return segment;
        });
  }

  public Set<Integer> readDroppedEpochDays() throws IOException {
    return runRead(openLog()::listDroppedDates).stream()
        .map(TradeDates::toEpochDay)
        .collect(Collectors.toCollection(TreeSet::new));
  }

  public String getVenueName() {
    return NameFormat.VENUE.format(venue);
  }

  public FileLabel getLabel() {
    return FileLabel.ofCluster(clusterId).resolve(getVenueName()).resolve("ledger");
  }

  /** Only the identity file of its own release can vouch for a ledger without labels. */
  RetainedLog openLog() throws IOException {
    Path identity = directory.resolveSibling(DurableFiles.IDENTITY_FILE);
    boolean acceptsUnlabelled =
        Files.exists(identity)
            && Files.readAllLines(identity, StandardCharsets.ISO_8859_1)
                .containsAll(
                    List.of(
                        UNLABELLED_IDENTITY, "name=" + getVenueName(), "clusterId=" + clusterId));
    return new RetainedLog(directory, getLabel(), acceptsUnlabelled);
  }

  private <T> T runRead(Read<T> read) throws IOException {
    try {
      return read.readValue();
    } catch (CorruptLogException e) {
      throw new IOException(e.getMessage(), e);
    } catch (MalformedDataException e) {
      throw new IOException(directory + ": " + e.getMessage(), e);
    }
  }
}
