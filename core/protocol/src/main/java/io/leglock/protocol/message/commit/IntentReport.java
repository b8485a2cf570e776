package io.leglock.protocol.message.commit;

import io.leglock.protocol.codec.Decoder;
import io.leglock.protocol.codec.Encoder;
import io.leglock.protocol.message.MessageType;

/**
 * Witness to venue, and venue to shard: whether the only venue of a group has declared that it will
 * not execute on CONFIRM. It is not an outcome.
 *
 * @param lacksWitness whether the venue asked no witness, because its config has no other venue
 */
public record IntentReport(int shard, long sequence, boolean hasAbortIntent, boolean lacksWitness)
    implements GroupMessage {

  public IntentReport(int shard, long sequence, boolean hasAbortIntent) {
    this(shard, sequence, hasAbortIntent, false);
  }

  @Override
  public MessageType getType() {
    return MessageType.INTENT_REPORT;
  }

  @Override
  public void encode(Encoder out) {
    out.writeInt(shard).writeLong(sequence).writeBoolean(hasAbortIntent).writeBoolean(lacksWitness);
  }

  public static IntentReport decode(Decoder in) {
    return new IntentReport(in.readInt(), in.readLong(), in.readBoolean(), in.readBoolean());
  }
}
