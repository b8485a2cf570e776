package io.leglock.protocol.message.client;

import io.leglock.protocol.codec.Decoder;
import io.leglock.protocol.codec.Encoder;
import io.leglock.protocol.message.Message;
import io.leglock.protocol.message.MessageType;

/**
 * The sender leads {@code shard}. It is pushed to each client on election and on connection, so
 * that failover waits for no client timeout.
 */
public record LeaderNotice(int shard, int term) implements Message {

  @Override
  public MessageType getType() {
    return MessageType.LEADER_NOTICE;
  }

  @Override
  public void encode(Encoder out) {
    out.writeInt(shard).writeInt(term);
  }

  public static LeaderNotice decode(Decoder in) {
    return new LeaderNotice(in.readInt(), in.readInt());
  }
}
