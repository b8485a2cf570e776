package io.leglock.protocol.message.client;

import io.leglock.protocol.codec.Decoder;
import io.leglock.protocol.codec.Encoder;
import io.leglock.protocol.message.MessageType;

/** Reads the market table that the topology names by {@code hash}. */
public record MarketTableQuery(long requestId, String hash) implements ClientRequest {
  @Override
  public MessageType getType() {
    return MessageType.MARKET_TABLE_QUERY;
  }

  @Override
  public void encode(Encoder out) {
    out.writeLong(requestId).writeString(hash);
  }

  public static MarketTableQuery decode(Decoder in) {
    return new MarketTableQuery(in.readLong(), in.readString());
  }
}
