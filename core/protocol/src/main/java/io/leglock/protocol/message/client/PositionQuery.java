package io.leglock.protocol.message.client;

import io.leglock.protocol.codec.Decoder;
import io.leglock.protocol.codec.Encoder;
import io.leglock.protocol.message.MessageType;

/** Gateway to leader: asks for the log position that an {@link IdLookup} needs. */
public record PositionQuery(long requestId, int shard) implements ClientRequest {

  @Override
  public MessageType getType() {
    return MessageType.POSITION_QUERY;
  }

  @Override
  public void encode(Encoder out) {
    out.writeLong(requestId).writeInt(shard);
  }

  public static PositionQuery decode(Decoder in) {
    return new PositionQuery(in.readLong(), in.readInt());
  }
}
