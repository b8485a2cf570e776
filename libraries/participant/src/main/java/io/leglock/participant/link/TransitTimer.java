package io.leglock.participant.link;

import java.util.concurrent.TimeUnit;

/**
 * Measures how much longer a RESERVE took to arrive than the fastest recent one of the same leader.
 * That is a lower bound on its age which needs no common clock, and includes the time that it spent
 * in a socket while this venue was paused. A step of either clock distorts it for two windows.
 */
public final class TransitTimer {
  /** On the leader's clock, so that a pause of this venue does not expire the minimum. */
  private static final long WINDOW_MS = 100;

  private long windowEndMs;
  private long minOffsetNs = Long.MAX_VALUE;
  private long previousMinOffsetNs = Long.MAX_VALUE;

  /** Records a RESERVE and returns its extra delay. {@code sentMs} is on the leader's clock. */
  public long measureExtraDelayNs(long sentMs, long arrivalNs) {
    if (sentMs >= windowEndMs) {
      boolean isAfterIdleWindow = sentMs >= windowEndMs + WINDOW_MS;
      previousMinOffsetNs = isAfterIdleWindow ? Long.MAX_VALUE : minOffsetNs;
      minOffsetNs = Long.MAX_VALUE;
      windowEndMs = sentMs + WINDOW_MS;
    }
    long offsetNs = arrivalNs - TimeUnit.MILLISECONDS.toNanos(sentMs);
    minOffsetNs = Math.min(minOffsetNs, offsetNs);
    return offsetNs - Math.min(minOffsetNs, previousMinOffsetNs);
  }
}
