package io.leglock.protocol.message.commit;

import io.leglock.protocol.codec.Decoder;
import io.leglock.protocol.codec.Encoder;
import io.leglock.protocol.message.MessageType;

/**
 * The group has a logged outcome and, if that is COMMIT, every venue has acknowledged it. A venue
 * that has completed its replay and still holds the lock therefore releases it.
 */
public record Forgotten(int shard, long sequence) implements GroupMessage {

  @Override
  public MessageType getType() {
    return MessageType.FORGOTTEN;
  }

  @Override
  public void encode(Encoder out) {
    out.writeInt(shard).writeLong(sequence);
  }

  public static Forgotten decode(Decoder in) {
    return new Forgotten(in.readInt(), in.readLong());
  }
}
