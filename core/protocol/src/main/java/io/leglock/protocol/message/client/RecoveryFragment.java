package io.leglock.protocol.message.client;

import io.leglock.protocol.codec.Decoder;
import io.leglock.protocol.codec.Encodable;
import io.leglock.protocol.codec.Encoded;
import io.leglock.protocol.codec.Encoder;

/**
 * A part of an encoded {@link RecoveryChange} that exceeds the frame of a request.
 *
 * @param checksum of the whole change, which it identifies
 */
public record RecoveryFragment(
    long checksum, int offset, boolean isLast, Encoded<RecoveryChange> bytes) implements Encodable {
  @Override
  public void encode(Encoder out) {
    out.writeLong(checksum).writeInt(offset).writeBoolean(isLast).write(bytes);
  }

  static RecoveryFragment decode(Decoder in) {
    return new RecoveryFragment(
        in.readLong(),
        in.readInt(),
        in.readBoolean(),
        Encoded.copyRemaining(new Decoder(in.readBytes())));
  }
}
