package io.leglock.checker.model;

/**
 * One leg, as a client sent it or as a ledger recorded it.
 *
 * @param index the position in the submitted group
 * @param limitTicks 0 in a ledger event, because only the client's limit is trusted
 */
public record OrderLeg(
    int index, int venue, int symbol, boolean buy, long quantity, long limitTicks) {
  public OrderLeg withoutLimit() {
    return new OrderLeg(index, venue, symbol, buy, quantity, 0);
  }

  @Override
  public String toString() {
    return "leg %d (%s %d %s at %s%s)"
        .formatted(
            index,
            Names.formatSide(buy),
            quantity,
            Names.formatSymbol(symbol),
            Names.formatVenue(venue),
            limitTicks == 0 ? "" : ", limit " + Names.formatPrice(limitTicks));
  }
}
