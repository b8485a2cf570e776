package io.leglock.participant.ledger;

/**
 * The kinds of ledger entry. The ordinal is stored in {@link #TAG_BITS} bits, so constants may only
 * be added at the end.
 */
public enum EntryType {
  /**
   * Format version, venue, dropped trade dates and {@link LedgerLineage}. The rest of its record
   * restates all live state. With a shard plus one in its tag, the entry is instead that shard's
   * {@link KnownTerms}, for which no code is left.
   */
  CHECKPOINT,
  /**
   * The host and venue times of the entries that follow. Instead of a shard, its tag has the TTL
   * that the venue grants to the locks that follow, or 0 for the cluster's.
   */
  CLOCK,
  /** A yes vote, with its {@link LockTerms}. */
  RESERVED,
  /** A no vote, with its {@link LockTerms}. */
  REJECTED,
  IN_DOUBT,
  EXECUTED,
  RELEASED,
  EXPIRED,
  /** An execution whose lock the ledger had lost, with its {@link LockTerms}. */
  RESTORED_EXECUTION,
  /** ABORT for a group that was never reserved. For an open lock, its DISCARDED event. */
  TOMBSTONE,
  /** The Paxos state of an open lock. */
  ACCEPTOR,
  /**
   * The sequence number below which the shard's groups are forgotten, the exceptions, the history
   * ID and the {@link LedgerGap}s.
   */
  WATERMARK,
  /** In a checkpoint: a lock that an earlier entry reserved, with its {@link LockTerms}. */
  OPEN_LOCK,
  /** In a checkpoint: the open lock already has its IN_DOUBT entry. */
  OPEN_LOCK_IN_DOUBT,
  /** In a checkpoint: the verdicts of 32 consecutive groups, two bits each. */
  VERDICT_WORD,
  /** The abort intent of a venue whose witness this one is. Format version 1 has none. */
  ABORT_INTENT;

  static final int TAG_BITS = 4;
}
