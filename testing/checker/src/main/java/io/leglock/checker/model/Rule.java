package io.leglock.checker.model;

/** One way to break a promise. */
public enum Rule {
  PARTIAL_EXECUTION(Promise.P1),
  DUPLICATE_EXECUTION(Promise.P1),
  EXECUTION_WITH_RELEASE(Promise.P1),
  EXECUTION_WITHOUT_LOCK(Promise.P1),
  LIMIT_EXCEEDED(Promise.P1),
  WRONG_QUANTITY(Promise.P1),
  WRONG_LEG(Promise.P1),
  UNSENT_GROUP(Promise.P1),
  COMMIT_NOT_EXECUTED(Promise.P2),
  ABORT_EXECUTED(Promise.P2),
  FILL_MISMATCH(Promise.P2),
  OUTCOME_CHANGED(Promise.P2),
  OUTCOME_LOST(Promise.P2),
  DUPLICATE_RESERVATION(Promise.P2),
  MISSED_CONFLICT(Promise.P2),
  FALSE_CONFLICT(Promise.P2),
  LATE_LOCK(Promise.P3),
  OPEN_LOCK(Promise.P3),
  STATUS_REGRESSED(Promise.P4),
  REFUSED_BUT_STARTED(Promise.P5),
  STARTED_WITHOUT_QUORUM(Promise.P5),
  READ_WITHOUT_QUORUM(Promise.P5),
  START_LOST(Promise.P4),
  STALE_PENDING(Promise.P3),
  RESUBMISSION_REFUSED(Promise.P2),
  NET_LIMIT_EXCEEDED(Promise.P1),
  STREAM_MISSED(Promise.P2),
  STREAM_DUPLICATE(Promise.P2),
  STREAM_WRONG_ACCOUNT(Promise.P2),
  STREAM_WRONG_LEGS(Promise.P2),
  LATE_DECISION(Promise.P3),
  CREDIT_EXCEEDED(Promise.P1);

  /** Atomicity, durability, termination, monotonic status and behavior without a quorum. */
  public enum Promise {
    P1,
    P2,
    P3,
    P4,
    P5
  }

  private final Promise promise;

  Rule(Promise promise) {
    this.promise = promise;
  }

  public Promise getPromise() {
    return promise;
  }
}
