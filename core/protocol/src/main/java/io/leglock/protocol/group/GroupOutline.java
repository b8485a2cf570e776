package io.leglock.protocol.group;

import io.leglock.protocol.codec.Decoder;
import java.util.Arrays;

/** A reusable parser of the ID and the venues of what {@link Group#encode} wrote. */
public final class GroupOutline {
  /** The varints of a leg after its venue. */
  private static final int SKIPPED_FIELD_COUNT = 3;

  private final Decoder in = new Decoder(new byte[0]);
  private final IdView id = new IdView();
  private int[] venues = new int[Group.MAX_LEG_COUNT];

  /** Parses the ID, which is valid until the next call or until the bytes change. */
  public IdView readId(byte[] buffer, int offset, int length) {
    return id.wrapEncoded(in.wrap(buffer, offset, length));
  }

  /** Follows {@link #readId}. Parses the venue of each leg, and returns the leg count. */
  public int readVenues() {
    int legCount = in.readInt() & ~Group.NET_COST_FLAG;
    for (int legIndex = 0; legIndex < legCount; legIndex++) {
      if (legIndex == venues.length) {
        venues = Arrays.copyOf(venues, 2 * legIndex);
      }
      venues[legIndex] = in.readInt();
      skipVarints();
    }
    return legCount;
  }

  public int getVenue(int legIndex) {
    return venues[legIndex];
  }

  /** Only the last byte of a varint is non-negative. */
  private void skipVarints() {
    byte[] buffer = in.getBuffer();
    int end = in.getPosition();
    for (int count = 0; count < SKIPPED_FIELD_COUNT; end++) {
      count += 1 + (buffer[end] >> 7);
    }
    in.skipBytes(end - in.getPosition());
  }
}
