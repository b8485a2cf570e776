package io.leglock.protocol.message.session;

import io.leglock.protocol.codec.Decoder;
import io.leglock.protocol.codec.Encodable;
import io.leglock.protocol.codec.Encoder;

/**
 * A watermark in a ledger, and the history to which it refers.
 *
 * @param historyId the ID under which the shard assigned the sequence number {@code watermark - 1}
 */
public record HistoryMark(long historyId, long watermark) implements Encodable {
  /** The history ID of the sequence numbers that releases before 0.4.0 assigned. */
  public static final long NO_HISTORY_ID = 0;

  public static final HistoryMark NONE = new HistoryMark(NO_HISTORY_ID, 0);

  @Override
  public void encode(Encoder out) {
    out.writeLong(historyId).writeLong(watermark);
  }

  public static HistoryMark decode(Decoder in) {
    return new HistoryMark(in.readLong(), in.readLong());
  }
}
