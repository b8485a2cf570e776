package io.leglock.protocol.market;

import io.leglock.protocol.codec.Encodable;

/** One entry of a {@link MarketTable}. */
public sealed interface MarketEntry extends Encodable permits NamedAccount, Instrument {
  String name();

  TradingStatus status();

  MarketEntry withStatus(TradingStatus newStatus);

  /** Returns whether {@code other}, of the same name, gives stored groups the same meaning. */
  boolean hasSameDefinition(MarketEntry other);
}
