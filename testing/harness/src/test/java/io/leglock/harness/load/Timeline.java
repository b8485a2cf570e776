package io.leglock.harness.load;

import java.util.ArrayDeque;
import java.util.Map;
import java.util.TreeMap;

/** Simulated time. Actions with equal times run in the order of their scheduling. */
final class Timeline {
  static final long MILLISECOND_NS = 1_000_000;
  static final long SECOND_NS = 1_000_000_000;

  private final TreeMap<Long, ArrayDeque<Runnable>> actionsByTime = new TreeMap<>();
  private long nowNs = 3_600 * SECOND_NS;

  long getNowNs() {
    return nowNs;
  }

  void scheduleAt(long timeNs, Runnable action) {
    actionsByTime.computeIfAbsent(timeNs, unused -> new ArrayDeque<>(2)).add(action);
  }

  void runUntil(long endNs) {
    while (!actionsByTime.isEmpty() && actionsByTime.firstKey() <= endNs) {
      Map.Entry<Long, ArrayDeque<Runnable>> due = actionsByTime.pollFirstEntry();
      nowNs = due.getKey();
      due.getValue().forEach(Runnable::run);
    }
    nowNs = endNs;
  }
}
