package io.leglock.gateway.fix;

import io.leglock.protocol.group.Fill;
import io.leglock.protocol.group.Prices;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.List;

/** The sum of some fills of one order. */
record FillTotal(int fillCount, long quantity, long notionalTicks) {
  static final FillTotal ZERO = new FillTotal(0, 0, 0);

  private static final int AVERAGE_PRICE_SCALE = 8;

  static FillTotal sumLegFills(List<Fill> fills, int legIndex) {
    FillTotal total = ZERO;
    for (Fill fill : fills) {
      total = fill.legIndex() == legIndex ? total.addFill(fill) : total;
    }
    return total;
  }

  FillTotal addFill(Fill fill) {
    return new FillTotal(
        fillCount + 1,
        quantity + fill.quantity(),
        notionalTicks + fill.quantity() * fill.priceTicks());
  }

  String formatAveragePrice() {
    if (quantity == 0) {
      return "0";
    }
    return notionalTicks % quantity == 0
        ? Prices.toDecimal(notionalTicks / quantity).toString()
        : Prices.toDecimal(notionalTicks)
            .divide(BigDecimal.valueOf(quantity), AVERAGE_PRICE_SCALE, RoundingMode.HALF_EVEN)
            .toPlainString();
  }
}
