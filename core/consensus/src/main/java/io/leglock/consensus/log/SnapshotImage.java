package io.leglock.consensus.log;

import io.leglock.protocol.codec.Decoder;
import io.leglock.protocol.codec.Encodable;
import io.leglock.protocol.codec.Encoder;

/** The state machine's {@code data} and the membership after the entry at {@code position}. */
public @SuppressWarnings("ArrayRecordComponent") record SnapshotImage(
    LogPosition position, Membership membership, byte[] data) implements Encodable {
  @Override
  public void encode(Encoder out) {
    out.write(position).write(membership).writeBytes(data);
  }

  public static SnapshotImage decode(Decoder in) {
    return new SnapshotImage(LogPosition.decode(in), Membership.decode(in), in.readBytes());
  }
}
