package io.leglock.protocol.message.client;

import io.leglock.protocol.cluster.TradeDateChange;
import io.leglock.protocol.codec.Decoder;
import io.leglock.protocol.codec.Encoder;
import io.leglock.protocol.message.MessageType;
import org.jspecify.annotations.Nullable;

/**
 * Applies {@code change}, if there is one, and then lists the trade dates of {@code shard}.
 *
 * @param readSequence the {@link TradeDateReply#nextSequence} that the caller read before its first
 *     attempt. {@code change} is not applied if the date has had another change since.
 */
public record TradeDateRequest(
    long requestId, int shard, @Nullable TradeDateChange change, long readSequence)
    implements ClientRequest {
  @Override
  public MessageType getType() {
    return MessageType.TRADE_DATE_REQUEST;
  }

  @Override
  public void encode(Encoder out) {
    out.writeLong(requestId).writeInt(shard).writeNullable(change).writeLong(readSequence);
  }

  public static TradeDateRequest decode(Decoder in) {
    return new TradeDateRequest(
        in.readLong(), in.readInt(), in.readNullable(TradeDateChange::decode), in.readLong());
  }
}
