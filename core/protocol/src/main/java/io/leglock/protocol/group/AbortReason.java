package io.leglock.protocol.group;

import io.leglock.protocol.codec.Decoder;
import io.leglock.protocol.codec.Encodable;
import io.leglock.protocol.codec.Encoder;
import io.leglock.protocol.codec.MalformedDataException;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * The cause of an abort. {@code legIndex} and {@code venue} are -1 if no single leg caused it.
 *
 * @param availableQuantity with NO_LIQUIDITY or LIQUIDITY_LOCKED, what the leg could have locked
 *     within its limit price, if its venue said. A venue states it in lots, in its {@code Refusal}.
 * @param quotedNetCost with NET_LIMIT_EXCEEDED, what the locked fills would have cost
 */
public record AbortReason(
    AbortCode code,
    int legIndex,
    int venue,
    @Nullable BigDecimal availableQuantity,
    @Nullable BigDecimal quotedNetCost)
    implements Encodable {
  /** Set in the encoded code if that amount follows the venue. */
  private static final int AVAILABLE_QUANTITY_FLAG = 1 << 5;

  private static final int NET_COST_FLAG = 1 << 6;

  /** An amount is a sum of products of three units, so a long cannot hold every one. */
  private static final int MAX_AMOUNT_SCALE = 3 * Decoder.MAX_DECIMAL_DIGITS;

  private static final int MAX_AMOUNT_BYTES = 64;
  private static final AbortCode[] CODES = AbortCode.values();

  public AbortReason(AbortCode code, int legIndex, int venue) {
    this(code, legIndex, venue, null, null);
  }

  public static AbortReason of(AbortCode code) {
    return new AbortReason(code, -1, -1);
  }

  public static AbortReason ofExceededNetLimit(BigDecimal quotedNetCost) {
    return new AbortReason(AbortCode.NET_LIMIT_EXCEEDED, -1, -1, null, quotedNetCost);
  }

  public AbortReason withAvailableQuantity(BigDecimal quantity) {
    return new AbortReason(code, legIndex, venue, quantity, quotedNetCost);
  }

  @Override
  public String toString() {
    return formatText(NameFormat.VENUE::format) + formatAmounts();
  }

  /** Returns the code, the leg and the venue. */
  public String formatText(IntFunction<String> venueFormatter) {
    return legIndex < 0
        ? code.name()
        : code + " on leg " + legIndex + " at " + venueFormatter.apply(venue);
  }

  /** Returns a suffix for {@link #formatText}, such as " with availableQuantity 250", or "". */
  public String formatAmounts() {
    return formatAmount("availableQuantity", availableQuantity)
        + formatAmount("quotedNetCost", quotedNetCost);
  }

  private static String formatAmount(String field, @Nullable BigDecimal amount) {
    return amount == null ? "" : " with " + field + " " + amount.toPlainString();
  }

  @Override
  @SuppressWarnings("EnumOrdinal")
  public void encode(Encoder out) {
    int flags =
        (availableQuantity == null ? 0 : AVAILABLE_QUANTITY_FLAG)
            | (quotedNetCost == null ? 0 : NET_COST_FLAG);
    out.writeInt(code.ordinal() | flags).writeOptionalIndex(legIndex).writeOptionalIndex(venue);
    writeAmount(out, availableQuantity);
    writeAmount(out, quotedNetCost);
  }

  private static void writeAmount(Encoder out, @Nullable BigDecimal amount) {
    if (amount != null) {
      out.writeBytes(amount.unscaledValue().toByteArray()).writeInt(amount.scale());
    }
  }

  public static AbortReason decode(Decoder in) {
    int header = in.readInt();
    int ordinal = header & ~(AVAILABLE_QUANTITY_FLAG | NET_COST_FLAG);
    if (ordinal >= CODES.length) {
      throw new MalformedDataException("unknown AbortCode code " + ordinal);
    }
    return new AbortReason(
        CODES[ordinal],
        in.readOptionalIndex(),
        in.readOptionalIndex(),
        (header & AVAILABLE_QUANTITY_FLAG) == 0 ? null : readAmount(in),
        (header & NET_COST_FLAG) == 0 ? null : readAmount(in));
  }

  private static BigDecimal readAmount(Decoder in) {
    byte[] unscaled = in.readBytes();
    int scale = in.readInt();
    if (unscaled.length == 0 || unscaled.length > MAX_AMOUNT_BYTES || scale > MAX_AMOUNT_SCALE) {
      throw new MalformedDataException(
          "an amount has %d bytes and scale %d: expected 1 to %d bytes, and a scale of at most %d"
              .formatted(unscaled.length, scale, MAX_AMOUNT_BYTES, MAX_AMOUNT_SCALE));
    }
    return new BigDecimal(new BigInteger(unscaled), scale);
  }
}
