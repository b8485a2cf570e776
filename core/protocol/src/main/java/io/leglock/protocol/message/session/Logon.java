package io.leglock.protocol.message.session;

import io.leglock.protocol.codec.Decoder;
import io.leglock.protocol.codec.Encoder;
import io.leglock.protocol.message.MessageType;
import io.leglock.protocol.message.ShardMessage;
import java.util.List;

/**
 * Shard leader to venue, repeated as a heartbeat. A higher {@code term} takes over the shard's
 * sessions.
 *
 * @param epoch grows with each term and each restart of the venue
 * @param watermark the venue's groups below this sequence number can be forgotten
 * @param undecidedSequences groups of an earlier leader that this one is waiting to abort
 * @param replicaNodes the nodes that relay to the leader
 * @param sentNs the leader's clock, echoed in the reply
 * @param leadershipId random, because {@code term} can repeat after a rollback of every replica
 * @param historyId the {@link HistoryMark#historyId} of {@code watermark}
 * @param firstSequence the first sequence number that this leader could assign
 */
public record Logon(
    int shard,
    int term,
    long epoch,
    long watermark,
    WatermarkExceptions exceptions,
    List<Long> undecidedSequences,
    List<Integer> replicaNodes,
    long sentNs,
    long leadershipId,
    long historyId,
    long firstSequence)
    implements ShardMessage {
  /** For a scripted shard, which is never rolled back. */
  public Logon(
      int shard,
      int term,
      long epoch,
      long watermark,
      List<Long> unsettledSequences,
      List<Long> undecidedSequences,
      List<Integer> replicaNodes,
      long sentNs) {
    this(
        shard,
        term,
        epoch,
        watermark,
        WatermarkExceptions.ofUnsettled(unsettledSequences),
        undecidedSequences,
        replicaNodes,
        sentNs,
        0,
        HistoryMark.NO_HISTORY_ID,
        0);
  }

  public TermStart getTermStart() {
    return new TermStart(term, firstSequence);
  }

  @Override
  public MessageType getType() {
    return MessageType.LOGON;
  }

  @Override
  public void encode(Encoder out) {
    out.writeInt(shard)
        .writeInt(term)
        .writeLong(epoch)
        .writeLong(watermark)
        .write(exceptions)
        .writeLongList(undecidedSequences)
        .writeIntList(replicaNodes)
        .writeLong(sentNs)
        .writeLong(leadershipId)
        .writeLong(historyId)
        .writeLong(firstSequence);
  }

  public static Logon decode(Decoder in) {
    return new Logon(
        in.readInt(),
        in.readInt(),
        in.readLong(),
        in.readLong(),
        WatermarkExceptions.decode(in),
        in.readList(Decoder::readLong),
        in.readIntList(),
        in.readLong(),
        in.readLong(),
        in.readLong(),
        in.readLong());
  }
}
