package io.leglock.protocol.group;

import io.leglock.protocol.codec.Decoder;
import io.leglock.protocol.codec.Encodable;
import io.leglock.protocol.codec.Encoder;
import io.leglock.protocol.codec.MalformedDataException;
import java.util.List;

/**
 * What a FIX message says beside the terms of its group. No comparison of terms includes it.
 *
 * @param clientOrderIds one for each leg, or none if the group did not come over FIX
 * @param unpricedLegMask has the bit of each leg whose limit was omitted, rather than given as the
 *     widest price
 */
public record OrderDetails(List<String> clientOrderIds, int unpricedLegMask) implements Encodable {
  public static final OrderDetails NONE = new OrderDetails(List.of(), 0);

  private static final int MAX_ID_LENGTH = 64;

  public OrderDetails {
    if (clientOrderIds.size() > Group.MAX_LEG_COUNT
        || clientOrderIds.stream().anyMatch(id -> id.length() > MAX_ID_LENGTH)) {
      throw new MalformedDataException(
          "clientOrderIds must be at most %d IDs of at most %d characters"
              .formatted(Group.MAX_LEG_COUNT, MAX_ID_LENGTH));
    }
  }

  public boolean isEmpty() {
    return unpricedLegMask == 0 && clientOrderIds.isEmpty();
  }

  public boolean isUnpriced(int legIndex) {
    return (unpricedLegMask & (1 << legIndex)) != 0;
  }

  @Override
  public void encode(Encoder out) {
    out.writeInt(clientOrderIds.size());
    clientOrderIds.forEach(out::writeString);
    out.writeInt(unpricedLegMask);
  }

  public static OrderDetails decode(Decoder in) {
    return new OrderDetails(in.readList(Decoder::readString), in.readInt());
  }
}
