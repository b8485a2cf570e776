package io.leglock.protocol.message.commit;

import io.leglock.protocol.codec.Decoder;
import io.leglock.protocol.codec.Encoder;
import io.leglock.protocol.codec.LittleEndian;
import io.leglock.protocol.codec.MalformedDataException;
import io.leglock.protocol.group.Group;
import io.leglock.protocol.group.IdLayout;
import io.leglock.protocol.group.IndexedLeg;
import io.leglock.protocol.group.LegLayout;
import io.leglock.protocol.group.VenueOrder;
import io.leglock.protocol.message.Message;
import io.leglock.protocol.message.MessageType;
import io.leglock.protocol.paxos.Witnesses;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Reads a {@link Reserve} in place, and is valid until the bytes that it wraps change.
 *
 * <pre>
 * {@link GroupKeyLayout}  ttlMs:i32  earliestArrivalNs:i64  leaseLeftMs:i32  legMask:u16
 * venueCount:u8  hasWitness:u8  clockId:i64
 * {@link IdLayout}
 * a {@link LegLayout} for each bit of legMask, which is the leg's index in its group
 * venue:u16 for each participant
 * witness + 1:u16 if hasWitness is 1
 * </pre>
 */
public final class ReserveView implements GroupMessage {
  private static final int TTL_MS = GroupKeyLayout.BYTES;
  private static final int EARLIEST_ARRIVAL_NS = 16;
  private static final int LEASE_LEFT_MS = 24;
  private static final int LEG_MASK = 28;
  private static final int VENUE_COUNT = 30;
  private static final int HAS_WITNESS = 31;
  private static final int CLOCK_ID = 32;
  private static final int HEADER_BYTES = 40;

  private byte[] buffer = new byte[0];
  private int offset;
  private int legsOffset;
  private int venuesOffset;
  private int endOffset;
  private @Nullable VenueOrder order;
  private boolean ownsBytes;

  /** Returns {@code reserve} if it is a view, and otherwise a copy. Its type must be RESERVE. */
  public static ReserveView of(Message reserve) {
    return reserve instanceof ReserveView view
        ? view
        : ofOwnedBytes(new Encoder().write(reserve).toByteArray());
  }

  /** Returns a view with its own copy of the bytes, which the caller may retain. */
  public ReserveView toOwningView() {
    if (ownsBytes) {
      return this;
    }
    ReserveView copy = ofOwnedBytes(Arrays.copyOfRange(buffer, offset, endOffset));
    copy.order = order;
    return copy;
  }

  private static ReserveView ofOwnedBytes(byte[] bytes) {
    ReserveView view = new ReserveView().wrap(new Decoder(bytes));
    view.ownsBytes = true;
    return view;
  }

  /** Writes the fields that precede the ID. */
  static void writeHeader(
      Encoder out,
      int shard,
      long sequence,
      int ttlMs,
      long earliestArrivalNs,
      int leaseLeftMs,
      long clockId,
      int legMask,
      int venueCount,
      int witness) {
    int offset = GroupKeyLayout.writeHeader(out, HEADER_BYTES, shard, sequence);
    byte[] buffer = out.getBuffer();
    LittleEndian.putInt(buffer, offset + TTL_MS, ttlMs);
    LittleEndian.putLong(buffer, offset + EARLIEST_ARRIVAL_NS, earliestArrivalNs);
    LittleEndian.putInt(buffer, offset + LEASE_LEFT_MS, leaseLeftMs);
    LittleEndian.putShort(buffer, offset + LEG_MASK, legMask);
    buffer[offset + VENUE_COUNT] = (byte) venueCount;
    buffer[offset + HAS_WITNESS] = (byte) (witness == Witnesses.DEFAULT ? 0 : 1);
    LittleEndian.putLong(buffer, offset + CLOCK_ID, clockId);
  }

  /** A cluster has far fewer than 65,536 venues. */
  /** A witness other than the default one follows the venues. */
  static void writeWitness(Encoder out, int witness) {
    if (witness != Witnesses.DEFAULT) {
      writeVenue(out, witness - Witnesses.NONE);
    }
  }

  static void writeVenue(Encoder out, int venue) {
    int offset = out.claimBytes(Short.BYTES);
    LittleEndian.putShort(out.getBuffer(), offset, venue);
  }

