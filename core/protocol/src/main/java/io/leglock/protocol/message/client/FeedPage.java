package io.leglock.protocol.message.client;

import io.leglock.protocol.codec.Decoder;
import io.leglock.protocol.codec.Encoder;
import io.leglock.protocol.feed.FeedEntries;
import io.leglock.protocol.group.FinalGroup;
import io.leglock.protocol.message.MessageType;
import java.util.List;

/**
 * The outcomes before {@code nextPosition} that a {@link FeedQuery} selects.
 *
 * @param atEnd whether every outcome that was reported before the query precedes {@code
 *     nextPosition}
 */
public record FeedPage(long requestId, long nextPosition, boolean atEnd, FeedEntries entries)
    implements ClientReply {
  /** The positions of a shard are at least this once it has been recovered. */
  public static final long MIN_RECOVERED_POSITION = 1L << 48;

  /** A page ends with the outcome that reaches this size. */
  public static final int TARGET_BYTES = 256 << 10;

  /** A page also ends after reading this many outcomes, including those that its filter omits. */
  public static final int MAX_SCANNED_COUNT = 16_384;

  /** The same for a page that uses the account index, which reads a block for each outcome. */
  public static final int MAX_INDEXED_SCANNED_COUNT = 8 * MAX_SCANNED_COUNT;

  public FeedPage(long requestId, long nextPosition, boolean atEnd, List<FinalGroup> groups) {
    this(requestId, nextPosition, atEnd, FeedEntries.ofGroups(groups));
  }

  /** Decodes the entries. */
  public List<FinalGroup> groups() {
    return entries.decodeGroups();
  }

  @Override
  public MessageType getType() {
    return MessageType.FEED_PAGE;
  }

  @Override
  public void encode(Encoder out) {
    out.writeLong(requestId).writeLong(nextPosition).writeBoolean(atEnd).write(entries);
  }

  public static FeedPage decode(Decoder in) {
    return new FeedPage(in.readLong(), in.readLong(), in.readBoolean(), FeedEntries.decode(in));
  }
}
