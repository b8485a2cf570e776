package io.leglock.runtime.monitor;

import io.leglock.protocol.metrics.Metrics;
import io.leglock.protocol.metrics.ProbeDelay;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executor;
import java.util.function.LongConsumer;
import java.util.function.LongSupplier;

/** Samples how long a process's threads take to run a task, and its logs to sync. */
public final class DelaySampler {
  /** A prime, so that the samples do not follow a fault with a round period. */
  public static final long INTERVAL_NS = 193_000_000;

  private final Metrics metrics;
  private final LongSupplier clock;

  /** Each takes the time at which its sample was due. */
  private final List<LongConsumer> probes = new CopyOnWriteArrayList<>();

  private long dueNs;

  public DelaySampler(Metrics metrics, LongSupplier clock) {
    this.metrics = metrics;
    this.clock = clock;
    dueNs = clock.getAsLong();
  }

  public void addThread(String name, Executor thread) {
    probes.add(new ThreadProbe(new ProbeDelay(metrics, ProbeDelay.Kind.THREAD, name), thread));
  }

  /** {@code syncDelayNs} returns a negative number while the log is idle. */
  public void addLog(String name, LongSupplier syncDelayNs) {
    ProbeDelay delay = new ProbeDelay(metrics, ProbeDelay.Kind.DISK, name);
    probes.add(
        unused -> {
          long delayNs = syncDelayNs.getAsLong();
          if (delayNs >= 0) {
            delay.recordDelay(delayNs);
          }
        });
  }

  /**
   * Call it every {@link #INTERVAL_NS}. A late call, as after a pause, is a delay of each thread.
   */
  public void takeSamples() {
    long startNs = dueNs;
    dueNs = clock.getAsLong() + INTERVAL_NS;
    probes.forEach(probe -> probe.accept(startNs));
  }

  private final class ThreadProbe implements LongConsumer {
    private final ProbeDelay delay;
    private final Executor thread;
    private volatile boolean isQueued;
    private volatile boolean hasStarted;
    private long queuedNs;

    ThreadProbe(ProbeDelay delay, Executor thread) {
      this.delay = delay;
      this.thread = thread;
    }

    @Override
    public void accept(long startNs) {
      if (isQueued) {
        // A stall must show while it lasts.
        recordDelay(queuedNs);
        return;
      }
      isQueued = true;
      queuedNs = startNs;
      thread.execute(
          () -> {
            recordDelay(startNs);
            hasStarted = true;
            isQueued = false;
          });
    }

    /** The wait for the thread's start delays no group. */
    private void recordDelay(long startNs) {
      if (hasStarted) {
        delay.recordDelay(clock.getAsLong() - startNs);
      }
    }
  }
}
