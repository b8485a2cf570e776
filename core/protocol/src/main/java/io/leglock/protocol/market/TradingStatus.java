package io.leglock.protocol.market;

import io.leglock.protocol.codec.Decoder;

/** Whether new groups may use a venue, an instrument or an account. Outcomes stay readable. */
public enum TradingStatus {
  ACTIVE,
  /** New groups are refused. */
  SUSPENDED,
  /** New groups are invalid. A new entry also has this status until every process knows it. */
  RETIRED;

  private static final TradingStatus[] VALUES = values();

  static TradingStatus decode(Decoder in) {
    return in.readEnum(VALUES);
  }
}
