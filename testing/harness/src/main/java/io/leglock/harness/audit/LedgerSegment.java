package io.leglock.harness.audit;

import io.leglock.participant.ledger.LedgerEvent;
import io.leglock.participant.ledger.LedgerReader;
import io.leglock.protocol.codec.MalformedDataException;
import io.leglock.storage.log.CorruptLogException;
import io.leglock.storage.log.LogReader;
import java.io.IOException;
import java.nio.file.Path;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One segment of a venue's ledger. It starts with a checkpoint, so segments are read in parallel.
 */
public record LedgerSegment(Path directory, long number) {
  /** Returns the segments of each directory in order. */
  public static List<LedgerSegment> listSegments(List<Path> ledgerDirectories) throws IOException {
    List<LedgerSegment> segments = new ArrayList<>();
    for (Path directory : ledgerDirectories) {
      try {
        new LogReader(directory)
            .listSegments()
            .forEach(number -> segments.add(new LedgerSegment(directory, number)));
      } catch (CorruptLogException e) {
        throw new IOException(e.getMessage(), e);
      }
    }
    return segments;
  }

  /** Reads the events of {@code tradeDate}, or all if that is null. */
  void readEvents(@Nullable LocalDate tradeDate, Consumer<LedgerEvent> consumer)
      throws IOException {
    readEvents(
        event -> {
          if (tradeDate == null || tradeDate.equals(event.order().id().tradeDate())) {
            consumer.accept(event);
          }
        });
  }

  public void readEvents(Consumer<LedgerEvent> consumer) throws IOException {
    try {
      new LogReader(directory)
          .readSegment(number, LedgerReader.forDirectory(directory, consumer)::readRecord);
    } catch (CorruptLogException | MalformedDataException e) {
      throw new IOException("segment " + number + " of " + directory + ": " + e.getMessage(), e);
    }
  }
}
