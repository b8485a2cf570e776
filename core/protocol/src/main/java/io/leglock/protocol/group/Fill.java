package io.leglock.protocol.group;

import io.leglock.protocol.codec.Decoder;
import io.leglock.protocol.codec.Encodable;
import io.leglock.protocol.codec.Encoder;
import java.math.BigDecimal;
import java.util.Objects;

/**
 * The quantity of one leg that trades at one price.
 *
 * @param quantity in lots
 * @param units those of the leg's instrument in an {@link Outcome}, which is therefore readable
 *     without the markets. Venues count only lots and ticks, and leave the default.
 */
public record Fill(int legIndex, long quantity, long priceTicks, Units units) implements Encodable {
  /** Set in the encoded leg index if the units follow. */
  private static final int UNITS_FLAG = 1 << 6;

  public Fill(int legIndex, long quantity, long priceTicks) {
    this(legIndex, quantity, priceTicks, Units.NUMBERED);
  }

  public Fill withUnits(Units newUnits) {
    return new Fill(legIndex, quantity, priceTicks, newUnits);
  }

  public BigDecimal getQuantity() {
    return units.toQuantity(quantity);
  }

  public BigDecimal getPrice() {
    return units.toPrice(priceTicks);
  }

  /** Returns quantity x multiplier x price, exactly. */
  public BigDecimal computeValue() {
    return getQuantity().multiply(units.multiplier()).multiply(getPrice());
  }

  @Override
  public String toString() {
    return "Fill[legIndex=%d, quantity=%s, price=%s]"
        .formatted(legIndex, getQuantity().toPlainString(), getPrice().toPlainString());
  }

  @Override
  public void encode(Encoder out) {
    boolean hasUnits = !Objects.equals(units, Units.NUMBERED);
    out.writeInt(hasUnits ? legIndex | UNITS_FLAG : legIndex)
        .writeLong(quantity)
        .writeLong(priceTicks);
    if (hasUnits) {
      out.write(units);
    }
  }

  public static Fill decode(Decoder in) {
    int header = in.readInt();
    return new Fill(
        header & ~UNITS_FLAG,
        in.readLong(),
        in.readLong(),
        (header & UNITS_FLAG) == 0 ? Units.NUMBERED : Units.decode(in));
  }
}
