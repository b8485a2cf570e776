package io.leglock.protocol.feed;

import io.leglock.protocol.codec.Decoder;
import io.leglock.protocol.codec.Encoder;
import io.leglock.protocol.group.FinalGroup;
import io.leglock.protocol.group.Group;
import io.leglock.protocol.group.GroupOutline;
import io.leglock.protocol.group.Outcome;
import io.leglock.protocol.group.Provenance;

/**
 * A reusable view of one outcome of the feed. It parses only what a caller asks for.
 *
 * <pre>
 * position (varint) | payload length (varint) | the archive's payload, which starts with a FinalGroup
 * </pre>
 */
public final class FeedEntry {
  private final Decoder payload = new Decoder(new byte[0]);
  private byte[] buffer = new byte[0];
  private int payloadOffset;
  private int payloadLength;
  private long position;

  /** Points this view at the next entry of {@code in}, and advances {@code in} past it. */
  public FeedEntry wrapNext(Decoder in) {
    long entryPosition = in.readLong();
    int length = in.readInt();
    return wrapPayload(entryPosition, in.getBuffer(), in.skipBytes(length), length);
  }

  public FeedEntry wrapPayload(long entryPosition, byte[] bytes, int offset, int length) {
    position = entryPosition;
    buffer = bytes;
    payloadOffset = offset;
    payloadLength = length;
    return this;
  }

  public long getPosition() {
    return position;
  }

  public int decodeAccount() {
    return FinalGroup.decodeAccount(openPayload());
  }

  public int decodeEpochDay() {
    return FinalGroup.decodeId(openPayload()).epochDay();
  }

  /** Returns 0 for an outcome of release 0.1.0. */
  public long decodeDecidedAtMs() {
    Decoder in = openPayload();
    in.readLong();
    Group.decode(in);
    Provenance provenance = Outcome.decodeWithoutFills(in).provenance();
    return provenance == null ? 0 : provenance.decidedAtMs();
  }

  /** Returns whether the group has a leg at {@code venue}. It parses with {@code outline}. */
  public boolean hasLegAt(int venue, GroupOutline outline) {
    Decoder in = openPayload();
    in.readLong();
    outline.readId(buffer, in.getPosition(), in.getRemainingByteCount());
    for (int legIndex = outline.readVenues() - 1; legIndex >= 0; legIndex--) {
      if (outline.getVenue(legIndex) == venue) {
        return true;
      }
    }
    return false;
  }

  public int getPayloadLength() {
    return payloadLength;
  }

  public FinalGroup decodeGroup() {
    return FinalGroup.decode(openPayload());
  }

  public void copyTo(Encoder out) {
    out.writeLong(position).writeInt(payloadLength).writeRaw(buffer, payloadOffset, payloadLength);
  }

  /** Writes an entry that holds {@code group}. */
  public static void writeGroup(Encoder out, long position, FinalGroup group) {
    out.writeLong(position).writeBytes(new Encoder().write(group).toByteArray());
  }

  private Decoder openPayload() {
    return payload.wrap(buffer, payloadOffset, payloadLength);
  }
}
