package io.leglock.transport;

import io.leglock.protocol.actor.Address;
import io.leglock.protocol.actor.Address.Role;
import io.leglock.protocol.codec.Decoder;
import io.leglock.protocol.codec.Encodable;
import io.leglock.protocol.codec.Encoder;

/**
 * Identifies one end of a connection. A client has an empty {@code clusterId} and index 0.
 *
 * <p>A later version may append fields, so a reader ignores the bytes after those that it knows.
 */
record Handshake(
    VersionRange versions,
    String clusterId,
    LinkRole role,
    int index,
    int lane,
    RecoveryFence.Times times)
    implements Encodable {
  static final int MAX_FRAME_BYTES = 1024;

  private static final LinkRole[] ROLES = LinkRole.values();

  Handshake(String clusterId, LinkRole role, Address sender, RecoveryFence.Times times) {
    this(VersionRange.SUPPORTED, clusterId, role, sender.index(), sender.lane(), times);
  }

  /** Returns the claimed address. That of a gateway has {@link Role#CLIENT}. */
  Address getSender() {
    return new Address(role.getActorRole(), index, lane);
  }

  @Override
  public void encode(Encoder out) {
    out.write(versions).writeString(clusterId).writeEnum(role).writeInt(index).writeInt(lane);
    times.encode(out);
  }

  /** Throws {@link LinkException} if the sender has no version in common with this process. */
  static Handshake decode(Decoder in) {
    VersionRange versions = VersionRange.decode(in);
    VersionRange.SUPPORTED.negotiateVersion(versions);
    return new Handshake(
        versions,
        in.readString(),
        in.readEnum(ROLES),
        in.readInt(),
        in.readInt(),
        RecoveryFence.Times.decode(in));
  }
}
