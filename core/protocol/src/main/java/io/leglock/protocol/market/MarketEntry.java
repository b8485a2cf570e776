package io.leglock.protocol.market;

import io.leglock.protocol.codec.Encodable;

/** One entry of a {@link MarketTable}. */
public sealed interface MarketEntry extends Encodable permits NamedAccount, Instrument {
  String name();

  TradingStatus status();

  /** An account's name matches in any letter case. A symbol does not: TpC is not TPC. */
  boolean hasName(String otherName);

  MarketEntry withStatus(TradingStatus newStatus);

  /** Returns whether {@code other}, of the same name, gives stored groups the same meaning. */
  boolean hasSameDefinition(MarketEntry other);
}
