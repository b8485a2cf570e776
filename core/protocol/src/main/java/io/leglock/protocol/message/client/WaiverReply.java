package io.leglock.protocol.message.client;

import io.leglock.protocol.codec.Decoder;
import io.leglock.protocol.codec.Encoder;
import io.leglock.protocol.message.MessageType;
import java.util.List;

/**
 * The waivers are durable and applied, after which the shard waits only for {@code awaitedVenues}.
 */
public record WaiverReply(long requestId, List<Integer> awaitedVenues) implements ClientReply {
  @Override
  public MessageType getType() {
    return MessageType.WAIVER_REPLY;
  }

  @Override
  public void encode(Encoder out) {
    out.writeLong(requestId).writeIntList(awaitedVenues);
  }

  public static WaiverReply decode(Decoder in) {
    return new WaiverReply(in.readLong(), in.readIntList());
  }
}
