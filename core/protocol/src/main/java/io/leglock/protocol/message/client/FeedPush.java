package io.leglock.protocol.message.client;

import io.leglock.protocol.codec.Decoder;
import io.leglock.protocol.codec.Encoder;
import io.leglock.protocol.feed.FeedEntries;
import io.leglock.protocol.message.MessageType;

/**
 * The next outcomes of the stream that a {@link FeedSubscribe} opened. A gateway sends at least one
 * each second.
 *
 * @param sequence counts the stream's pushes from 0. After a gap the client subscribes again.
 * @param ackOffset the value for a {@link FeedAck} once this push is consumed, or 0 for none
 * @param cursor follows {@code entries}
 * @param atEnd whether the stream has had every outcome that was reported before it was opened
 * @param interruption why the stream is not advancing, or empty. If it is set, {@code cursor} and
 *     {@code atEnd} mean nothing, and there is no entry.
 */
public record FeedPush(
    long requestId,
    long sequence,
    long ackOffset,
    String cursor,
    boolean atEnd,
    String interruption,
    FeedEntries entries)
    implements ClientReply {

  @Override
  public MessageType getType() {
    return MessageType.FEED_PUSH;
  }

  @Override
  public void encode(Encoder out) {
    out.writeLong(requestId).writeLong(sequence).writeLong(ackOffset).writeString(cursor);
    out.writeBoolean(atEnd).writeString(interruption).write(entries);
  }

  public static FeedPush decode(Decoder in) {
    return new FeedPush(
        in.readLong(),
        in.readLong(),
        in.readLong(),
        in.readString(),
        in.readBoolean(),
        in.readString(),
        FeedEntries.decode(in));
  }
}
