package io.leglock.harness.audit;

import io.leglock.participant.ledger.LedgerEvent;
import io.leglock.participant.ledger.LedgerReader;
import io.leglock.participant.ledger.StoredLedger;
import java.io.IOException;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One segment of a venue's ledger. It starts with a checkpoint, so segments are read in parallel.
 */
public record LedgerSegment(StoredLedger ledger, long number) {
  /** Returns the segments of each ledger in order. */
  public static List<LedgerSegment> listSegments(List<StoredLedger> ledgers) throws IOException {
    List<LedgerSegment> segments = new ArrayList<>();
    for (StoredLedger ledger : ledgers) {
      ledger.listSegments().forEach(number -> segments.add(new LedgerSegment(ledger, number)));
    }
    return segments;
  }

  /** Reads the events of {@code tradeDate}, or all if that is null. */
  void readEvents(
      @Nullable LocalDate tradeDate, boolean skipsDamage, Consumer<LedgerEvent> consumer)
      throws IOException {
    LedgerReader reader =
        ledger.createReader(
            event -> {
              if (tradeDate == null || tradeDate.equals(event.order().id().tradeDate())) {
                consumer.accept(event);
              }
            });
    if (skipsDamage) {
      ledger.scanSegment(number, reader);
    } else {
      ledger.readSegment(number, reader);
      ledger.requireNoLostDate(reader, tradeDate);
    }
  }

  public void readEvents(Consumer<LedgerEvent> consumer) throws IOException {
    ledger.readSegment(number, ledger.createReader(consumer));
  }
}
