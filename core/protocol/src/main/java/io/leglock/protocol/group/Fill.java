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

  /** The unscaled value and the scale of each of three decimals. */
  private static final int UNITS_VARINT_COUNT = 6;

  private static final byte[] NO_SUFFIX = new byte[0];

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
    return units.computeValue(quantity, priceTicks);
  }

  @Override
  public String toString() {
    return "Fill[legIndex=%d, quantity=%s, price=%s]"
        .formatted(legIndex, getQuantity().toPlainString(), getPrice().toPlainString());
  }

  @Override
  public void encode(Encoder out) {
    writeFields(out, legIndex, quantity, priceTicks, encodeSuffix(units));
  }

  /** Returns the bytes that end each fill with {@code units}. */
  public static byte[] encodeSuffix(Units units) {
    return Objects.equals(units, Units.NUMBERED)
        ? NO_SUFFIX
        : new Encoder().write(units).toByteArray();
  }

  /** Writes what {@link #encode} would, given the result of {@link #encodeSuffix}. */
  public static void writeFields(
      Encoder out, int legIndex, long quantity, long priceTicks, byte[] suffix) {
    out.writeInt(suffix.length == 0 ? legIndex : legIndex | UNITS_FLAG)
        .writeLong(quantity)
        .writeLong(priceTicks);
    if (suffix.length > 0) {
      out.writeRaw(suffix, 0, suffix.length);
    }
  }

  /** Consumes the next fill of {@code in}, and writes its {@link FillLayout}. */
  public static void decodeToLayout(Decoder in, Encoder out) {
    int header = in.readInt();
    FillLayout.writeFill(out, header & ~UNITS_FLAG, in.readLong(), in.readLong());
    for (int count = (header & UNITS_FLAG) == 0 ? 0 : UNITS_VARINT_COUNT; count > 0; count--) {
      in.readLong();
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
