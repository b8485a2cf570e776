package io.leglock.protocol.message.commit;

import io.leglock.protocol.codec.Decoder;
import io.leglock.protocol.codec.Encoder;
import io.leglock.protocol.group.AbortReason;
import io.leglock.protocol.group.Fill;
import io.leglock.protocol.group.FillLayout;
import io.leglock.protocol.message.MessageType;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Venue to shard: yes with the locked {@code fills} if {@code refusal} is null, and otherwise no. A
 * no vote permits an ABORT decision, but is not an outcome.
 *
 * @param inputDelayMs the standing delay of the venue's thread, which paces admission
 * @param lockStartNs a lower bound of the lock's start on the leader's clock, or {@link
 *     #NO_LOCK_START}
 * @param grantedTtlMs the lock's TTL, or {@link LeaseTerms#CLUSTER_TTL} for that of the RESERVE
 * @param availableLots in a no vote, what the refused leg could have locked within its limit, or
 *     {@link #UNKNOWN_LOTS}
 */
public record Vote(
    int shard,
    long sequence,
    @Nullable AbortReason refusal,
    List<Fill> fills,
    int inputDelayMs,
    long lockStartNs,
    int grantedTtlMs,
    long availableLots)
    implements GroupMessage {

  /** Leaves the leader with the time at which it sent the group's first RESERVE. */
  public static final long NO_LOCK_START = Long.MIN_VALUE;

  public static final long UNKNOWN_LOTS = -1;

  public Vote(
      int shard,
      long sequence,
      @Nullable AbortReason refusal,
      List<Fill> fills,
      int inputDelayMs,
      long lockStartNs,
      int grantedTtlMs) {
    this(shard, sequence, refusal, fills, inputDelayMs, lockStartNs, grantedTtlMs, UNKNOWN_LOTS);
  }

  public Vote(
      int shard, long sequence, @Nullable AbortReason refusal, List<Fill> fills, int inputDelayMs) {
    this(shard, sequence, refusal, fills, inputDelayMs, NO_LOCK_START, LeaseTerms.CLUSTER_TTL);
  }

  public Vote(int shard, long sequence, @Nullable AbortReason refusal, List<Fill> fills) {
    this(shard, sequence, refusal, fills, /* inputDelayMs= */ 0);
  }

  @Override
  public MessageType getType() {
    return MessageType.VOTE;
  }

  @Override
  public void encode(Encoder out) {
    Encoder fillBytes = new Encoder();
    FillLayout.writeFills(fillBytes, fills);
    new VoteView()
        .set(shard, sequence, refusal, inputDelayMs)
        .setLock(lockStartNs, grantedTtlMs)
        .setAvailableLots(availableLots)
        .setFills(fillBytes.getBuffer(), 0, fills.size())
        .encode(out);
  }

  public static Vote decode(Decoder in) {
    return new VoteView().wrap(in).toRecord();
  }
}
