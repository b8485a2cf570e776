package io.leglock.protocol.cluster;

import io.leglock.protocol.codec.Decoder;
import io.leglock.protocol.codec.Encodable;
import io.leglock.protocol.codec.Encoder;
import io.leglock.protocol.group.TradeDates;
import java.time.LocalDate;

/**
 * One trade date of a shard, or the sum over a cluster's shards.
 *
 * @param outcomeCount the outcomes that were logged, which a drop does not change
 * @param openGroupCount the groups that have no outcome yet, or that a venue has not acknowledged
 */
public record TradeDateStatus(int epochDay, State state, long outcomeCount, long openGroupCount)
    implements Encodable {
  /** What a shard does with a request for the date. */
  public enum State {
    /** New IDs start. */
    OPEN,
    /** Known IDs are answered, and no new one starts. */
    CLOSED,
    /** The outcomes are deleted, and no ID starts. This state is final. */
    DROPPED;

    private static final State[] VALUES = values();

    public static State decode(Decoder in) {
      return in.readEnum(VALUES);
    }
  }

  public LocalDate getTradeDate() {
    return LocalDate.ofEpochDay(epochDay);
  }

  @Override
  public void encode(Encoder out) {
    out.writeInt(epochDay).writeEnum(state).writeLong(outcomeCount).writeLong(openGroupCount);
  }

  public static TradeDateStatus decode(Decoder in) {
    return new TradeDateStatus(
        TradeDates.decodeEpochDay(in), State.decode(in), in.readLong(), in.readLong());
  }
}
