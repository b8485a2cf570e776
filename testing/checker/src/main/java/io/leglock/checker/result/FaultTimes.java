package io.leglock.checker.result;

import io.leglock.checker.model.Fault;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** The times at which at least one of some faults may have been in effect. Immutable. */
final class FaultTimes {
  /** Disjoint periods. */
  private final NavigableMap<Long, Long> endMicrosByStart = new TreeMap<>();

  FaultTimes(List<Fault> faults) {
    this(
        new TreeMap<Long, Long>(
            faults.stream()
                .collect(Collectors.toMap(Fault::startMicros, Fault::endMicros, Math::max))));
  }

  /** Takes the end of each period by its start. The periods may overlap. */
  FaultTimes(SortedMap<Long, Long> periods) {
    periods.forEach(
        (startMicros, endMicros) -> {
          Map.Entry<Long, Long> last = endMicrosByStart.lastEntry();
          boolean extendsLast = last != null && startMicros <= last.getValue();
          endMicrosByStart.merge(
              extendsLast ? endMicrosByStart.lastKey() : startMicros, endMicros, Math::max);
        });
  }

  boolean overlapsInterval(long startMicros, long endMicros) {
    Map.Entry<Long, Long> period = endMicrosByStart.floorEntry(endMicros);
    return period != null && startMicros <= period.getValue();
  }

  boolean containsTime(long micros) {
    return overlapsInterval(micros, micros);
  }

  /** Returns how much of the interval lies outside the periods. */
  long countUncoveredMicros(long startMicros, long endMicros) {
    long uncoveredMicros = endMicros - startMicros;
    for (Map.Entry<Long, Long> period : endMicrosByStart.headMap(endMicros).entrySet()) {
      uncoveredMicros -=
          Math.max(
              0, Math.min(endMicros, period.getValue()) - Math.max(startMicros, period.getKey()));
    }
    return uncoveredMicros;
  }
}
