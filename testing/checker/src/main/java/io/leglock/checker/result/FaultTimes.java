package io.leglock.checker.result;

import io.leglock.checker.model.Fault;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** The times at which at least one of some faults may have been in effect. Immutable. */
final class FaultTimes {
  /** Disjoint periods. */
  private final NavigableMap<Long, Long> endMicrosByStart = new TreeMap<>();

  FaultTimes(List<Fault> faults) {
    for (Fault fault :
        faults.stream().sorted(Comparator.comparingLong(Fault::startMicros)).toList()) {
      Map.Entry<Long, Long> last = endMicrosByStart.lastEntry();
      boolean extendsLast = last != null && fault.startMicros() <= last.getValue();
      endMicrosByStart.merge(
          extendsLast ? endMicrosByStart.lastKey() : fault.startMicros(),
          fault.endMicros(),
          Math::max);
    }
  }

  boolean overlapsInterval(long startMicros, long endMicros) {
    Map.Entry<Long, Long> period = endMicrosByStart.floorEntry(endMicros);
    return period != null && startMicros <= period.getValue();
  }
}
