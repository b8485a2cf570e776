package io.leglock.client;

import io.leglock.protocol.cluster.Topology;
import io.leglock.protocol.cluster.TradeDateChange;
import io.leglock.protocol.message.client.ClientReply;
import io.leglock.protocol.message.client.ClientRequest;
import io.leglock.protocol.message.client.ErrorCode;
import io.leglock.protocol.message.client.Welcome;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;

/** A request that concerns no single group: the topology, or one shard's feed or kill switch. */
class ClusterRequest extends Request {
  final CompletableFuture<ClientReply> reply = new CompletableFuture<>();

  private final int targetShard;
  private final BiFunction<Long, NodeLink, ClientRequest> messageFactory;

  ClusterRequest(
      int targetShard,
      BiFunction<Long, NodeLink, ClientRequest> messageFactory,
      long resultDeadlineNs) {
    super(resultDeadlineNs);
    this.targetShard = targetShard;
    this.messageFactory = messageFactory;
  }

  /** Returns a request whose reply is the {@link Welcome} with the client's newest topology. */
  static ClusterRequest forTopology(long resultDeadlineNs) {
    return new ClusterRequest(
        NO_SHARD,
        (attemptId, link) -> {
          throw new IllegalStateException("a topology request has no shard to send to");
        },
        resultDeadlineNs);
  }

  static ClusterRequest forTradeDates(
      int shard, @Nullable TradeDateChange change, long resultDeadlineNs) {
    return new TradeDateCall(shard, change, resultDeadlineNs);
  }

  @Override
  int resolveShard(Topology topology) {
    return targetShard;
  }

  @Override
  ClientRequest createMessage(long attemptId, NodeLink link, long nowNs) {
    return messageFactory.apply(attemptId, link);
  }

  @Override
  void reportReply(ClientReply result, long nowNs) {
    reply.complete(result);
  }

  @Override
  void reportError(ErrorCode code, String detail, long nowNs) {
    reply.completeExceptionally(
        targetShard == NO_SHARD
            ? new RequestFailedException(code, detail)
            : new RequestFailedException(code, targetShard, detail));
  }

  @Override
  boolean hasSideEffects() {
    return false;
  }
}
