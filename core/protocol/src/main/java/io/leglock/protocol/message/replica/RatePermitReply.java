package io.leglock.protocol.message.replica;

import io.leglock.protocol.codec.Decoder;
import io.leglock.protocol.codec.Encoder;
import io.leglock.protocol.message.MessageType;
import io.leglock.protocol.message.ShardMessage;

/** Grants the permit if {@code waitNs} is 0. Otherwise the account has none for that long. */
public record RatePermitReply(int shard, long requestId, long waitNs) implements ShardMessage {
  @Override
  public MessageType getType() {
    return MessageType.RATE_PERMIT_REPLY;
  }

  @Override
  public void encode(Encoder out) {
    out.writeInt(shard).writeLong(requestId).writeLong(waitNs);
  }

  public static RatePermitReply decode(Decoder in) {
    return new RatePermitReply(in.readInt(), in.readLong(), in.readLong());
  }
}
