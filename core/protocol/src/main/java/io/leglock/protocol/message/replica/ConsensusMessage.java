package io.leglock.protocol.message.replica;

import io.leglock.protocol.codec.Decoder;
import io.leglock.protocol.codec.Encoder;
import io.leglock.protocol.message.MessageType;
import io.leglock.protocol.message.ShardMessage;

/** Replica to replica: a message that only the consensus module interprets. */
@SuppressWarnings("ArrayRecordComponent")
public record ConsensusMessage(int shard, byte[] payload) implements ShardMessage {

  @Override
  public MessageType getType() {
    return MessageType.CONSENSUS_MESSAGE;
  }

  @Override
  public void encode(Encoder out) {
    out.writeInt(shard).writeBytes(payload);
  }

  public static ConsensusMessage decode(Decoder in) {
    return new ConsensusMessage(in.readInt(), in.readBytes());
  }
}
