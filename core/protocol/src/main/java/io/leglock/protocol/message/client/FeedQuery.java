package io.leglock.protocol.message.client;

import io.leglock.protocol.codec.Decoder;
import io.leglock.protocol.codec.Encoder;
import io.leglock.protocol.group.TradeDates;
import io.leglock.protocol.message.MessageType;

/**
 * Reads a shard's outcomes in the order that they were logged. Position 0 is the start. Others come
 * from a {@link FeedPage}, and are valid on every replica until the shard's next recovery.
 *
 * @param sinceMs omits the outcomes that were decided before this Unix time
 * @param epochDay the only trade date to read, or {@code TradeDates.NONE} for all outcomes
 */
public record FeedQuery(long requestId, int shard, long position, long sinceMs, int epochDay)
    implements ClientRequest {

  @Override
  public MessageType getType() {
    return MessageType.FEED_QUERY;
  }

  @Override
  public void encode(Encoder out) {
    out.writeLong(requestId)
        .writeInt(shard)
        .writeLong(position)
        .writeLong(sinceMs)
        .writeInt(epochDay);
  }

  public static FeedQuery decode(Decoder in) {
    return new FeedQuery(
        in.readLong(), in.readInt(), in.readLong(), in.readLong(), TradeDates.decodeEpochDay(in));
  }
}
