package io.leglock.protocol.group;

import io.leglock.protocol.codec.Decoder;
import io.leglock.protocol.codec.Encodable;
import io.leglock.protocol.codec.Encoder;
import java.util.List;

/** One venue's legs of a group, which it locks together or not at all. */
public record VenueOrder(GroupId id, List<IndexedLeg> legs) implements Encodable {

  @Override
  public void encode(Encoder out) {
    out.write(id).writeList(legs);
  }

  public static VenueOrder decode(Decoder in) {
    return new VenueOrder(GroupId.decode(in), in.readList(IndexedLeg::decode));
  }
}
