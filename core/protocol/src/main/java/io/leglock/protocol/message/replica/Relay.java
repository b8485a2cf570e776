package io.leglock.protocol.message.replica;

import io.leglock.protocol.codec.Decoder;
import io.leglock.protocol.codec.Encoder;
import io.leglock.protocol.message.MessageType;
import io.leglock.protocol.message.ShardMessage;

/** Replica to replica: a message from or to a venue that reaches a follower but not the leader. */
public record Relay(int venue, boolean toVenue, ShardMessage body) implements ShardMessage {
  @Override
  public int shard() {
    return body.shard();
  }

  @Override
  public MessageType getType() {
    return MessageType.RELAY;
  }

  @Override
  public void encode(Encoder out) {
    MessageType.encodeMessage(body, out.writeInt(venue).writeBoolean(toVenue));
  }

  public static Relay decode(Decoder in) {
    return new Relay(in.readInt(), in.readBoolean(), MessageType.RELAY.decodeBody(in));
  }
}
