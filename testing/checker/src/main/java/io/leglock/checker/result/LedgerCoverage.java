package io.leglock.checker.result;

import com.fasterxml.jackson.annotation.JsonAutoDetect;
import io.leglock.checker.fault.LockDeadlines;
import io.leglock.checker.model.LedgerSize;
import io.leglock.checker.model.Names;
import io.leglock.checker.model.VenueEvent;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Shows, by venue index, whether each ledger is whole. */
public record LedgerCoverage(Map<Integer, Extent> extentsByVenue) {
  /** What one ledger has, and what it should have. */
  @JsonAutoDetect(fieldVisibility = JsonAutoDetect.Visibility.ANY)
  public static final class Extent {
    private long lineCount;
    private long declaredLineCount;
    private long lastEventMicros;
    private long lastExpectedMicros;
  }

  public void addDeclaredSize(LedgerSize size) {
    Extent extent = getExtent(size.venue());
    extent.declaredLineCount = Math.max(extent.declaredLineCount, size.lineCount());
  }

  public void addEvent(VenueEvent event) {
    Extent extent = getExtent(event.venue());
    extent.lineCount += event.replacedDisk() == 0 ? event.legs().size() : 0;
    extent.lastEventMicros = Math.max(extent.lastEventMicros, event.hostMicros());
  }

  /**
   * Records that a group was reserved elsewhere at {@code micros}, and should have reached {@code
   * venue}.
   */
  public void expectEvent(int venue, long micros) {
    Extent extent = getExtent(venue);
    extent.lastExpectedMicros = Math.max(extent.lastExpectedMicros, micros);
  }

  /** Describes each ledger that is missing or truncated. */
  List<String> listGaps() {
    List<String> gaps = new ArrayList<>();
    new TreeMap<>(extentsByVenue)
        .forEach(
            (venue, extent) -> {
              String subject = "the ledger of " + Names.formatVenue(venue);
              long missingMicros = extent.lastExpectedMicros - extent.lastEventMicros;
              if (extent.lineCount < extent.declaredLineCount) {
                gaps.add(
                    "%s has %d of its %d exported lines"
                        .formatted(subject, extent.lineCount, extent.declaredLineCount));
              } else if (extent.lastEventMicros == 0 && missingMicros > 0) {
                gaps.add(
                    subject
                        + " is missing or empty, but groups with a leg there were reserved elsewhere");
              } else if (missingMicros > LockDeadlines.RECOVERY_MICROS) {
                gaps.add(
                    "%s ends %d ms before a group with a leg there was reserved elsewhere"
                        .formatted(subject, missingMicros / 1000));
              }
            });
    return gaps;
  }

  void merge(LedgerCoverage other) {
    other.extentsByVenue.forEach(
        (venue, source) -> {
          Extent extent = getExtent(venue);
          extent.lineCount += source.lineCount;
          extent.lastEventMicros = Math.max(extent.lastEventMicros, source.lastEventMicros);
          addDeclaredSize(new LedgerSize(venue, source.declaredLineCount));
          expectEvent(venue, source.lastExpectedMicros);
        });
  }

  private Extent getExtent(int venue) {
    return extentsByVenue.computeIfAbsent(venue, unused -> new Extent());
  }
}
