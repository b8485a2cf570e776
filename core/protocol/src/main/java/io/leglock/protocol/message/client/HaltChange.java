package io.leglock.protocol.message.client;

import io.leglock.protocol.codec.Decoder;
import io.leglock.protocol.codec.Encodable;
import io.leglock.protocol.codec.Encoder;

/**
 * One change of a kill switch at one shard.
 *
 * @param author the name of a token
 * @param unixTimeMs by the clock of the shard's leader
 */
public record HaltChange(int account, boolean halted, String author, long unixTimeMs)
    implements Encodable {
  public static HaltChange getLater(HaltChange first, HaltChange second) {
    return second.unixTimeMs > first.unixTimeMs ? second : first;
  }

  @Override
  public void encode(Encoder out) {
    out.writeOptionalIndex(account).writeBoolean(halted).writeString(author).writeLong(unixTimeMs);
  }

  public static HaltChange decode(Decoder in) {
    return new HaltChange(in.readOptionalIndex(), in.readBoolean(), in.readString(), in.readLong());
  }
}
