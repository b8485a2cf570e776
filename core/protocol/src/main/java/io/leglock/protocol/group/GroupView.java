package io.leglock.protocol.group;

import io.leglock.protocol.codec.Decoder;
import io.leglock.protocol.codec.Encodable;
import io.leglock.protocol.codec.Encoder;
import io.leglock.protocol.codec.LittleEndian;
import io.leglock.protocol.codec.MalformedDataException;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * A reusable view of a {@link Group} in its fixed-width form, valid until those bytes change.
 * {@link Catalog} validates its values and its leg count.
 *
 * <pre>
 * legCount:i32  netCostScale:i32, or -1 without maxNetCost  unscaledNetCost:i64
 * {@link IdLayout}  a {@link LegLayout} for each leg
 * </pre>
 */
public final class GroupView implements GroupTerms, Encodable {
  private static final int NET_COST_SCALE = 4;
  private static final int UNSCALED_NET_COST = 8;
  private static final int ID = 16;
  private static final int NO_NET_COST = -1;
  private static final long MAX_UNSCALED_VALUE = 999_999_999_999_999_999L;

  private final IdView id = new IdView();
  private byte[] buffer = new byte[0];
  private int offset;
  private int legsOffset;
  private int legCount;
  private boolean isIdWrapped;

  /** Returns a view of {@code group} that has its own bytes. */
  public static GroupView of(Group group) {
    Encoder out = new Encoder();
    writeLayout(out, group);
    return new GroupView().wrap(out.getBuffer(), 0);
  }

  public static void writeLayout(Encoder out, Group group) {
    BigDecimal maxNetCost = group.maxNetCost();
    out.writeFixedInt(group.legs().size())
        .writeFixedInt(maxNetCost == null ? NO_NET_COST : maxNetCost.scale())
        .writeFixedLong(maxNetCost == null ? 0 : maxNetCost.unscaledValue().longValueExact());
    IdLayout.writeId(out, group.id());
    for (int legIndex = 0; legIndex < group.legs().size(); legIndex++) {
      LegLayout.writeLeg(out, group.legs().get(legIndex));
    }
  }

  /** Consumes the next group of {@code in}. No accessor throws afterwards. */
  public GroupView wrap(Decoder in) {
    int start = in.skipBytes(ID);
    IdLayout.skipId(in);
    wrap(in.getBuffer(), start);
    if (legCount < 0 || legCount > in.getRemainingByteCount() / LegLayout.BYTES) {
      throw new MalformedDataException(
          "legCount is " + legCount + ", but " + in.getRemainingByteCount() + " bytes remain");
    }
    in.skipBytes(legCount * LegLayout.BYTES);
    if (hasMaxNetCost() ? !isNormalized() : getUnscaledNetCost() != 0) {
      throw new MalformedDataException(
          "maxNetCost has unscaled value %d and scale %d: expected at most %d digits and no trailing zero"
              .formatted(getUnscaledNetCost(), getNetCostScale(), Decoder.MAX_DECIMAL_DIGITS));
    }
    return this;
  }

  /** Wraps bytes that {@link #wrap(Decoder)} has accepted. */
  public GroupView wrap(byte[] bytes, int start) {
    buffer = bytes;
    offset = start;
    legCount = LittleEndian.getInt(bytes, start);
    legsOffset = start + ID + IdLayout.getByteCount(bytes, start + ID);
    isIdWrapped = false;
    return this;
  }

  /** See {@link Decimals#normalize}. */
  private boolean isNormalized() {
    long unscaled = getUnscaledNetCost();
    int scale = getNetCostScale();
    return unscaled >= -MAX_UNSCALED_VALUE
        && unscaled <= MAX_UNSCALED_VALUE
        && (scale == 0 || (scale > 0 && scale <= Decoder.MAX_DECIMAL_DIGITS && unscaled % 10 != 0));
  }

  /** Returns a copy of the bytes, for {@link #wrap(byte[], int)}. */
  public byte[] toByteArray() {
    return Arrays.copyOfRange(buffer, offset, offset + getByteCount());
  }

  public byte[] getBuffer() {
    return buffer;
  }

  public int getOffset() {
    return offset;
  }

  public int getByteCount() {
    return getLegOffset(legCount) - offset;
  }

  public int getIdOffset() {
    return offset + ID;
  }

  public int getLegOffset(int legIndex) {
    return legsOffset + legIndex * LegLayout.BYTES;
  }

  @Override
  public IdView id() {
    if (!isIdWrapped) {
      isIdWrapped = true;
      id.wrapLayout(buffer, offset + ID);
    }
    return id;
  }

  public int getAccount() {
    return IdLayout.getAccount(buffer, offset + ID);
  }

  @Override
  public int getLegCount() {
    return legCount;
  }

  @Override
  public int getVenue(int legIndex) {
    return LegLayout.getVenue(buffer, getLegOffset(legIndex));
  }

  @Override
  public int getSymbol(int legIndex) {
    return LegLayout.getSymbol(buffer, getLegOffset(legIndex));
  }

  public Side getSide(int legIndex) {
    return LegLayout.getSide(buffer, getLegOffset(legIndex));
  }

  @Override
  public long getQuantity(int legIndex) {
    return LegLayout.getQuantity(buffer, getLegOffset(legIndex));
  }

  @Override
  public long getLimitTicks(int legIndex) {
    return LegLayout.getLimitTicks(buffer, getLegOffset(legIndex));
  }

  /** Returns the bit of each leg index at {@code venue}. */
  public int getLegMask(int venue) {
    int legMask = 0;
    for (int legIndex = 0; legIndex < legCount; legIndex++) {
      legMask |= (getVenue(legIndex) == venue ? 1 : 0) << legIndex;
    }
    return legMask;
  }

  /** See {@link Group#isNetPriced}. */
  public boolean isNetPriced(int legIndex) {
    return hasMaxNetCost()
        && getLimitTicks(legIndex)
            == Leg.getWidestLimitTicks(getSymbol(legIndex), getSide(legIndex));
  }

  @Override
  public boolean hasMaxNetCost() {
    return getNetCostScale() != NO_NET_COST;
  }

  public long getUnscaledNetCost() {
    return LittleEndian.getLong(buffer, offset + UNSCALED_NET_COST);
  }

  public int getNetCostScale() {
    return LittleEndian.getInt(buffer, offset + NET_COST_SCALE);
  }

  public Leg toLeg(int legIndex) {
    return LegLayout.toLeg(buffer, getLegOffset(legIndex));
  }

  @Override
  public Group toGroup() {
    List<Leg> legs = new ArrayList<>(legCount);
    for (int legIndex = 0; legIndex < legCount; legIndex++) {
      legs.add(toLeg(legIndex));
    }
    return new Group(
        id().toId(),
        legs,
        hasMaxNetCost() ? BigDecimal.valueOf(getUnscaledNetCost(), getNetCostScale()) : null);
  }

  /** Writes the compact form of a valid group, as {@link Group#encode} does. */
  @Override
  public void encode(Encoder out) {
    Group.writeHeader(out, this);
    for (int legIndex = 0; legIndex < legCount; legIndex++) {
      int legOffset = getLegOffset(legIndex);
      Leg.writeFields(
          out,
          LegLayout.getVenue(buffer, legOffset),
          LegLayout.getSymbolCode(buffer, legOffset),
          LegLayout.getSideBit(buffer, legOffset),
          LegLayout.getQuantity(buffer, legOffset),
          LegLayout.getLimitTicks(buffer, legOffset));
    }
    if (hasMaxNetCost()) {
      out.writeLong(getUnscaledNetCost()).writeInt(getNetCostScale());
    }
  }
}
