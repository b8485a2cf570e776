package io.leglock.transport;

import java.util.concurrent.TimeUnit;

/**
 * Limits a coordinator's writes to venues per second, so that messages share packets. They happen
 * in rounds, so that a group's RESERVEs leave together when its lease starts. A round of n writes
 * delays the next by n write intervals. Other links use a {@link WriteQueue}.
 *
 * <p>It is off by default because it delays messages. Set the system property {@code
 * leglock.maxWritesPerSecond} where packets cost more CPU than groups do, as on an overlay network
 * with many shards and venues. journal/scaling.md has the gain.
 */
final class WritePacer {
  /** A vote may wait this long, out of a lease of about 50 ms. */
  static final long MAX_DELAY_NS = TimeUnit.MILLISECONDS.toNanos(10);

  /** A client link may wait longer, since no lease runs meanwhile. */
  static final long MAX_CLIENT_DELAY_NS = TimeUnit.MILLISECONDS.toNanos(25);

  private static final String LIMIT_PROPERTY = "leglock.maxWritesPerSecond";

  private final long writeIntervalNs;
  private long nextRoundNs;
  private boolean isRoundOpen;

  WritePacer(int maxWritesPerSecond) {
    writeIntervalNs = TimeUnit.SECONDS.toNanos(1) / maxWritesPerSecond;
  }

  /** Returns the limit that the process's system property sets, or 0 for none. */
  static int readLimitProperty() {
    String value = System.getProperty(LIMIT_PROPERTY, "0");
    if (!value.matches("[0-9]{1,6}")) {
      throw new IllegalArgumentException(
          LIMIT_PROPERTY + " is \"" + value + "\": expected a whole number from 0 to 999999");
    }
    return Integer.parseInt(value);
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
