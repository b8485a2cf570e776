package io.leglock.protocol.message.client;

import io.leglock.protocol.codec.Decoder;
import io.leglock.protocol.codec.Encodable;
import io.leglock.protocol.codec.Encoder;

/**
 * A kill switch that is on.
 *
 * @param account an account, or -1 for the separate switch that covers all accounts
 * @param haltId grows each time that the switch is turned on, even while it is on
 */
public record Halt(int account, long haltId) implements Encodable {
  @Override
  public void encode(Encoder out) {
    out.writeOptionalIndex(account).writeLong(haltId);
  }

  public static Halt decode(Decoder in) {
    return new Halt(in.readOptionalIndex(), in.readLong());
  }
}
