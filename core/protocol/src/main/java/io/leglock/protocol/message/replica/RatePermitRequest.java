package io.leglock.protocol.message.replica;

import io.leglock.protocol.codec.Decoder;
import io.leglock.protocol.codec.Encoder;
import io.leglock.protocol.message.MessageType;
import io.leglock.protocol.message.ShardMessage;

/**
 * Asks the leader of {@code shard}, which counts the groups of {@code account}, whether {@code
 * requestingShard} may start one more.
 */
public record RatePermitRequest(int shard, int requestingShard, long requestId, int account)
    implements ShardMessage {
  @Override
  public MessageType getType() {
    return MessageType.RATE_PERMIT_REQUEST;
  }

  @Override
  public void encode(Encoder out) {
    out.writeInt(shard).writeInt(requestingShard).writeLong(requestId).writeInt(account);
  }

  public static RatePermitRequest decode(Decoder in) {
    return new RatePermitRequest(in.readInt(), in.readInt(), in.readLong(), in.readInt());
  }
}
