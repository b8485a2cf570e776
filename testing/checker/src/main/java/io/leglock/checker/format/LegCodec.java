package io.leglock.checker.format;

import io.leglock.checker.model.LegFill;
import io.leglock.checker.model.Names;
import io.leglock.checker.model.OrderLeg;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;

/** The binary form of legs and fills: varints in the numbered market, and otherwise text. */
final class LegCodec {
  /** Replaces the symbol and side of a leg in text form. */
  private static final int TEXT_LEG_MARKER = 1 << 21;

  /** Added to the leg index of a fill in text form. */
  private static final int TEXT_FILL_OFFSET = 64;

  private static final int MAX_VARINT_DIGITS = 18;
  private static final OrderLeg.Side[] SIDES = OrderLeg.Side.values();

  private LegCodec() {}

  static void writeSubmittedLeg(OrderLeg leg, ByteWriter out) {
    int symbol = findNumberedSymbol(leg);
    out.putVarint(leg.venue()).putVarint(symbol < 0 ? 0 : toTicks(leg.limitPrice()));
    writeOrder(leg, symbol, out);
  }

  static OrderLeg readSubmittedLeg(int index, ByteReader in) {
    return readOrder(index, in.readInt(), in.readVarint(), in);
  }

  static void writeRecordedLeg(OrderLeg leg, ByteWriter out) {
    writeOrder(leg, findNumberedSymbol(leg), out.putVarint(leg.index()));
  }

  static OrderLeg readRecordedLeg(int venue, ByteReader in) {
    return readOrder(in.readInt(), venue, 0, in);
  }

  static void writeFills(List<LegFill> fills, ByteWriter out) {
    out.putVarint(fills.size());
    long previousTicks = 0;
    for (LegFill fill : fills) {
      previousTicks = writeFill(fill, previousTicks, out);
    }
  }

  /** Returns the {@code previousTicks} of the next fill. */
  static long writeFill(LegFill fill, long previousTicks, ByteWriter out) {
    if (fitsVarints(fill.quantity(), fill.price())) {
      return writeNumberedFill(
          fill.legIndex(), fill.quantity().longValue(), toTicks(fill.price()), previousTicks, out);
    }
    out.putVarint(TEXT_FILL_OFFSET + (long) fill.legIndex())
        .putText(fill.quantity().toPlainString())
        .putText(fill.price().toPlainString());
    return previousTicks;
  }

  static long writeNumberedFill(
      int legIndex, long quantity, long priceTicks, long previousTicks, ByteWriter out) {
    out.putVarint(legIndex).putVarint(quantity).putSignedVarint(priceTicks - previousTicks);
    return priceTicks;
  }

  static void writeNumberedOrder(int symbol, boolean isBuy, long quantity, ByteWriter out) {
    out.putVarint(2L * symbol + (isBuy ? 0 : 1)).putVarint(quantity);
  }

  static List<LegFill> readFills(ByteReader in) {
    int fillCount = in.readCount();
    List<LegFill> fills = new ArrayList<>(fillCount);
    long ticks = 0;
    while (fills.size() < fillCount) {
      int header = in.readInt();
      if (header < TEXT_FILL_OFFSET) {
        long quantity = in.readVarint();
        ticks += in.readSignedVarint();
        fills.add(new LegFill(header, quantity, ticks));
      } else {
        fills.add(new LegFill(header - TEXT_FILL_OFFSET, readDecimal(in), readDecimal(in)));
      }
    }
    return fills;
  }

  private static void writeOrder(OrderLeg leg, int numberedSymbol, ByteWriter out) {
    if (numberedSymbol >= 0) {
      writeNumberedOrder(numberedSymbol, leg.buy(), leg.quantity().longValue(), out);
      return;
    }
    out.putVarint(TEXT_LEG_MARKER)
        .putText(leg.maxNetCost() == null ? "" : leg.maxNetCost().toPlainString())
        .putText(leg.symbol())
        .putEnum(leg.side());
    out.putText(leg.quantity().toPlainString())
        .putText(leg.limitPrice().toPlainString())
        .putText(leg.multiplier().toPlainString());
  }

  private static OrderLeg readOrder(int index, int venue, long limitTicks, ByteReader in) {
    int symbolAndSide = in.readInt();
    if (symbolAndSide != TEXT_LEG_MARKER) {
      return new OrderLeg(
          index, venue, symbolAndSide / 2, symbolAndSide % 2 == 0, in.readVarint(), limitTicks);
    }
    String maxNetCost = in.readText();
    return new OrderLeg(
        index,
        venue,
        in.readText(),
        in.readEnum(SIDES),
        readDecimal(in),
        readDecimal(in),
        maxNetCost.isEmpty() ? null : parseDecimal(maxNetCost),
        readDecimal(in));
  }

  /** Returns -1 if any field of {@code leg} needs the text form. */
  private static int findNumberedSymbol(OrderLeg leg) {
    boolean isPlain =
        leg.maxNetCost() == null
            && (leg.buy() || leg.side() == OrderLeg.Side.SELL)
            && leg.multiplier().compareTo(BigDecimal.ONE) == 0
            && fitsVarints(leg.quantity(), leg.limitPrice());
    return isPlain ? Names.findIndex(leg.symbol(), Names::formatSymbol) : -1;
  }

  private static boolean fitsVarints(BigDecimal quantity, BigDecimal price) {
    return quantity.scale() == 0
        && price.scale() == Names.PRICE_SCALE
        && Math.max(quantity.precision(), price.precision()) <= MAX_VARINT_DIGITS;
  }

  private static long toTicks(BigDecimal price) {
    return price.scaleByPowerOfTen(Names.PRICE_SCALE).longValue();
  }

  private static BigDecimal readDecimal(ByteReader in) {
    return parseDecimal(in.readText());
  }

  /** An exponent would let a few bytes expand to gigabytes. */
  private static BigDecimal parseDecimal(String text) {
    if (text.indexOf('e') >= 0 || text.indexOf('E') >= 0) {
      throw new IllegalArgumentException("decimal %.80s has an exponent".formatted(text));
    }
    return new BigDecimal(text);
  }
}
