package io.leglock.simulation.runtime;

import java.util.Random;

/** A process's monotonic clock: its own origin, a drift that can change, and forward steps. */
public final class NodeClock {
  private final Scheduler scheduler;
  private long anchorTrueNs;
  private long anchorLocalNs;
  private double rate = 1;

  NodeClock(Scheduler scheduler) {
    this.scheduler = scheduler;
  }

  public long getNowNs() {
    return anchorLocalNs + (long) ((scheduler.getNowNs() - anchorTrueNs) * rate);
  }

  public void setDriftPpm(long driftPpm) {
    setNowNs(getNowNs());
    rate = 1 + driftPpm / 1e6;
  }

  /** Sets a drift that a working clock can have. */
  public void drawNormalDrift(Random random) {
    setDriftPpm(random.nextInt(-500, 501));
  }

  public void stepForward(long deltaNs) {
    setNowNs(getNowNs() + deltaNs);
  }

  void setNowNs(long localNs) {
    anchorLocalNs = localNs;
    anchorTrueNs = scheduler.getNowNs();
  }

  /** Returns the true time that passes until this clock reaches {@code deadlineNs}. */
  long toDelayNs(long deadlineNs) {
    return (long) ((deadlineNs - getNowNs()) / rate) + 1;
  }
}
