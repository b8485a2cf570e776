package io.leglock.protocol.message.commit;

import io.leglock.protocol.codec.Decoder;
import io.leglock.protocol.codec.Encoder;
import io.leglock.protocol.message.MessageType;

/** The receiver's message about this group exceeded the session throttle and was discarded. */
public record Throttled(int shard, long sequence) implements GroupMessage {

  @Override
  public MessageType getType() {
    return MessageType.THROTTLED;
  }

  @Override
  public void encode(Encoder out) {
    out.writeInt(shard).writeLong(sequence);
  }

  public static Throttled decode(Decoder in) {
    return new Throttled(in.readInt(), in.readLong());
  }
}
