package io.leglock.transport;

import java.util.concurrent.TimeUnit;

/**
 * Limits a host's socket writes per second, so that messages share packets. Writes happen in
 * rounds, and a round of n writes delays the next round by n write intervals.
 *
 * <p>It is off by default because it delays messages by up to {@link #MAX_DELAY_NS}. Set the system
 * property {@code leglock.maxWritesPerSecond} where packets cost more CPU than groups do, as on an
 * overlay network with many shards and venues. journal/scaling.md has the gain.
 */
final class WritePacer {
  /** A vote may wait this long, out of a lease of about 50 ms. */
  static final long MAX_DELAY_NS = TimeUnit.MILLISECONDS.toNanos(10);

  private final long writeIntervalNs;
  private long nextRoundNs;
  private boolean isRoundOpen;

  WritePacer(int maxWritesPerSecond) {
    writeIntervalNs = TimeUnit.SECONDS.toNanos(1) / maxWritesPerSecond;
  }

  long getNextRoundNs() {
    return nextRoundNs;
  }

  /** A round is open during one poll, in which the actor can add the messages that it has held. */
  void openRoundIfDue(long nowNs) {
    isRoundOpen = nowNs >= nextRoundNs;
    nextRoundNs = Math.max(nextRoundNs, nowNs);
  }

  boolean isRoundOpen() {
    return isRoundOpen;
  }

  void closeRound(int writeCount) {
    isRoundOpen = false;
    nextRoundNs += Math.min(writeCount * writeIntervalNs, MAX_DELAY_NS);
  }
}
