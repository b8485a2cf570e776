package io.leglock.protocol.message.commit;

import io.leglock.protocol.codec.Decoder;
import io.leglock.protocol.codec.Encoder;
import io.leglock.protocol.message.MessageType;

/** Venue to shard: the lock's TTL has ended. It promises nothing. */
public record Inquiry(int shard, long sequence) implements GroupMessage {

  @Override
  public MessageType getType() {
    return MessageType.INQUIRY;
  }

  @Override
  public void encode(Encoder out) {
    out.writeInt(shard).writeLong(sequence);
  }

  public static Inquiry decode(Decoder in) {
    return new Inquiry(in.readInt(), in.readLong());
  }
}
