package io.leglock.protocol.message.client;

import io.leglock.protocol.codec.Decoder;
import io.leglock.protocol.codec.Encoder;
import io.leglock.protocol.message.MessageType;

/** A market table, without the names of accounts that the token does not cover. */
@SuppressWarnings("ArrayRecordComponent")
public record MarketTableReply(long requestId, byte[] table) implements ClientReply {
  @Override
  public MessageType getType() {
    return MessageType.MARKET_TABLE_REPLY;
  }

  @Override
  public void encode(Encoder out) {
    out.writeLong(requestId).writeBytes(table);
  }

  public static MarketTableReply decode(Decoder in) {
    return new MarketTableReply(in.readLong(), in.readBytes());
  }
}
