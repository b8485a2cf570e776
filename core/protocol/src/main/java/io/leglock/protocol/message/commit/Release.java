package io.leglock.protocol.message.commit;

import io.leglock.protocol.codec.Decoder;
import io.leglock.protocol.codec.Encoder;
import io.leglock.protocol.message.MessageType;

/** Shard to venue: the group can never commit. The venue answers {@link Resolved}. */
public record Release(int shard, long sequence) implements GroupMessage {

  @Override
  public MessageType getType() {
    return MessageType.RELEASE;
  }

  @Override
  public void encode(Encoder out) {
    out.writeInt(shard).writeLong(sequence);
  }

  public static Release decode(Decoder in) {
    return new Release(in.readInt(), in.readLong());
  }
}
