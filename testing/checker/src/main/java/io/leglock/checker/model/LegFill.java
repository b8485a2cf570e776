package io.leglock.checker.model;

import java.math.BigDecimal;

/** The quantity of one leg that traded at one price. */
public record LegFill(int legIndex, BigDecimal quantity, BigDecimal price) {
  public LegFill {
    quantity = Names.normalizeScale(quantity, 0);
    price = Names.normalizeScale(price, Names.PRICE_SCALE);
  }

  /** Creates a fill of a numbered symbol. */
  public LegFill(int legIndex, long quantity, long priceTicks) {
    this(legIndex, BigDecimal.valueOf(quantity), BigDecimal.valueOf(priceTicks, Names.PRICE_SCALE));
  }

  @Override
  public String toString() {
    return "leg " + legIndex + ": " + quantity.toPlainString() + " @ " + price.toPlainString();
  }
}
