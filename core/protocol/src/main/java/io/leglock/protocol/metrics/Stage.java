package io.leglock.protocol.metrics;

import java.util.Locale;

/**
 * The consecutive parts of a committed group's latency, which add up to what its client measured.
 * The vote stages are those of the last vote, and the confirm stages those of the first execution.
 */
public enum Stage {
  /** From the client to the process that answers it and back, with any retries. */
  CLIENT,
  /** The time in the gateway, and from there to the leader and back, with any retries. */
  GATEWAY,
  QUEUE,
  BEGIN_LOG,
  VOTE_NETWORK,
  VOTE_INJECTED,
  VOTE_ENGINE,
  VOTE_FSYNC,
  DECISION_LOG,
  CONFIRM_NETWORK,
  CONFIRM_INJECTED,
  CONFIRM_ENGINE,
  CONFIRM_FSYNC,
  OUTCOME_LOG,
  /** The reply's wait for the sync of the leader's archive. */
  ARCHIVE_SYNC;

  private static final int SAMPLE_MASK = 127;

  /** Returns whether every process times the group with {@code sequence}. */
  public static boolean isSampled(long sequence) {
    return (sequence & SAMPLE_MASK) == SAMPLE_MASK;
  }

  public String getLabel() {
    return name().toLowerCase(Locale.ROOT);
  }
}
