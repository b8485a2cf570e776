package io.leglock.protocol.message.client;

import io.leglock.protocol.codec.Decoder;
import io.leglock.protocol.codec.Encoder;
import io.leglock.protocol.message.Message;
import io.leglock.protocol.message.MessageType;

/**
 * Announces that the outcomes before {@code durablePosition}, which {@link FeedTailPage}s of {@code
 * sourceId} have carried, are durable. It precedes their replies on a gateway thread's connection,
 * so that the thread can write a reply and its push together.
 */
public record FeedMark(int shard, long sourceId, long durablePosition) implements Message {
  @Override
  public MessageType getType() {
    return MessageType.FEED_MARK;
  }

  @Override
  public void encode(Encoder out) {
    out.writeInt(shard).writeFixedLong(sourceId).writeLong(durablePosition);
  }

  public static FeedMark decode(Decoder in) {
    return new FeedMark(in.readInt(), in.readFixedLong(), in.readLong());
  }
}
