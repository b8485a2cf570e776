package io.leglock.consensus;

/** What a restarted replica does when an operator tells it not to wait for dead nodes. */
public enum ResumeResult {
  RESUMED,
  NOT_WAITING,
  /** It also lacks the reply of a node that the operator has not named. */
  WAITS_FOR_OTHER_NODES,
  /** The nodes that have replied are no majority of the voters, or none has a log. */
  NO_MAJORITY,
  /** Its own log is empty or damaged, so it is certainly not current. */
  LOG_LOST,
  /** Only the skipped nodes hold the record of its last stop, and they may still be running. */
  STOP_RECORD_HELD
}
