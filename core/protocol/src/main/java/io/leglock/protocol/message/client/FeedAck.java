package io.leglock.protocol.message.client;

import io.leglock.protocol.codec.Decoder;
import io.leglock.protocol.codec.Encoder;
import io.leglock.protocol.message.MessageType;

/**
 * Lets a gateway send more of a stream, or closes it. It has no reply.
 *
 * @param requestId that of the {@link FeedSubscribe}
 * @param offset the {@code ackOffset} of a consumed {@link FeedPush}, or {@link #CLOSE}
 */
public record FeedAck(long requestId, long offset) implements ClientRequest {
  public static final long CLOSE = 0;

  @Override
  public MessageType getType() {
    return MessageType.FEED_ACK;
  }

  @Override
  public void encode(Encoder out) {
    out.writeLong(requestId).writeLong(offset);
  }

  public static FeedAck decode(Decoder in) {
    return new FeedAck(in.readLong(), in.readLong());
  }
}
