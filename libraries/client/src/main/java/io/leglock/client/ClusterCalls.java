package io.leglock.client;

import io.leglock.protocol.cluster.Topology;
import io.leglock.protocol.message.client.ClientReply;
import io.leglock.protocol.message.client.Welcome;
import io.leglock.transport.ActorHost;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.function.BiFunction;
import java.util.stream.IntStream;

/** Starts the requests of a {@link LeglockClient} that concern no single group. */
final class ClusterCalls {
  private static final int MAX_OPEN_REQUESTS = 65_536;

  private final ClientThread thread;
  private final long resultTimeoutNs;

  /**
   * Separate from those of groups, so that the kill switch works while submissions fill the client.
   */
  private final Semaphore clusterPermits = new Semaphore(MAX_OPEN_REQUESTS);

  ClusterCalls(ClientThread thread, ClientSettings settings) {
    this.thread = thread;
    resultTimeoutNs = settings.resultTimeout().toNanos();
  }

  long computeDeadlineNs() {
    return ActorHost.getNowNs() + resultTimeoutNs;
  }

  CompletableFuture<Topology> getTopology() {
    return startClusterRequest(ClusterRequest.forTopology(computeDeadlineNs()))
        .thenApply(reply -> Objects.requireNonNull(((Welcome) reply).topology()));
  }

  CompletableFuture<ClientReply> startClusterRequest(ClusterRequest request) {
    boolean hasPermit = clusterPermits.tryAcquire();
    thread.startOrRefuse(request, hasPermit);
    // The caller gets a copy, since cancelling a stage would skip its action.
    return request
        .reply
        .whenComplete((reply, failure) -> clusterPermits.release(hasPermit ? 1 : 0))
        .copy();
  }

  CompletableFuture<List<ClientReply>> askAllShards(
      Topology topology, BiFunction<Integer, Long, ClusterRequest> requestFactory) {
    return joinReplies(startShardRequests(topology, requestFactory));
  }

  List<CompletableFuture<ClientReply>> startShardRequests(
      Topology topology, BiFunction<Integer, Long, ClusterRequest> requestFactory) {
    long deadlineNs = computeDeadlineNs();
    return IntStream.range(0, topology.shards().size())
        .mapToObj(shard -> requestFactory.apply(shard, deadlineNs))
        .map(this::startClusterRequest)
        .toList();
  }

  static CompletableFuture<List<ClientReply>> joinReplies(
      List<CompletableFuture<ClientReply>> replies) {
    return CompletableFuture.allOf(replies.toArray(CompletableFuture<?>[]::new))
        .thenApply(unused -> replies.stream().map(CompletableFuture::join).toList());
  }
}
