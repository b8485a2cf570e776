package io.leglock.protocol.message.client;

import io.leglock.protocol.codec.Decoder;
import io.leglock.protocol.codec.Encoder;
import io.leglock.protocol.group.FinalGroup;
import io.leglock.protocol.message.MessageType;
import java.util.List;

/** The outcomes before {@code nextPosition} that the connection's token may read. */
public record FeedPage(long requestId, long nextPosition, boolean atEnd, List<FinalGroup> groups)
    implements ClientReply {
  /** The positions of a shard are at least this once it has been recovered. */
  public static final long MIN_RECOVERED_POSITION = 1L << 48;

  @Override
  public MessageType getType() {
    return MessageType.FEED_PAGE;
  }

  @Override
  public void encode(Encoder out) {
    out.writeLong(requestId).writeLong(nextPosition).writeBoolean(atEnd).writeList(groups);
  }

  public static FeedPage decode(Decoder in) {
    return new FeedPage(
        in.readLong(), in.readLong(), in.readBoolean(), in.readList(FinalGroup::decode));
  }
}
