package io.leglock.protocol.group;

import io.leglock.protocol.codec.Decoder;
import io.leglock.protocol.codec.Encodable;
import io.leglock.protocol.codec.Encoder;
import java.math.BigDecimal;

/** One limit order of a group, which executes in full or not at all. */
public record Leg(int venue, int symbol, Side side, long quantity, long limitTicks)
    implements Encodable {
  /** With {@link Prices#MAX_TICKS}, keeps the notional of six legs within a {@code long}. */
  public static final long MAX_QUANTITY = 1_000_000_000L;

  /** Creates a leg from names, such as {@code of("V00", "S0001", BUY, 10, price)}. */
  public static Leg of(
      String venue, String symbol, Side side, long quantity, BigDecimal limitPrice) {
    return new Leg(
        NameFormat.VENUE.parse(venue),
        NameFormat.SYMBOL.parse(symbol),
        side,
        quantity,
        Prices.toTicks(limitPrice));
  }

  @Override
  public void encode(Encoder out) {
    int sideBit =
        switch (side) {
          case BUY -> 0;
          case SELL -> 1;
        };
    out.writeInt(venue).writeInt((symbol << 1) | sideBit).writeLong(quantity).writeLong(limitTicks);
  }

  public static Leg decode(Decoder in) {
    int venue = in.readInt();
    int symbolAndSide = in.readInt();
    Side side = (symbolAndSide & 1) == 0 ? Side.BUY : Side.SELL;
    return new Leg(venue, symbolAndSide >> 1, side, in.readLong(), in.readLong());
  }
}
