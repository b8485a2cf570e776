package io.leglock.protocol.group;

import io.leglock.protocol.codec.Decoder;
import io.leglock.protocol.codec.Encodable;
import io.leglock.protocol.codec.Encoder;
import io.leglock.protocol.codec.MalformedDataException;
import java.math.BigDecimal;
import java.math.RoundingMode;

/**
 * The decimal values of one tick and one lot, in which nodes count prices and quantities, and the
 * multiplier that turns their product into money.
 */
public record Units(BigDecimal tickSize, BigDecimal lotSize, BigDecimal multiplier)
    implements Encodable {
  /** Bounds the price of a named instrument, on both sides of zero. */
  public static final long MAX_TICKS = 1_000_000_000_000_000L;

  /** The units of every numbered symbol. */
  public static final Units NUMBERED =
      new Units(new BigDecimal("0.01"), BigDecimal.ONE, BigDecimal.ONE);

  public Units {
    tickSize = Decimals.normalizePositive("tickSize", tickSize);
    lotSize = Decimals.normalizePositive("lotSize", lotSize);
    multiplier = Decimals.normalizePositive("multiplier", multiplier);
  }

  public BigDecimal toPrice(long ticks) {
    return tickSize.multiply(BigDecimal.valueOf(ticks));
  }

  public BigDecimal toQuantity(long lots) {
    return Decimals.stripZeros(lotSize.multiply(BigDecimal.valueOf(lots)));
  }

  /** Returns quantity x multiplier x price, exactly. */
  public BigDecimal computeValue(long lots, long ticks) {
    return toQuantity(lots).multiply(multiplier).multiply(toPrice(ticks));
  }

  /** Throws {@link InvalidGroupException} instead of rounding. */
  public long toTicks(String field, BigDecimal price) {
    return divideExactly(field, price, "tick size", tickSize, -MAX_TICKS, MAX_TICKS);
  }

  /** Throws {@link InvalidGroupException} instead of rounding. */
  public long toLots(BigDecimal quantity) {
    return divideExactly("quantity", quantity, "lot size", lotSize, 1, Leg.MAX_QUANTITY);
  }

  private static long divideExactly(
      String field,
      BigDecimal value,
      String unitName,
      BigDecimal unit,
      long minCount,
      long maxCount) {
    BigDecimal min = unit.multiply(BigDecimal.valueOf(minCount));
    BigDecimal max = unit.multiply(BigDecimal.valueOf(maxCount));
    if (value.compareTo(min) < 0 || value.compareTo(max) > 0) {
      throw new InvalidGroupException(
          "%s %s is outside %s to %s"
              .formatted(field, Decimals.format(value), min.toPlainString(), max.toPlainString()));
    }
    // Dividing a value such as 1e-999999999 would take minutes.
    BigDecimal count =
        value.abs().compareTo(unit) < 0
            ? BigDecimal.ZERO
            : value.divide(unit, 0, RoundingMode.DOWN);
    if (count.multiply(unit).compareTo(value) != 0) {
      throw new InvalidGroupException(
          "%s %s is not a multiple of the %s %s"
              .formatted(field, Decimals.format(value), unitName, unit.toPlainString()));
    }
    return count.longValueExact();
  }

  @Override
  public void encode(Encoder out) {
    out.writeDecimal(tickSize).writeDecimal(lotSize).writeDecimal(multiplier);
  }

  public static Units decode(Decoder in) {
    try {
      return new Units(in.readDecimal(), in.readDecimal(), in.readDecimal());
    } catch (InvalidGroupException e) {
      throw new MalformedDataException(String.valueOf(e.getMessage()));
    }
  }
}
