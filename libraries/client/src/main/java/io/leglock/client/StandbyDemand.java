package io.leglock.client;

import java.util.concurrent.TimeUnit;

/**
 * Decides from a client's request rate whether it keeps a standby connection. The few busy clients
 * have most of the traffic, so after a gateway's crash that traffic waits for no handshake.
 */
final class StandbyDemand {
  static final int MIN_REQUESTS_PER_SECOND = 20;

  /** A standby stays until the rate is this many times lower. */
  private static final int HYSTERESIS_FACTOR = 4;

  private long requestCount;
  private long windowStartNs;
  private boolean isNeeded;

  void countRequest() {
    requestCount++;
  }

  /** Returns the decision for the time since the last call. The first call only starts that. */
  boolean finishWindow(long nowNs) {
    long weightedCount = isNeeded ? HYSTERESIS_FACTOR * requestCount : requestCount;
    isNeeded =
        windowStartNs != 0
            && TimeUnit.SECONDS.toNanos(weightedCount / MIN_REQUESTS_PER_SECOND)
                >= nowNs - windowStartNs;
    requestCount = 0;
    windowStartNs = nowNs;
    return isNeeded;
  }
}
