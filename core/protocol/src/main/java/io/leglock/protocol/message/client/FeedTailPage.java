package io.leglock.protocol.message.client;

import io.leglock.protocol.codec.Decoder;
import io.leglock.protocol.codec.Encoder;
import io.leglock.protocol.feed.FeedEntries;
import io.leglock.protocol.message.MessageType;
import java.util.List;

/**
 * Every outcome from the position of a {@link FeedTailQuery} to {@code nextPosition}. They are sent
 * while the archive syncs them, so that a gateway has each one before the submitter's reply.
 *
 * @param sourceId identifies one leadership, even if a rollback repeats its term
 * @param durablePosition no client may see an outcome at or after it, until a later page or a
 *     {@link FeedMark} of the same source allows that
 * @param droppedEpochDays all dropped trade dates, or none if the query had their count
 */
public record FeedTailPage(
    long requestId,
    long sourceId,
    long durablePosition,
    long nextPosition,
    List<Integer> droppedEpochDays,
    FeedEntries entries)
    implements ClientReply {

  @Override
  public MessageType getType() {
    return MessageType.FEED_TAIL_PAGE;
  }

  @Override
  public void encode(Encoder out) {
    out.writeLong(requestId).writeFixedLong(sourceId).writeLong(durablePosition);
    out.writeLong(nextPosition).writeIntList(droppedEpochDays).write(entries);
  }

  public static FeedTailPage decode(Decoder in) {
    return new FeedTailPage(
        in.readLong(),
        in.readFixedLong(),
        in.readLong(),
        in.readLong(),
        in.readIntList(),
        FeedEntries.decode(in));
  }
}
