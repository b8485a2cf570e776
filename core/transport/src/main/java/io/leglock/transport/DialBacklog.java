package io.leglock.transport;

import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;

/** Tells a burst of a process's own dials from peers that do not answer. It is thread-safe. */
final class DialBacklog {
  static final DialBacklog PROCESS = new DialBacklog();
  static final int MIN_OPEN_COUNT = 32;
  static final long MAX_PROGRESS_GAP_NS = TimeUnit.MILLISECONDS.toNanos(200);

  private final AtomicInteger openCount = new AtomicInteger();
  private volatile long lastProgressNs;

  void addDial() {
    openCount.incrementAndGet();
  }

  void removeDial() {
    openCount.decrementAndGet();
  }

  /** Follows the start of a dial, or a read for one, on a handshake thread. */
  void recordProgress(long nowNs) {
    lastProgressNs = nowNs;
  }

  /** Returns whether many dials are open, and the handshake threads are working through them. */
  boolean isBusy(long nowNs) {
    return openCount.get() >= MIN_OPEN_COUNT && nowNs - lastProgressNs < MAX_PROGRESS_GAP_NS;
  }
}
