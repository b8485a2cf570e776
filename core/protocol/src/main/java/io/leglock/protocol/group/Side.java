package io.leglock.protocol.group;

/** The direction of a leg. */
public enum Side {
  BUY,
  SELL
}
