package io.leglock.client;

import io.leglock.protocol.cluster.Endpoint;
import io.leglock.protocol.cluster.Topology;
import io.leglock.protocol.cluster.TradeDateChange;
import io.leglock.protocol.cluster.TradeDateStatus;
import io.leglock.protocol.feed.FeedFilter;
import io.leglock.protocol.group.Catalog;
import io.leglock.protocol.group.Group;
import io.leglock.protocol.group.GroupId;
import io.leglock.protocol.group.OrderDetails;
import io.leglock.protocol.group.TradeDates;
import io.leglock.protocol.market.Markets;
import io.leglock.protocol.message.client.ClientReply;
import io.leglock.protocol.message.client.ClientRequest;
import io.leglock.protocol.message.client.ErrorCode;
import io.leglock.protocol.message.client.FeedPage;
import io.leglock.protocol.message.client.FeedQuery;
import io.leglock.protocol.message.client.Halt;
import io.leglock.protocol.message.client.HaltChange;
import io.leglock.protocol.message.client.HaltRequest;
import io.leglock.protocol.message.client.RecoveryReply;
import io.leglock.protocol.message.client.RecoveryRequest;
import io.leglock.protocol.message.client.TradeDateReply;
import io.leglock.protocol.message.client.WaiverReply;
import io.leglock.protocol.message.client.WaiverRequest;
import io.leglock.protocol.message.client.Welcome;
import io.leglock.transport.ActorHost;
import io.leglock.transport.HostSettings;
import io.leglock.transport.LinkRole;
import io.leglock.transport.TlsSettings;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.LongFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Starts the requests of a {@link LeglockClient} that concern no single group. */
final class ClusterCalls {
  private static final int MAX_OPEN_REQUESTS = 65_536;

  private final ClientThread thread;
  private final long resultTimeoutNs;

  /** Separate from those of groups, so that the kill switch works while submissions fill the client. */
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
