package io.leglock.protocol.message.client;

import io.leglock.protocol.cluster.TradeDateChange;
import io.leglock.protocol.codec.Decoder;
import io.leglock.protocol.codec.Encoder;
import io.leglock.protocol.message.MessageType;
import org.jspecify.annotations.Nullable;

/** Applies {@code change}, if there is one, and then lists the trade dates of {@code shard}. */
public record TradeDateRequest(long requestId, int shard, @Nullable TradeDateChange change)
    implements ClientRequest {
  @Override
  public MessageType getType() {
    return MessageType.TRADE_DATE_REQUEST;
  }

  @Override
  public void encode(Encoder out) {
    out.writeLong(requestId).writeInt(shard).writeNullable(change);
  }

  public static TradeDateRequest decode(Decoder in) {
    return new TradeDateRequest(
        in.readLong(), in.readInt(), in.readNullable(TradeDateChange::decode));
  }
}
