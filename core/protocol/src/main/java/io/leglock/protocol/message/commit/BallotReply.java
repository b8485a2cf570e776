package io.leglock.protocol.message.commit;

import io.leglock.protocol.codec.Decoder;
import io.leglock.protocol.codec.Encoder;
import io.leglock.protocol.message.MessageType;
import io.leglock.protocol.paxos.Acceptor;

/**
 * An acceptor's durable state, which shows whether it promised, accepted or refused a ballot.
 *
 * @param restarted whether the sender is a venue that restarted after the group began, and so
 *     counts only in the full set of acceptors
 */
public record BallotReply(int shard, long sequence, Acceptor acceptor, boolean restarted)
    implements GroupMessage {

  @Override
  public MessageType getType() {
    return MessageType.BALLOT_REPLY;
  }

  @Override
  public void encode(Encoder out) {
    out.writeInt(shard).writeLong(sequence).write(acceptor).writeBoolean(restarted);
  }

  public static BallotReply decode(Decoder in) {
    return new BallotReply(in.readInt(), in.readLong(), Acceptor.decode(in), in.readBoolean());
  }
}
