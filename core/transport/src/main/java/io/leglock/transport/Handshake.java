package io.leglock.transport;

import io.leglock.protocol.actor.Address;
import io.leglock.protocol.actor.Address.Role;
import io.leglock.protocol.codec.Decoder;
import io.leglock.protocol.codec.Encodable;
import io.leglock.protocol.codec.Encoder;

/** Identifies one end of a connection. A client has an empty {@code clusterId} and index 0. */
record Handshake(String clusterId, Address sender, RecoveryFence.Times times) implements Encodable {
  static final int VERSION = 6;
  static final int MAX_FRAME_BYTES = 1024;

  private static final Role[] ROLES = Role.values();

  @Override
  public void encode(Encoder out) {
    out.writeInt(VERSION)
        .writeString(clusterId)
        .writeEnum(sender.role())
        .writeInt(sender.index())
        .writeInt(sender.lane());
    times.encode(out);
  }

  static Handshake decode(Decoder in) {
    int version = in.readInt();
    if (version != VERSION) {
      throw new LinkException(
          LinkError.WRONG_VERSION, "wire version is " + version + ": expected " + VERSION);
    }
    return new Handshake(
        in.readString(),
        new Address(in.readEnum(ROLES), in.readInt(), in.readInt()),
        RecoveryFence.Times.decode(in));
  }
}
