package io.leglock.coordinator.throttle;

/**
 * Tells from the send times of answered RESERVEs and heartbeats whether a venue answers within the
 * lease, and whether its messages overtake each other.
 */
public final class AnswerTimes {
  /** Fewer messages than this can all be late by chance. */
  private static final int MIN_LATE_MESSAGE_COUNT = 4;

  /** The fastest of this many RESERVEs is answered within about the median round trip. */
  private static final int MIN_STALL_MESSAGE_COUNT = 16;

  private static final int LEASE_TO_REORDERING_RATIO = 5;

  private long leaseNs;

  /** A message counts as overtaken only by one that was sent at least this much later. */
  private final long reorderingNs;

  private int sentSinceTimelyAnswerCount;
  private long lateFromNs = Long.MAX_VALUE;
  private int reserveCountSinceAnswer;
  private long unansweredSinceNs = Long.MAX_VALUE;
  private long lastReserveSentNs;
  private long latestAnsweredSentNs = Long.MIN_VALUE;
  private boolean hasReordered;

  public AnswerTimes(long leaseNs) {
    this.leaseNs = leaseNs;
    this.reorderingNs = leaseNs / LEASE_TO_REORDERING_RATIO;
  }

  public void setLeaseNs(long newLeaseNs) {
    leaseNs = newLeaseNs;
  }

  public void onReserveSent(long nowNs) {
    lastReserveSentNs = nowNs;
    if (++reserveCountSinceAnswer == MIN_STALL_MESSAGE_COUNT) {
      unansweredSinceNs = nowNs;
    }
    onSent(nowNs);
  }

  public void onSent(long nowNs) {
    if (++sentSinceTimelyAnswerCount == MIN_LATE_MESSAGE_COUNT) {
      lateFromNs = nowNs + leaseNs;
    }
  }

  public void onAnswered(long sentNs, long nowNs) {
    reserveCountSinceAnswer = 0;
    unansweredSinceNs = Long.MAX_VALUE;
    if (nowNs - sentNs < leaseNs) {
      sentSinceTimelyAnswerCount = 0;
      lateFromNs = Long.MAX_VALUE;
      hasReordered |= sentNs + reorderingNs <= latestAnsweredSentNs;
      latestAnsweredSentNs = Math.max(latestAnsweredSentNs, sentNs);
    }
  }

  /** Returns whether many RESERVEs were sent before {@code timeNs}, and nothing answered since. */
  public boolean isStalledSince(long timeNs) {
    return unansweredSinceNs < timeNs;
  }

  /** Returns whether every answer has missed the lease from before {@code timeNs} until now. */
  public boolean isLateSince(long timeNs) {
    return lateFromNs < timeNs;
  }

  /**
   * Returns whether a second copy could overtake the unanswered RESERVE of {@code sentNs}, because
   * a later message has. With no later RESERVE to show that, any earlier reordering suffices.
   */
  public boolean canOvertake(long sentNs) {
    return sentNs + reorderingNs <= latestAnsweredSentNs
        || (hasReordered && sentNs + reorderingNs > lastReserveSentNs);
  }
}
