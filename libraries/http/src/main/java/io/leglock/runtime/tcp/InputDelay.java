package io.leglock.runtime.tcp;

import io.netty.util.concurrent.EventExecutor;
import java.util.Arrays;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.TimeUnit;

/**
 * Estimates how long the input of one event loop has waited in its sockets, from the lateness of a
 * timer. Without it, a paused, starting or overloaded gateway would give an old request its whole
 * start timeout. After a stall, each socket dates the input that it has, so that later input is
 * new. Only the event loop may call it. See journal/bugs/start-timeout-comes-early.md.
 */
final class InputDelay {
  /** A stall can begin this long before the timer is due. */
  private static final long INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(25);

  private static final long MIN_STALL_NS = TimeUnit.MILLISECONDS.toNanos(25);

  /** A busy loop can need several iterations to read every socket, so their lateness adds up. */
  private static final int SAMPLE_COUNT = 4;

  /** The gap after dating the sockets, in multiples of its duration. */
  private static final int DATING_GAP_FACTOR = 10;

  /** Limits that gap, since a pause can lengthen the duration. */
  private static final long MAX_DATING_GAP_PER_SOCKET_NS = TimeUnit.MICROSECONDS.toNanos(200);

  /** A connection or a listener. */
  interface InputSocket {
    /** Records that the input which waits now may have arrived as early as {@code arrivalNs}. */
    void timestampPendingInput(long arrivalNs);
  }

  private final Set<InputSocket> sockets = new HashSet<>();
  private final long[] latenessSamplesNs = new long[SAMPLE_COUNT];
  private final EventExecutor eventLoop;
  private final boolean isEnabled;
  private boolean isTimerRunning;
  private int sampleIndex;
  private long recentLatenessNs;
  private long dueNs = System.nanoTime();
  private long nextDatingNs = dueNs;

  /** Unless {@code isEnabled}, all input counts as new, and no timer wakes the loop. */
  InputDelay(EventExecutor eventLoop, boolean isEnabled) {
    this.eventLoop = eventLoop;
    this.isEnabled = isEnabled;
  }

  /** The timer runs only while there is a socket, which must date the input that it already has. */
  void addSocket(InputSocket socket) {
    sockets.add(socket);
    if (isEnabled && !isTimerRunning) {
      isTimerRunning = true;
      clearLateness(System.nanoTime());
      runTimer();
    }
  }

  void removeSocket(InputSocket socket) {
    sockets.remove(socket);
  }

  /** Returns the {@link System#nanoTime} at which input that its socket has not dated arrived. */
  long estimateArrivalNs() {
    return estimateArrivalNs(System.nanoTime());
  }

  /** The caller must first have dated any input that it has read. */
  void dateSocketsIfStalled() {
    long nowNs = System.nanoTime();
    if (estimateArrivalNs(nowNs) != nowNs && nowNs - nextDatingNs >= 0) {
      sockets.forEach(socket -> socket.timestampPendingInput(estimateArrivalNs()));
      clearLateness(nowNs);
      long endNs = System.nanoTime();
      nextDatingNs =
          endNs
              + Math.min(
                  DATING_GAP_FACTOR * (endNs - nowNs),
                  sockets.size() * MAX_DATING_GAP_PER_SOCKET_NS);
    }
  }

  private void clearLateness(long nowNs) {
    Arrays.fill(latenessSamplesNs, 0);
    recentLatenessNs = 0;
    dueNs = nowNs + INTERVAL_NS;
  }

  private long estimateArrivalNs(long nowNs) {
    long delayNs = Math.max(0, nowNs - dueNs) + recentLatenessNs;
    return !isTimerRunning || delayNs < MIN_STALL_NS ? nowNs : nowNs - delayNs - INTERVAL_NS;
  }

  private void runTimer() {
    if (eventLoop.isShuttingDown() || sockets.isEmpty()) {
      isTimerRunning = false;
      return;
    }
    var unused = eventLoop.schedule(this::runTimer, INTERVAL_NS, TimeUnit.NANOSECONDS);
    long nowNs = System.nanoTime();
    long latenessNs = Math.max(0, nowNs - dueNs);
    sampleIndex = (sampleIndex + 1) % SAMPLE_COUNT;
    recentLatenessNs += latenessNs - latenessSamplesNs[sampleIndex];
    latenessSamplesNs[sampleIndex] = latenessNs;
    dueNs = nowNs + INTERVAL_NS;
    dateSocketsIfStalled();
  }
}
