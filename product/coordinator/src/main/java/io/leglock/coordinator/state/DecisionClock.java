package io.leglock.coordinator.state;

/** The times that the log gives to outcomes, which a leader's slow clock does not move back. */
final class DecisionClock {
  /** A larger lag is not compensated, so that a clock far ahead cannot freeze decision times. */
  private static final long MAX_CLOCK_LAG_MS = 60_000;

  /** The time of the entry that is being applied, or of the last one. */
  long entryTimeMs;

  long maxDecidedAtMs;

  /** The last {@link #maxDecidedAtMs} that an entry has shown to be far ahead. In no snapshot. */
  private long farAheadTimeMs = CommandBatch.NO_TIME;

  void startEntry(long timeMs) {
    entryTimeMs = timeMs;
    if (hasEntryTime() && maxDecidedAtMs - timeMs > MAX_CLOCK_LAG_MS) {
      farAheadTimeMs = maxDecidedAtMs;
    }
  }

  /** Returns false in an entry of release 0.1.0. */
  boolean hasEntryTime() {
    return entryTimeMs != CommandBatch.NO_TIME;
  }

  /** Returns how far {@code decidedAtMs} is below the latest decision time, itself included. */
  long addDecision(long decidedAtMs) {
    maxDecidedAtMs = Math.max(maxDecidedAtMs, decidedAtMs);
    return maxDecidedAtMs - decidedAtMs;
  }

  long computeEntryTimeMs(long unixTimeMs) {
    // After a clock that was far ahead, the previous entry replaces the latest decision time.
    boolean isFarAhead =
        maxDecidedAtMs == farAheadTimeMs || maxDecidedAtMs - unixTimeMs > MAX_CLOCK_LAG_MS;
    long latestMs = isFarAhead ? entryTimeMs : maxDecidedAtMs;
    return latestMs - unixTimeMs <= MAX_CLOCK_LAG_MS ? Math.max(unixTimeMs, latestMs) : unixTimeMs;
  }
}
