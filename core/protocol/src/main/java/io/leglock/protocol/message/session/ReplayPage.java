package io.leglock.protocol.message.session;

import io.leglock.protocol.codec.Decoder;
import io.leglock.protocol.codec.Encoder;
import io.leglock.protocol.message.MessageType;
import io.leglock.protocol.message.ShardMessage;
import io.leglock.protocol.message.commit.Execution;
import java.util.List;

/**
 * Shard to venue: one page of a replay. The replay is complete once {@code nextPosition} reaches
 * the first page's {@code endPosition}.
 *
 * @param position echoes the request
 * @param nextSequence on the first page, a linearizable read: no earlier process of the venue has
 *     heard of a group at or above it
 * @param droppedEpochDays the trade dates whose executions the shard can no longer replay
 * @param isLedgerAbandoned whether the request's {@code ledgerMark} is of another history
 * @param abortedSequences the venue's aborted groups in this page, whose locks need not wait for
 *     the last one
 * @param feedOffset changes with each recovery, after which earlier positions are invalid
 */
public record ReplayPage(
    int shard,
    long incarnation,
    long position,
    long nextPosition,
    long endPosition,
    long nextSequence,
    long epoch,
    List<Execution> executions,
    List<Integer> droppedEpochDays,
    boolean isLedgerAbandoned,
    List<Long> abortedSequences,
    long feedOffset)
    implements ShardMessage {
  /** A recovery advances {@code nextSequence} at least this far past every group that it stores. */
  public static final long MIN_SEQUENCE_GAP = 1L << 40;

  /** For a scripted shard, which accepts every ledger. */
  public ReplayPage(
      int shard,
      long incarnation,
      long position,
      long nextPosition,
      long endPosition,
      long nextSequence,
      long epoch,
      List<Execution> executions,
      List<Integer> droppedEpochDays) {
    this(
        shard,
        incarnation,
        position,
        nextPosition,
        endPosition,
        nextSequence,
        epoch,
        executions,
        droppedEpochDays,
        false,
        List.of(),
        0);
  }

  @Override
  public MessageType getType() {
    return MessageType.REPLAY_PAGE;
  }

  @Override
  public void encode(Encoder out) {
    out.writeInt(shard)
        .writeLong(incarnation)
        .writeLong(position)
        .writeLong(nextPosition)
        .writeLong(endPosition)
        .writeLong(nextSequence)
        .writeLong(epoch)
        .writeList(executions)
        .writeIntList(droppedEpochDays)
        .writeBoolean(isLedgerAbandoned)
        .writeLongList(abortedSequences)
        .writeLong(feedOffset);
  }

  public static ReplayPage decode(Decoder in) {
    return new ReplayPage(
        in.readInt(),
        in.readLong(),
        in.readLong(),
        in.readLong(),
        in.readLong(),
        in.readLong(),
        in.readLong(),
        in.readList(Execution::decode),
        in.readIntList(),
        in.readBoolean(),
        in.readList(Decoder::readLong),
        in.readLong());
  }
}
