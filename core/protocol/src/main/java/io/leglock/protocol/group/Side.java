package io.leglock.protocol.group;

/** The direction of a leg. */
public enum Side {
  BUY,
  SELL,
  /** A sale of borrowed securities. It trades as SELL, and the venue records the marking. */
  SELL_SHORT,
  /** A short sale that is exempt from a price test. */
  SELL_SHORT_EXEMPT
}
