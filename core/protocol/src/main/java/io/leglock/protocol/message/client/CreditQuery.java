package io.leglock.protocol.message.client;

import io.leglock.protocol.codec.Decoder;
import io.leglock.protocol.codec.Encoder;
import io.leglock.protocol.group.TradeDates;
import io.leglock.protocol.message.MessageType;

/**
 * Reads what {@code shard} has committed of the credit limits of {@code account}, or of all for -1.
 */
public record CreditQuery(long requestId, int shard, int account, int epochDay)
    implements ClientRequest {
  @Override
  public MessageType getType() {
    return MessageType.CREDIT_QUERY;
  }

  @Override
  public void encode(Encoder out) {
    out.writeLong(requestId).writeInt(shard).writeOptionalIndex(account).writeInt(epochDay);
  }

  public static CreditQuery decode(Decoder in) {
    return new CreditQuery(
        in.readLong(), in.readInt(), in.readOptionalIndex(), TradeDates.decodeEpochDay(in));
  }
}
