package io.leglock.protocol.message.client;

import io.leglock.protocol.codec.Decoder;
import io.leglock.protocol.codec.Encoder;
import io.leglock.protocol.feed.FeedFilter;
import io.leglock.protocol.message.MessageType;

/**
 * Opens a stream of {@link FeedPush}es on a gateway. A {@link Rejection} with the same request ID
 * ends it.
 *
 * @param filter the gateway restricts it to the accounts of the token
 */
public record FeedSubscribe(long requestId, String cursor, FeedFilter filter)
    implements ClientRequest {

  @Override
  public MessageType getType() {
    return MessageType.FEED_SUBSCRIBE;
  }

  @Override
  public void encode(Encoder out) {
    out.writeLong(requestId).writeString(cursor).write(filter);
  }

  public static FeedSubscribe decode(Decoder in) {
    return new FeedSubscribe(in.readLong(), in.readString(), FeedFilter.decode(in));
  }
}
