package io.leglock.protocol.group;

import io.leglock.protocol.codec.Decoder;
import io.leglock.protocol.codec.Encodable;
import io.leglock.protocol.codec.Encoder;

/** A group with its shard sequence number and its outcome. */
public record FinalGroup(long sequence, Group group, Outcome outcome) implements Encodable {

  @Override
  public void encode(Encoder out) {
    out.writeLong(sequence).write(group).write(outcome);
  }

  /** Decodes a final group only as far as its ID. */
  public static GroupId decodeId(Decoder in) {
    in.readLong();
    return GroupId.decode(in);
  }

  public static FinalGroup decode(Decoder in) {
    return new FinalGroup(in.readLong(), Group.decode(in), Outcome.decode(in));
  }
}
