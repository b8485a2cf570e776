package io.leglock.protocol.message.replica;

import io.leglock.protocol.codec.Decoder;
import io.leglock.protocol.codec.Encoder;
import io.leglock.protocol.message.MessageReader;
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

  @Override
  public Relay toRecord() {
    return new Relay(venue, toVenue, (ShardMessage) body.toRecord());
  }

  public static Relay decode(Decoder in) {
    return decode(in, MessageReader.RECORDS);
  }

  public static Relay decode(Decoder in, MessageReader reader) {
    return new Relay(in.readInt(), in.readBoolean(), reader.readBody(MessageType.RELAY, in));
  }
}
