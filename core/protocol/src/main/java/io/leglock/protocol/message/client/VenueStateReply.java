package io.leglock.protocol.message.client;

import io.leglock.protocol.codec.Decoder;
import io.leglock.protocol.codec.Encoder;
import io.leglock.protocol.message.MessageType;
import java.util.List;

/** The {@code availableVenues} answer the shard's leader and take its locks. */
public record VenueStateReply(long requestId, List<Integer> availableVenues)
    implements ClientReply {
  @Override
  public MessageType getType() {
    return MessageType.VENUE_STATE_REPLY;
  }

  @Override
  public void encode(Encoder out) {
    out.writeLong(requestId).writeIntList(availableVenues);
  }

  public static VenueStateReply decode(Decoder in) {
    return new VenueStateReply(in.readLong(), in.readIntList());
  }
}
