package io.leglock.protocol.cluster;

import io.leglock.protocol.codec.Decoder;
import io.leglock.protocol.codec.Encodable;
import io.leglock.protocol.codec.Encoder;
import io.leglock.protocol.group.TradeDates;

/**
 * Moves a trade date of one shard to {@code state}.
 *
 * @param expectedOutcomeCount a drop takes effect only if the date is closed, has no open group and
 *     has this many outcomes, so it deletes none that the caller has not seen
 */
public record TradeDateChange(int epochDay, TradeDateStatus.State state, long expectedOutcomeCount)
    implements Encodable {
  @Override
  public void encode(Encoder out) {
    out.writeInt(epochDay).writeEnum(state).writeLong(expectedOutcomeCount);
  }

  public static TradeDateChange decode(Decoder in) {
    return new TradeDateChange(
        TradeDates.decodeEpochDay(in), TradeDateStatus.State.decode(in), in.readLong());
  }
}
