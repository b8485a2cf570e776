package io.leglock.protocol.message.client;

import io.leglock.protocol.codec.Decoder;
import io.leglock.protocol.codec.Encoder;
import io.leglock.protocol.message.MessageType;

/**
 * A gateway's long poll for the newest outcomes of all accounts. The shard's leader answers with a
 * {@link FeedTailPage} once it has something new, or after 250 ms.
 *
 * @param sourceId that of the last page
 * @param durablePosition the outcomes before it are known to be durable. Another source continues
 *     here, because the later ones may be lost. With {@link #END}, the answer is an empty page that
 *     follows every outcome reported before this query.
 * @param position where the same source continues
 * @param droppedDateCount how many dropped trade dates the gateway knows
 */
public record FeedTailQuery(
    long requestId,
    int shard,
    long sourceId,
    long durablePosition,
    long position,
    int droppedDateCount)
    implements ClientRequest {
  public static final long END = Long.MAX_VALUE;

  @Override
  public MessageType getType() {
    return MessageType.FEED_TAIL_QUERY;
  }

  @Override
  public void encode(Encoder out) {
    out.writeLong(requestId).writeInt(shard).writeFixedLong(sourceId);
    out.writeLong(durablePosition).writeLong(position).writeInt(droppedDateCount);
  }

  public static FeedTailQuery decode(Decoder in) {
    return new FeedTailQuery(
        in.readLong(),
        in.readInt(),
        in.readFixedLong(),
        in.readLong(),
        in.readLong(),
        in.readInt());
  }
}
