package io.leglock.protocol.message.commit;

import io.leglock.protocol.codec.Decoder;
import io.leglock.protocol.codec.Encoder;
import io.leglock.protocol.message.MessageType;
import io.leglock.protocol.paxos.Ballot;

/** Venue to shard and peers: Paxos phase 1. */
public record Prepare(int shard, long sequence, Ballot ballot) implements GroupMessage {

  @Override
  public MessageType getType() {
    return MessageType.PREPARE;
  }

  @Override
  public void encode(Encoder out) {
    out.writeInt(shard).writeLong(sequence).write(ballot);
  }

  public static Prepare decode(Decoder in) {
    return new Prepare(in.readInt(), in.readLong(), Ballot.decode(in));
  }
}
