package io.leglock.protocol.message.client;

import io.leglock.protocol.codec.Decoder;
import io.leglock.protocol.codec.Encoder;
import io.leglock.protocol.message.MessageType;
import java.util.List;

/**
 * Lets {@code shard} start groups and end feeds without {@code venues}, until its next cold start.
 */
public record WaiverRequest(long requestId, int shard, List<Integer> venues)
    implements ClientRequest {
  @Override
  public MessageType getType() {
    return MessageType.WAIVER_REQUEST;
  }

  @Override
  public void encode(Encoder out) {
    out.writeLong(requestId).writeInt(shard).writeIntList(venues);
  }

  public static WaiverRequest decode(Decoder in) {
    return new WaiverRequest(in.readLong(), in.readInt(), in.readIntList());
  }
}
