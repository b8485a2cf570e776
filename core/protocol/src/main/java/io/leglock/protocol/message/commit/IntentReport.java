package io.leglock.protocol.message.commit;

import io.leglock.protocol.codec.Decoder;
import io.leglock.protocol.codec.Encoder;
import io.leglock.protocol.message.MessageType;
import io.leglock.protocol.paxos.Witnesses;

/**
 * Witness to venue, and venue to shard: whether the only venue of a group has declared that it will
 * not execute on CONFIRM. It is not an outcome.
 *
 * @param witness whom the venue asked: {@link Witnesses#DEFAULT}, another venue, or {@link
 *     Witnesses#NONE} if its config or the group has none
 */
public record IntentReport(int shard, long sequence, boolean hasAbortIntent, int witness)
    implements GroupMessage {

  public IntentReport(int shard, long sequence, boolean hasAbortIntent) {
    this(shard, sequence, hasAbortIntent, Witnesses.DEFAULT);
  }

  @Override
  public MessageType getType() {
    return MessageType.INTENT_REPORT;
  }

  @Override
  public void encode(Encoder out) {
    out.writeInt(shard).writeLong(sequence).writeBoolean(hasAbortIntent);
    out.writeInt(witness - Witnesses.DEFAULT);
  }

  public static IntentReport decode(Decoder in) {
    return new IntentReport(
        in.readInt(), in.readLong(), in.readBoolean(), in.readInt() + Witnesses.DEFAULT);
  }
}
