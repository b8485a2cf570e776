package io.leglock.protocol.market;

import io.leglock.protocol.codec.Decoder;
import io.leglock.protocol.codec.Encoder;
import io.leglock.protocol.group.Units;
import java.util.Map;

/**
 * One definition of a symbol at a venue.
 *
 * @param collarTicks how far a limit price may be from {@code referenceTicks}, or {@link
 *     #NO_COLLAR}
 */
public record Instrument(
    String name, Contract contract, long referenceTicks, long collarTicks, TradingStatus status)
    implements MarketEntry {
  public static final long NO_COLLAR = 0;

  /** The definition that all numbered symbols share. */
  public static final Instrument NUMBERED =
      new Instrument(
          "",
          new Contract(Units.NUMBERED, "USD", Map.of(InstrumentField.SECURITY_TYPE, "CS")),
          10_000,
          NO_COLLAR,
          TradingStatus.ACTIVE);

  @Override
  public Instrument withStatus(TradingStatus newStatus) {
    return new Instrument(name, contract, referenceTicks, collarTicks, newStatus);
  }

  @Override
  public boolean hasName(String otherName) {
    return name.equals(otherName);
  }

  @Override
  public boolean hasSameDefinition(MarketEntry other) {
    return other instanceof Instrument instrument && contract.equals(instrument.contract);
  }

  @Override
  public void encode(Encoder out) {
    out.writeString(name)
        .write(contract)
        .writeLong(referenceTicks)
        .writeLong(collarTicks)
        .writeEnum(status);
  }

  /** Equal contracts share one object in {@code contracts}. */
  static Instrument decode(Decoder in, Map<Contract, Contract> contracts) {
    return new Instrument(
        in.readString(),
        contracts.computeIfAbsent(Contract.decode(in), contract -> contract),
        in.readLong(),
        in.readLong(),
        TradingStatus.decode(in));
  }
}
