package io.leglock.protocol.message.commit;

import io.leglock.protocol.codec.Decoder;
import io.leglock.protocol.codec.Encoder;
import io.leglock.protocol.message.MessageType;

/**
 * Venue to its witness: store the abort intent if {@code hasAbortIntent}, and answer with an {@link
 * IntentReport}. Without an intent it is a query.
 */
public record IntentRequest(int shard, long sequence, boolean hasAbortIntent)
    implements GroupMessage {

  @Override
  public MessageType getType() {
    return MessageType.INTENT_REQUEST;
  }

  @Override
  public void encode(Encoder out) {
    out.writeInt(shard).writeLong(sequence).writeBoolean(hasAbortIntent);
  }

  public static IntentRequest decode(Decoder in) {
    return new IntentRequest(in.readInt(), in.readLong(), in.readBoolean());
  }
}
