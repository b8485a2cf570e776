package io.leglock.protocol.group;

import io.leglock.protocol.codec.Decoder;
import io.leglock.protocol.codec.Encodable;
import io.leglock.protocol.codec.Encoded;
import io.leglock.protocol.codec.Encoder;
import org.jspecify.annotations.Nullable;

/** A group with its shard sequence number and its outcome, as a shard keeps it forever. */
public record FinalGroup(long sequence, Group group, Outcome outcome) implements Encodable {

  @Override
  public void encode(Encoder out) {
    out.writeLong(sequence).write(group).write(outcome);
  }

  /** Returns the binary form of the final group with these parts, without decoding them. */
  public static Encodable joinParts(long sequence, Encoded<Group> group, Encoded<Outcome> outcome) {
    return out -> outcome.copyTo(group.copyTo(out.writeLong(sequence)));
  }

  /** Decodes a final group only as far as its ID. */
  public static GroupId decodeId(Decoder in) {
    in.readLong();
    return GroupId.decode(in);
  }

  public static FinalGroup decode(Decoder in) {
    return new FinalGroup(in.readLong(), Group.decode(in), Outcome.decode(in));
  }

  /**
   * Decodes a group that has a leg at {@code venue} and a sequence of at least {@code minSequence}.
   * For any other it stops early and returns null.
   */
  public static @Nullable FinalGroup decodeIfAtVenue(Decoder in, long minSequence, int venue) {
    long sequence = in.readLong();
    if (sequence >= minSequence) {
      Group group = Group.decode(in);
      for (Leg leg : group.legs()) {
        if (leg.venue() == venue) {
          return new FinalGroup(sequence, group, Outcome.decode(in));
        }
      }
    }
    return null;
  }
}
