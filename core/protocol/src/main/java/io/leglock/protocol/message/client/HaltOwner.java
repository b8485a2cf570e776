package io.leglock.protocol.message.client;

import io.leglock.protocol.access.Role;
import io.leglock.protocol.codec.Decoder;
import io.leglock.protocol.codec.Encodable;
import io.leglock.protocol.codec.Encoder;

/**
 * The highest role that has turned on the kill switch of {@code account} since it was last off. A
 * halt without an owner is an admin's.
 */
public record HaltOwner(int account, Role role) implements Encodable {
  @Override
  public void encode(Encoder out) {
    out.writeOptionalIndex(account).writeEnum(role);
  }

  public static HaltOwner decode(Decoder in) {
    return new HaltOwner(in.readOptionalIndex(), in.readEnum(Role.values()));
  }
}
