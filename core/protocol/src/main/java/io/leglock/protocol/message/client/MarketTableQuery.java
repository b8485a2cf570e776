package io.leglock.protocol.message.client;

import io.leglock.protocol.access.AccountRange;
import io.leglock.protocol.access.Grant;
import io.leglock.protocol.codec.Decoder;
import io.leglock.protocol.codec.Encoder;
import io.leglock.protocol.market.MarketTable;
import io.leglock.protocol.market.Markets;
import io.leglock.protocol.message.MessageType;

/**
 * Reads the market table that the topology names by {@code hash}. A node whose topology is older
 * than {@code minVersion} answers NOT_FOUND, because it may hide an account that the token has
 * gained.
 */
public record MarketTableQuery(long requestId, String hash, long minVersion)
    implements ClientRequest {
  /** Answers from {@code markets}, without the names of accounts that {@code grant} cannot read. */
  public ClientReply createReply(Markets markets, long topologyVersion, Grant grant) {
    MarketTable table = markets.getTablesByHash().get(hash);
    if (table == null || topologyVersion < minVersion) {
      return new Rejection(
          requestId, ErrorCode.NOT_FOUND, "the node has other markets than the client's topology");
    }
    boolean needsMask =
        table.equals(markets.getAccounts())
            && !grant.mayForward()
            && !grant.accounts().contains(AccountRange.ALL);
    return new MarketTableReply(
        requestId, needsMask ? table.encodeVisibleAccounts(grant::mayRead) : table.getBytes());
  }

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
