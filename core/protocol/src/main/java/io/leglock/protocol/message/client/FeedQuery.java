package io.leglock.protocol.message.client;

import io.leglock.protocol.codec.Decoder;
import io.leglock.protocol.codec.Encoder;
import io.leglock.protocol.feed.AccountSet;
import io.leglock.protocol.feed.FeedFilter;
import io.leglock.protocol.message.MessageType;

/**
 * Reads a shard's outcomes in the order that they were logged. Position 0 is the start. Others come
 * from a {@link FeedPage}, and are valid on every replica until the shard's next recovery.
 *
 * @param filter the receiver restricts it to the accounts of the token
 */
public record FeedQuery(long requestId, int shard, long position, FeedFilter filter)
    implements ClientRequest {
  public FeedQuery(long requestId, int shard, long position, long sinceMs, int epochDay) {
    this(requestId, shard, position, new FeedFilter(AccountSet.ALL, sinceMs, epochDay));
  }

  @Override
  public MessageType getType() {
    return MessageType.FEED_QUERY;
  }

  @Override
  public void encode(Encoder out) {
    out.writeLong(requestId).writeInt(shard).writeLong(position).write(filter);
  }

  public static FeedQuery decode(Decoder in) {
    return new FeedQuery(in.readLong(), in.readInt(), in.readLong(), FeedFilter.decode(in));
  }
}
