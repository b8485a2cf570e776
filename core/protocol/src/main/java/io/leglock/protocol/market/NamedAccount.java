package io.leglock.protocol.market;

import io.leglock.protocol.codec.Decoder;
import io.leglock.protocol.codec.Encoder;

/** An account of a markets file. */
public record NamedAccount(String name, TradingStatus status) implements MarketEntry {
  @Override
  public NamedAccount withStatus(TradingStatus newStatus) {
    return new NamedAccount(name, newStatus);
  }

  @Override
  public boolean hasName(String otherName) {
    return name.equalsIgnoreCase(otherName);
  }

  @Override
  public boolean hasSameDefinition(MarketEntry other) {
    return other instanceof NamedAccount;
  }

  @Override
  public void encode(Encoder out) {
    out.writeString(name).writeEnum(status);
  }

  static NamedAccount decode(Decoder in) {
    return new NamedAccount(in.readString(), TradingStatus.decode(in));
  }
}
