package io.leglock.protocol.message.commit;

import io.leglock.protocol.codec.Decoder;
import io.leglock.protocol.codec.Encoder;
import io.leglock.protocol.group.Verdict;
import io.leglock.protocol.message.MessageType;
import io.leglock.protocol.paxos.Ballot;

/**
 * Venue to shard and peers: Paxos phase 2.
 *
 * @param hasOwnerAccepted set only in a group on two venues: the ballot's owner has accepted it
 *     durably and has not restarted since the group began, so the other venue completes a quorum
 */
public record Accept(
    int shard, long sequence, Ballot ballot, Verdict value, boolean hasOwnerAccepted)
    implements GroupMessage {

  public Accept(int shard, long sequence, Ballot ballot, Verdict value) {
    this(shard, sequence, ballot, value, false);
  }

  @Override
  public MessageType getType() {
    return MessageType.ACCEPT;
  }

  @Override
  public void encode(Encoder out) {
    out.writeInt(shard)
        .writeLong(sequence)
        .write(ballot)
        .write(value)
        .writeBoolean(hasOwnerAccepted);
  }

  public static Accept decode(Decoder in) {
    return new Accept(
        in.readInt(), in.readLong(), Ballot.decode(in), Verdict.decode(in), in.readBoolean());
  }
}
