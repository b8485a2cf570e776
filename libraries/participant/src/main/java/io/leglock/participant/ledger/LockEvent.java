package io.leglock.participant.ledger;

/** What happened to a group's legs at one venue. */
public enum LockEvent {
  RESERVED,
  REJECTED,
  IN_DOUBT,
  EXECUTED,
  RELEASED,
  EXPIRED,
  /** The lock was freed with an unknown outcome, because its trade date had been dropped. */
  DISCARDED
}
