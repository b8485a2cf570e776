package io.leglock.protocol.message.client;

import io.leglock.protocol.codec.Decoder;
import io.leglock.protocol.codec.Encoder;
import io.leglock.protocol.message.MessageType;

/** Asks which venues the leader of {@code shard} can use now. */
public record VenueStateQuery(long requestId, int shard) implements ClientRequest {
  @Override
  public MessageType getType() {
    return MessageType.VENUE_STATE_QUERY;
  }

  @Override
  public void encode(Encoder out) {
    out.writeLong(requestId).writeInt(shard);
  }

  public static VenueStateQuery decode(Decoder in) {
    return new VenueStateQuery(in.readLong(), in.readInt());
  }
}
