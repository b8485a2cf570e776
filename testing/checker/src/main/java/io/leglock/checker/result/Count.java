package io.leglock.checker.result;

/** A total over the whole run. */
public enum Count {
  GROUPS,
  SUBMISSIONS,
  STATUS_READS,
  STREAM_EVENTS,
  /** Requests sent while the faults certainly left their shard without a quorum. */
  REQUESTS_WITHOUT_QUORUM,
  /** One for each leg and event. */
  LEDGER_LINES,
  /** Groups that executed although no client learned their outcome. */
  UNREPORTED_COMMITS,
  LOCKS,
  OPEN_LOCKS,
  EXCUSED_LOCKS,
  EXECUTIONS_AFTER_TTL,
  /** The committed groups whose decision time was compared with their locks. */
  DECISION_TIMES
}
