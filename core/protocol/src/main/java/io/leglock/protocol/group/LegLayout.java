package io.leglock.protocol.group;

import io.leglock.protocol.codec.Encoder;
import io.leglock.protocol.codec.LittleEndian;

/**
 * The fixed-width form of a {@link Leg}, which messages and log commands copy unchanged. Any bytes
 * give a leg, whose values {@link Catalog} validates.
 *
 * <pre>
 * venue:i32  symbolCode*2+sideBit:i32  quantity:i64  limitTicks:i64
 * </pre>
 */
public final class LegLayout {
  public static final int BYTES = 24;

  private static final int CODES = 4;
  private static final int QUANTITY = 8;
  private static final int LIMIT_TICKS = 16;

  private LegLayout() {}

  public static int getVenue(byte[] buffer, int offset) {
    return LittleEndian.getInt(buffer, offset);
  }

  public static int getSymbol(byte[] buffer, int offset) {
    return Leg.toSymbol(getSymbolCode(buffer, offset));
  }

  /** See {@link Leg#getSymbolCode}. */
  public static int getSymbolCode(byte[] buffer, int offset) {
    return LittleEndian.getInt(buffer, offset + CODES) >> 1;
  }

  /** See {@link Leg#getSideBit}. */
  public static int getSideBit(byte[] buffer, int offset) {
    return buffer[offset + CODES] & 1;
  }

  public static Side getSide(byte[] buffer, int offset) {
    return Leg.toSide(getSymbolCode(buffer, offset), getSideBit(buffer, offset));
  }

  public static boolean isBuy(byte[] buffer, int offset) {
    return getSide(buffer, offset) == Side.BUY;
  }

  public static long getQuantity(byte[] buffer, int offset) {
    return LittleEndian.getLong(buffer, offset + QUANTITY);
  }

  public static long getLimitTicks(byte[] buffer, int offset) {
    return LittleEndian.getLong(buffer, offset + LIMIT_TICKS);
  }

  public static void writeLeg(Encoder out, Leg leg) {
    int codes = (leg.getSymbolCode() << 1) | leg.getSideBit();
    out.writeFixedLong(LittleEndian.packInts(leg.venue(), codes))
        .writeFixedLong(leg.quantity())
        .writeFixedLong(leg.limitTicks());
  }

  public static void copyLeg(byte[] source, int sourceOffset, byte[] target, int targetOffset) {
    for (int offset = 0; offset < BYTES; offset += Long.BYTES) {
      LittleEndian.putLong(
          target, targetOffset + offset, LittleEndian.getLong(source, sourceOffset + offset));
    }
  }

  public static Leg toLeg(byte[] buffer, int offset) {
    return Leg.ofCodes(
        getVenue(buffer, offset),
        getSymbolCode(buffer, offset),
        getSideBit(buffer, offset),
        getQuantity(buffer, offset),
        getLimitTicks(buffer, offset));
  }
}
