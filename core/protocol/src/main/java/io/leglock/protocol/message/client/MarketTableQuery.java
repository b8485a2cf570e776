package io.leglock.protocol.message.client;

import io.leglock.protocol.codec.Decoder;
import io.leglock.protocol.codec.Encoder;
import io.leglock.protocol.message.MessageType;

/**
 * Reads the market table that the topology names by {@code hash}. A node whose topology is older
 * than {@code minVersion} answers NOT_FOUND, because it may hide an account that the token has
 * gained.
 */
public record MarketTableQuery(long requestId, String hash, long minVersion)
    implements ClientRequest {
  @Override
  public MessageType getType() {
    return MessageType.MARKET_TABLE_QUERY;
  }

  @Override
  public void encode(Encoder out) {
    out.writeLong(requestId).writeString(hash).writeLong(minVersion);
  }

  public static MarketTableQuery decode(Decoder in) {
    return new MarketTableQuery(in.readLong(), in.readString(), in.readLong());
  }
}
