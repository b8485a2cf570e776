package io.leglock.protocol.message.client;

import io.leglock.protocol.codec.Decoder;
import io.leglock.protocol.codec.Encoder;
import io.leglock.protocol.message.MessageType;

/**
 * This request started nothing because the node does not lead {@code shard}. {@code leaderNode} is
 * -1 if it knows no leader.
 */
public record Redirect(long requestId, int shard, int leaderNode) implements ClientReply {

  @Override
  public MessageType getType() {
    return MessageType.REDIRECT;
  }

  @Override
  public void encode(Encoder out) {
    out.writeLong(requestId).writeInt(shard).writeOptionalIndex(leaderNode);
  }

  public static Redirect decode(Decoder in) {
    return new Redirect(in.readLong(), in.readInt(), in.readOptionalIndex());
  }
}