  /** Consumes and validates the fields of a RESERVE, so that no accessor throws. */
  public ReserveView wrap(Decoder in) {
    order = null;
    ownsBytes = false;
    buffer = in.getBuffer();
    offset = GroupKeyLayout.skipHeader(in, HEADER_BYTES);
    GroupKeyLayout.requireNonNegative("ttlMs", getTtlMs());
    GroupKeyLayout.requireNonNegative("leaseLeftMs", getLeaseLeftMs());
    if (getLegMask() == 0 || getLegMask() >> Group.MAX_LEG_COUNT != 0) {
      throw new MalformedDataException(
          "legMask is " + getLegMask() + ": expected 1 to " + ((1 << Group.MAX_LEG_COUNT) - 1));
    }
    IdLayout.skipId(in);
    legsOffset = in.skipBytes(getLegCount() * LegLayout.BYTES);
    venuesOffset = in.skipBytes(getVenueCount() * Short.BYTES);
    int witnessCount = buffer[offset + HAS_WITNESS];
    if (witnessCount != 0 && witnessCount != 1) {
      throw new MalformedDataException("hasWitness is " + witnessCount + ": expected 0 or 1");
    }
    in.skipBytes(witnessCount * Short.BYTES);
    endOffset = in.getPosition();
    for (int legOffset = legsOffset; legOffset < venuesOffset; legOffset += LegLayout.BYTES) {
      GroupKeyLayout.requireNonNegative("venue", LegLayout.getVenue(buffer, legOffset));
      GroupKeyLayout.requireNonNegative("symbol", LegLayout.getSymbol(buffer, legOffset));
    }
    return this;
  }

  @Override
  public MessageType getType() {
    return MessageType.RESERVE;
  }

  @Override
  public int shard() {
    return GroupKeyLayout.getShard(buffer, offset);
  }

  @Override
  public long sequence() {
    return GroupKeyLayout.getSequence(buffer, offset);
  }

  public int getTtlMs() {
    return LittleEndian.getInt(buffer, offset + TTL_MS);
  }

  public long getEarliestArrivalNs() {
    return LittleEndian.getLong(buffer, offset + EARLIEST_ARRIVAL_NS);
  }

  public long getClockId() {
    return LittleEndian.getLong(buffer, offset + CLOCK_ID);
  }

  public int getLeaseLeftMs() {
    return LittleEndian.getInt(buffer, offset + LEASE_LEFT_MS);
  }

  /** Returns the array that the offsets of this view refer to. */
  public byte[] getBuffer() {
    return buffer;
  }

  public int getIdOffset() {
    return offset + HEADER_BYTES;
  }

  public int getLegsOffset() {
    return legsOffset;
  }

  /** Returns a bit for each of the group's leg indexes that the receiver trades. */
  public int getLegMask() {
    return LittleEndian.getUnsignedShort(buffer, offset + LEG_MASK);
  }

  public int getLegCount() {
    return Integer.bitCount(getLegMask());
  }

  /** Returns the index in its group of the leg at {@code position}, below {@link #getLegCount}. */
  public int getLegIndex(int position) {
    int mask = getLegMask();
    for (int skipped = 0; skipped < position; skipped++) {
      mask &= mask - 1;
    }
    return Integer.numberOfTrailingZeros(mask);
  }

  /** Returns the offset of the {@link LegLayout} at {@code position}. */
  public int getLegOffset(int position) {
    return legsOffset + position * LegLayout.BYTES;
  }

  public int getVenueCount() {
    return Byte.toUnsignedInt(buffer[offset + VENUE_COUNT]);
  }

  /** Returns the participant at {@code index}, which is below {@link #getVenueCount}. */
  public int getVenue(int index) {
    return LittleEndian.getUnsignedShort(buffer, venuesOffset + index * Short.BYTES);
  }

  public int getWitness() {
    return buffer[offset + HAS_WITNESS] == 0
        ? Witnesses.DEFAULT
        : getVenue(getVenueCount()) + Witnesses.NONE;
  }

  public int[] copyVenues() {
    int[] venues = new int[getVenueCount()];
    for (int index = 0; index < venues.length; index++) {
      venues[index] = getVenue(index);
    }
    return venues;
  }

  public List<Integer> getVenues() {
    return Arrays.stream(copyVenues()).boxed().toList();
  }

  /** Returns an immutable order, which may outlive this view. */
  public VenueOrder getOrder() {
    if (order == null) {
      List<IndexedLeg> legs = new ArrayList<>(getLegCount());
      for (int position = 0; position < getLegCount(); position++) {
        legs.add(
            new IndexedLeg(getLegIndex(position), LegLayout.toLeg(buffer, getLegOffset(position))));
      }
      order = new VenueOrder(IdLayout.toId(buffer, getIdOffset()), legs);
    }
    return order;
  }

  @Override
  public Reserve toRecord() {
    return new Reserve(
        shard(),
        sequence(),
        getOrder(),
        getTtlMs(),
        getEarliestArrivalNs(),
        getLeaseLeftMs(),
        getVenues(),
        getClockId(),
        getWitness());
  }

  @Override
  public void encode(Encoder out) {
    out.writeRaw(buffer, offset, endOffset - offset);
  }

  @Override
  public String toString() {
    return toRecord().toString();
  }
}
