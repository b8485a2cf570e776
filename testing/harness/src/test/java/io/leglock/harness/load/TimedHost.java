package io.leglock.harness.load;

import java.util.Map;
import java.util.TreeMap;

/** The periods in which the threads of one simulated machine do not run. */
final class TimedHost {
  /** The end of each pause, by its start. */
  private final TreeMap<Long, Long> pauses = new TreeMap<>();

  /** How long a sleeping thread waits for a core. */
  long wakeUpNs = 50_000;

  /** Pauses must be added in the order of their starts. One that would overlap follows the last. */
  void addPause(long startNs, long durationNs) {
    long fromNs = pauses.isEmpty() ? startNs : Math.max(startNs, pauses.lastEntry().getValue() + 1);
    pauses.put(fromNs, fromNs + durationNs);
  }

  /** Returns when a thread that is runnable from {@code startNs} has run for {@code cpuNs}. */
  long computeEndNs(long startNs, long cpuNs) {
    Map.Entry<Long, Long> current = pauses.floorEntry(startNs);
    long endNs = Math.max(startNs, current == null ? 0 : current.getValue()) + cpuNs;
    for (Map.Entry<Long, Long> next = pauses.higherEntry(startNs);
        next != null && next.getKey() < endNs;
        next = pauses.higherEntry(next.getKey())) {
      endNs += next.getValue() - next.getKey();
    }
    return endNs;
  }
}
