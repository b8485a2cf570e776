package io.leglock.harness.load;

import io.leglock.transport.ActorHost;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.concurrent.locks.LockSupport;

/**
 * The start of the measured period, from which every offset counts.
 *
 * @param originNs on the monotonic clock of {@link ActorHost}
 * @param originMicros the same instant in Unix time
 */
public record RunClock(long originNs, long originMicros) {
  private static final int CALIBRATION_COUNT = 100;

  /** Pairs the two clocks by the tightest of many readings, since any one may be preempted. */
  public static RunClock ofOrigin(Instant origin) {
    long minErrorNs = Long.MAX_VALUE;
    long originNs = 0;
    for (int attempt = 0; attempt < CALIBRATION_COUNT; attempt++) {
      long beforeNs = ActorHost.getNowNs();
      Instant now = Instant.now();
      long errorNs = ActorHost.getNowNs() - beforeNs;
      if (errorNs < minErrorNs) {
        minErrorNs = errorNs;
        originNs = beforeNs + ChronoUnit.NANOS.between(now, origin);
      }
    }
    return new RunClock(originNs, ChronoUnit.MICROS.between(Instant.EPOCH, origin));
  }

  public static long toNanos(double seconds) {
    return Math.round(seconds * 1e9);
  }

  public long getOffsetNs() {
    return ActorHost.getNowNs() - originNs;
  }

  public long getHostMicros() {
    return toHostMicros(ActorHost.getNowNs());
  }

  long toHostMicros(long timeNs) {
    return originMicros + Math.floorDiv(timeNs - originNs, 1_000);
  }

  public void sleepUntil(long offsetNs) throws InterruptedException {
    while (!Thread.interrupted()) {
      long remainingNs = offsetNs - getOffsetNs();
      if (remainingNs <= 0) {
        return;
      }
      LockSupport.parkNanos(remainingNs);
    }
    throw new InterruptedException();
  }
}
