package io.leglock.participant.lock;

import io.leglock.participant.Liquidity;
import io.leglock.participant.ledger.LockEvent;
import io.leglock.protocol.message.commit.Inquiry;
import io.leglock.protocol.message.commit.Vote;
import io.leglock.protocol.paxos.Acceptor;
import io.leglock.protocol.paxos.Witnesses;
import org.jspecify.annotations.Nullable;

/**
 * The liquidity that a venue holds for one group after a yes vote. {@link LockTable} makes every
 * transition, and no timer makes a final one.
 *
 * <pre>
 * RESERVED -> EXECUTED | RELEASED
 * RESERVED -> IN_DOUBT              the TTL ended, or the venue restarted
 * IN_DOUBT -> EXECUTED | EXPIRED
 * </pre>
 */
public final class Lock {
  public final VenueShardState shard;
  public final long sequence;

  /** In ledger form: one array is far cheaper for the collector to copy than a dozen objects. */
  final byte[] encodedTerms;

  public final Liquidity.Hold hold;

  /** The venues of the group, including this one. */
  final int[] venues;

  /** The end of the TTL. For a lock restored from the ledger, the start of this process. */
  final long expiryNs;

  // What each yes vote reports. A restored lock casts none.
  public long leaderStartNs = Vote.NO_LOCK_START;
  public int grantedTtlMs;

  /** Only the process that voted knows it, and only that one declares an intent. */
  int witness = Witnesses.DEFAULT;

  LockEvent state = LockEvent.RESERVED;
  Acceptor acceptor = Acceptor.INITIAL;

  /** Whether the shard has deleted the group's outcome, so that an old disk cannot learn it. */
  boolean isTradeDateDropped;

  /** Set by {@link WitnessLink}. It need not be durable, because a restart fences CONFIRM too. */
  boolean hasAbortIntent;

  /** Whether {@link BallotBudget} counts this lock. */
  boolean isBudgeted;

  /** Non-null while the lock is IN_DOUBT. */
  @Nullable Proposer proposer;

  Lock(
      VenueShardState shard,
      long sequence,
      byte[] encodedTerms,
      int[] venues,
      Liquidity.Hold hold,
      long expiryNs) {
    this.venues = venues;
    this.shard = shard;
    this.sequence = sequence;
    this.encodedTerms = encodedTerms;
    this.hold = hold;
    this.expiryNs = expiryNs;
  }

  boolean precedesRestart() {
    return shard.replay.precedesRestart(sequence);
  }

  Inquiry createInquiry() {
    return new Inquiry(shard.index, sequence);
  }
}
