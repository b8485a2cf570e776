package io.leglock.protocol.message.client;

import io.leglock.protocol.codec.Decoder;
import io.leglock.protocol.codec.Encoder;
import io.leglock.protocol.message.MessageType;

/**
 * Reads a shard's {@link LimitRefusal}s of {@code account}, or for -1 of each that the token reads.
 */
public record RefusalQuery(long requestId, int shard, int account) implements ClientRequest {
  @Override
  public MessageType getType() {
    return MessageType.REFUSAL_QUERY;
  }

  @Override
  public void encode(Encoder out) {
    out.writeLong(requestId).writeInt(shard).writeOptionalIndex(account);
  }

  public static RefusalQuery decode(Decoder in) {
    return new RefusalQuery(in.readLong(), in.readInt(), in.readOptionalIndex());
  }
}
