package io.leglock.checker.model;

import java.math.BigDecimal;
import org.jspecify.annotations.Nullable;

/**
 * One leg, as a client sent it or as a ledger recorded it. It holds names and decimals, so an audit
 * needs no instrument definition and spans their changes.
 *
 * @param index the position in the submitted group
 * @param limitPrice 0 in a ledger event, because only the client's limit is trusted
 * @param maxNetCost that of the group, and null in a ledger event
 * @param multiplier 1 in a request, because only the venue's multiplier is trusted
 */
public record OrderLeg(
    int index,
    int venue,
    String symbol,
    Side side,
    BigDecimal quantity,
    BigDecimal limitPrice,
    @Nullable BigDecimal maxNetCost,
    BigDecimal multiplier) {
  /** The direction of a leg. */
  public enum Side {
    BUY,
    SELL,
    SELL_SHORT,
    SELL_SHORT_EXEMPT
  }

  public OrderLeg {
    quantity = Names.normalizeScale(quantity, 0);
    limitPrice = Names.normalizeScale(limitPrice, Names.PRICE_SCALE);
    maxNetCost = maxNetCost == null ? null : Names.normalizeScale(maxNetCost, 0);
  }

  /** Creates a leg of a numbered symbol. */
  public OrderLeg(int index, int venue, int symbol, boolean buy, long quantity, long limitTicks) {
    this(
        index,
        venue,
        Names.formatSymbol(symbol),
        buy ? Side.BUY : Side.SELL,
        BigDecimal.valueOf(quantity),
        BigDecimal.valueOf(limitTicks, Names.PRICE_SCALE),
        null,
        BigDecimal.ONE);
  }

  public boolean buy() {
    return side == Side.BUY;
  }

  public OrderLeg withoutLimit() {
    return new OrderLeg(index, venue, symbol, side, quantity, BigDecimal.ZERO, null, multiplier);
  }

  /** Compares the fields that both a client and a ledger have. */
  public boolean isSameOrder(OrderLeg other) {
    return index == other.index
        && venue == other.venue
        && symbol.equals(other.symbol)
        && side == other.side
        && quantity.compareTo(other.quantity) == 0;
  }

  @Override
  public String toString() {
    return "leg %d (%s %s %s at %s%s)"
        .formatted(
            index,
            side,
            quantity.toPlainString(),
            symbol,
            Names.formatVenue(venue),
            limitPrice.signum() == 0 ? "" : ", limit " + limitPrice.toPlainString());
  }
}
