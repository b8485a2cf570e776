package io.leglock.runtime.tcp;

import io.netty.util.concurrent.EventExecutor;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Estimates how long the input that is now being read has waited in its socket, from the lateness
 * of a timer on each event loop. Without it, a paused, starting or overloaded gateway would give an
 * old request its whole start timeout.
 */
final class InputDelay {
  /** A stall can begin this long before a timer is due. */
  private static final long INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(25);

  /** Short, so that a stall stops counting once the loop has read its backlog. */
  private static final long INTERVAL_AFTER_STALL_NS = TimeUnit.MILLISECONDS.toNanos(5);

  private static final long MIN_STALL_NS = TimeUnit.MILLISECONDS.toNanos(25);

  /** Covers a new connection's iterations after the stalled one: accept, register and read. */
  private static final int SAMPLE_COUNT = 4;

  /** One value, so that no reader counts a stall both as overdue and as recent. */
  private record TimerState(long dueNs, long recentLatenessNs) {}

  private final List<LoopTimer> timers = new ArrayList<>();

  InputDelay(Iterable<EventExecutor> eventLoops) {
    eventLoops.forEach(eventLoop -> timers.add(new LoopTimer(eventLoop)));
    timers.forEach(timer -> timer.scheduleAfter(INTERVAL_AFTER_STALL_NS, 0));
  }

  /**
   * Returns the {@link System#nanoTime} at which the input arrived. Every loop counts, since one
   * accepts for all.
   */
  long estimateArrivalNs() {
    long nowNs = System.nanoTime();
    long delayNs = 0;
    for (LoopTimer timer : timers) {
      TimerState state = timer.state;
      delayNs = Math.max(delayNs, Math.max(0, nowNs - state.dueNs()) + state.recentLatenessNs());
    }
    return delayNs < MIN_STALL_NS ? nowNs : nowNs - delayNs - INTERVAL_NS;
  }

  private final class LoopTimer implements Runnable {
    volatile TimerState state = new TimerState(System.nanoTime(), 0);
    private final EventExecutor eventLoop;
    private final long[] latenessSamplesNs = new long[SAMPLE_COUNT];
    private int sampleIndex;

    LoopTimer(EventExecutor eventLoop) {
      this.eventLoop = eventLoop;
    }

    @Override
    public void run() {
      sampleIndex = (sampleIndex + 1) % SAMPLE_COUNT;
      long latenessNs = Math.max(0, System.nanoTime() - state.dueNs());
      long sumNs = state.recentLatenessNs() - latenessSamplesNs[sampleIndex] + latenessNs;
      latenessSamplesNs[sampleIndex] = latenessNs;
      if (sumNs < MIN_STALL_NS) {
        scheduleAfter(INTERVAL_NS, sumNs);
      } else {
        scheduleAfterAllLoops(sumNs);
      }
    }

    /** Keeps a stall until the other loops have read the connections that this one accepted. */
    private void scheduleAfterAllLoops(long recentLatenessNs) {
      state = new TimerState(System.nanoTime() + INTERVAL_AFTER_STALL_NS, recentLatenessNs);
      AtomicInteger remainingCount = new AtomicInteger(timers.size());
      Runnable countDown =
          () -> {
            if (remainingCount.decrementAndGet() == 0) {
              eventLoop.execute(this);
            }
          };
      timers.forEach(timer -> timer.scheduleTask(countDown, INTERVAL_AFTER_STALL_NS));
    }

    void scheduleAfter(long delayNs, long recentLatenessNs) {
      state = new TimerState(System.nanoTime() + delayNs, recentLatenessNs);
      scheduleTask(this, delayNs);
    }

    private void scheduleTask(Runnable task, long delayNs) {
      if (!eventLoop.isShuttingDown()) {
        var unused = eventLoop.schedule(task, delayNs, TimeUnit.NANOSECONDS);
      }
    }
  }
}
