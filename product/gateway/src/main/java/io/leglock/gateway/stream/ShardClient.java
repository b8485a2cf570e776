package io.leglock.gateway.stream;

import io.leglock.protocol.message.client.ClientReply;
import io.leglock.protocol.message.client.ClientRequest;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongFunction;

/** Sends feed queries to the shards, with a token that may read every account. */
public interface ShardClient {
  /**
   * Finds a replica and retries without blocking. The result fails with {@code
   * RequestFailedException}.
   *
   * @param queryFactory receives the request ID of each attempt
   */
  CompletableFuture<ClientReply> sendQuery(int shard, LongFunction<ClientRequest> queryFactory);
}
