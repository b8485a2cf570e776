package io.leglock.protocol.group;

import io.leglock.protocol.codec.Decoder;
import io.leglock.protocol.codec.Encodable;
import io.leglock.protocol.codec.Encoder;
import io.leglock.protocol.market.MarketTable;
import java.math.BigDecimal;

/**
 * One limit order of a group, which executes in full or not at all.
 *
 * @param symbol a numbered symbol, or one definition of a named instrument
 * @param quantity in lots
 */
public record Leg(int venue, int symbol, Side side, long quantity, long limitTicks)
    implements Encodable {

  public static final long MAX_QUANTITY = 1_000_000_000L;

  /** Keeps an outcome below 3 MiB. Outcomes of earlier releases can have more fills. */
  public static final int MAX_FILL_COUNT = 10_000;

  private static final Side[] SIDES = {
    Side.BUY, Side.SELL, Side.SELL_SHORT, Side.SELL_SHORT_EXEMPT
  };

  /** Set in the encoded symbol of a short sale. */
  private static final int SHORT_SALE_FLAG = 1 << 26;

  /**
   * Creates a leg of the numbered market, such as {@code of("V00", "S0001", BUY, 10, price)}.
   * {@code Markets.createLeg} accepts every name.
   */
  public static Leg of(
      String venue, String symbol, Side side, long quantity, BigDecimal limitPrice) {
    return new Leg(
        NameFormat.VENUE.parse(MarketTable.toKey(venue)),
        NameFormat.SYMBOL.parse(MarketTable.toKey(symbol)),
        side,
        quantity,
        Prices.toTicks(limitPrice));
  }

  public boolean hasLimit() {
    return limitTicks != getWidestLimitTicks(symbol, side);
  }

  /** Returns whether {@code priceTicks} is a valid price at the limit or better. */
  static boolean acceptsPrice(Side side, long limitTicks, long priceTicks) {
    return side == Side.BUY
        ? priceTicks <= limitTicks && priceTicks >= -Units.MAX_TICKS
        : priceTicks >= limitTicks && priceTicks <= Units.MAX_TICKS;
  }

  /** Returns the limit that every price of {@code symbol} meets. */
  public static long getWidestLimitTicks(int symbol, Side side) {
    if (Catalog.isNamed(symbol)) {
      return side == Side.BUY ? Units.MAX_TICKS : -Units.MAX_TICKS;
    }
    return side == Side.BUY ? Prices.MAX_TICKS : 1;
  }

  /** Returns the symbol with the high bit of the side, as messages and ledgers store it. */
  public int getSymbolCode() {
    return side == Side.BUY || side == Side.SELL ? symbol : symbol | SHORT_SALE_FLAG;
  }

  /** Returns the low bit of the side. */
  public int getSideBit() {
    return side == Side.BUY || side == Side.SELL_SHORT ? 0 : 1;
  }

  public static Leg ofCodes(
      int venue, int symbolCode, int sideBit, long quantity, long limitTicks) {
    return new Leg(venue, toSymbol(symbolCode), toSide(symbolCode, sideBit), quantity, limitTicks);
  }

  static int toSymbol(int symbolCode) {
    return symbolCode & ~SHORT_SALE_FLAG;
  }

  static Side toSide(int symbolCode, int sideBit) {
    return SIDES[(symbolCode & SHORT_SALE_FLAG) == 0 ? sideBit : sideBit + 2];
  }

  @Override
  public void encode(Encoder out) {
    writeFields(out, venue, getSymbolCode(), getSideBit(), quantity, limitTicks);
  }

  static void writeFields(
      Encoder out, int venue, int symbolCode, int sideBit, long quantity, long limitTicks) {
    out.writeInt(venue)
        .writeInt((symbolCode << 1) | sideBit)
        .writeLong(quantity)
        .writeLong(limitTicks);
  }

  public static Leg decode(Decoder in) {
    int venue = in.readInt();
    int codes = in.readInt();
    return ofCodes(venue, codes >> 1, codes & 1, in.readLong(), in.readLong());
  }
}
