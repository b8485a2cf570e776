package io.leglock.protocol.group;

import io.leglock.protocol.codec.Encoder;
import io.leglock.protocol.codec.LittleEndian;
import java.util.ArrayList;
import java.util.List;

/**
 * The fixed-width form of a {@link Fill}, which messages and log commands copy unchanged. It has no
 * units.
 *
 * <pre>
 * legIndex:i32  quantity:i32  priceTicks:i64
 * </pre>
 */
public final class FillLayout {
  public static final int BYTES = 16;

  /** The result of {@link #findInvalidLeg} for valid fills. */
  public static final int NO_LEG = -1;

  private static final int QUANTITY = 4;
  private static final int PRICE_TICKS = 8;

  private FillLayout() {}

  public static int getLegIndex(byte[] buffer, int offset) {
    return LittleEndian.getInt(buffer, offset);
  }

  public static int getQuantity(byte[] buffer, int offset) {
    return LittleEndian.getInt(buffer, offset + QUANTITY);
  }

  public static long getPriceTicks(byte[] buffer, int offset) {
    return LittleEndian.getLong(buffer, offset + PRICE_TICKS);
  }

  /** A {@code quantity} beyond 32 bits saturates, so that it stays invalid for every leg. */
  public static void writeFill(Encoder out, int legIndex, long quantity, long priceTicks) {
    int boundedQuantity = (int) Math.max(Integer.MIN_VALUE, Math.min(quantity, Integer.MAX_VALUE));
    out.writeFixedLong(LittleEndian.packInts(legIndex, boundedQuantity)).writeFixedLong(priceTicks);
  }

  /** Writes no count. */
  public static void writeFills(Encoder out, List<Fill> fills) {
    for (int index = 0; index < fills.size(); index++) {
      Fill fill = fills.get(index);
      writeFill(out, fill.legIndex(), fill.quantity(), fill.priceTicks());
    }
  }

  public static Fill toFill(byte[] buffer, int offset) {
    return new Fill(
        getLegIndex(buffer, offset), getQuantity(buffer, offset), getPriceTicks(buffer, offset));
  }

  public static List<Fill> toFills(byte[] buffer, int offset, int fillCount) {
    List<Fill> fills = new ArrayList<>(fillCount);
    for (int index = 0; index < fillCount; index++) {
      fills.add(toFill(buffer, offset + index * BYTES));
    }
    return fills;
  }

  /**
   * Returns {@link #NO_LEG} if the fills cover exactly the legs of {@code legMask}, each in full,
   * within its limit price and with at most {@code maxFillCount} fills. Otherwise returns the index
   * of the first leg that they do not cover, or of the first leg if a fill names another one.
   *
   * @param storedLegMask has the bit of each leg index that is stored from {@code legsOffset} on:
   *     -1 for a whole group, and {@code legMask} for one venue's legs
   */
  public static int findInvalidLeg(
      byte[] legs,
      int legsOffset,
      int storedLegMask,
      int legMask,
      byte[] fills,
      int fillsOffset,
      int fillCount,
      int maxFillCount) {
    int matchedCount = 0;
    for (int mask = legMask; mask != 0; mask &= mask - 1) {
      int legIndex = Integer.numberOfTrailingZeros(mask);
      int position = Integer.bitCount(storedLegMask & ((1 << legIndex) - 1));
      int legOffset = legsOffset + position * LegLayout.BYTES;
      int legFillCount = countValidFills(legs, legOffset, legIndex, fills, fillsOffset, fillCount);
      if (legFillCount == 0 || legFillCount > maxFillCount) {
        return legIndex;
      }
      matchedCount += legFillCount;
    }
    return matchedCount == fillCount ? NO_LEG : Integer.numberOfTrailingZeros(legMask);
  }

  /** Returns 0 unless the fills of the leg are all valid, and add up to its quantity. */
  private static int countValidFills(
      byte[] legs, int legOffset, int legIndex, byte[] fills, int fillsOffset, int fillCount) {
    Side side = LegLayout.getSide(legs, legOffset);
    long limitTicks = LegLayout.getLimitTicks(legs, legOffset);
    long remainingQuantity = LegLayout.getQuantity(legs, legOffset);
    int legFillCount = 0;
    for (int index = 0; index < fillCount; index++) {
      int offset = fillsOffset + index * BYTES;
      if (getLegIndex(fills, offset) == legIndex) {
        int quantity = getQuantity(fills, offset);
        if (quantity < 1 || !Leg.acceptsPrice(side, limitTicks, getPriceTicks(fills, offset))) {
          return 0;
        }
        remainingQuantity -= quantity;
        legFillCount++;
      }
    }
    return remainingQuantity == 0 ? legFillCount : 0;
  }
}
