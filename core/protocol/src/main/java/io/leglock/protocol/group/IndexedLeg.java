package io.leglock.protocol.group;

import io.leglock.protocol.codec.Decoder;
import io.leglock.protocol.codec.Encodable;
import io.leglock.protocol.codec.Encoder;

/** A leg with its index in the submitted group. */
public record IndexedLeg(int index, Leg leg) implements Encodable {

  @Override
  public void encode(Encoder out) {
    out.writeInt(index).write(leg);
  }

  public static IndexedLeg decode(Decoder in) {
    return new IndexedLeg(in.readInt(), Leg.decode(in));
  }
}
