package io.leglock.checker.model;

/** The quantity of one leg that traded at one price. */
public record LegFill(int legIndex, long quantity, long priceTicks) {
  @Override
  public String toString() {
    return "leg " + legIndex + ": " + quantity + " @ " + Names.formatPrice(priceTicks);
  }
}
