package io.leglock.client;

import io.leglock.protocol.cluster.Topology;
import io.leglock.protocol.group.Catalog;
import io.leglock.protocol.market.MarketTable;
import io.leglock.protocol.market.Markets;
import io.leglock.protocol.message.client.ClientReply;
import io.leglock.protocol.message.client.ErrorCode;
import io.leglock.protocol.message.client.MarketTableQuery;
import io.leglock.protocol.message.client.MarketTableReply;
import io.leglock.transport.ActorHost;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.Supplier;

/** Keeps the market tables that the client's topology names. It is thread-safe. */
final class MarketCache {
  private static final Executor RETRY_EXECUTOR =
      CompletableFuture.delayedExecutor(50, TimeUnit.MILLISECONDS, Runnable::run);

  private final Supplier<CompletableFuture<Topology>> topologySource;
  private final Function<ClusterRequest, CompletableFuture<ClientReply>> requestSender;
  private final Map<String, MarketTable> tablesByHash = new ConcurrentHashMap<>();
  private long requestedVersion = -1;
  private CompletableFuture<Markets> requestedMarkets = new CompletableFuture<>();

  MarketCache(
      Supplier<CompletableFuture<Topology>> topologySource,
      Function<ClusterRequest, CompletableFuture<ClientReply>> requestSender) {
    this.topologySource = topologySource;
    this.requestSender = requestSender;
  }

  /**
   * During a change a node can have another revision than the topology, so NOT_FOUND is retried.
   */
  CompletableFuture<Markets> getMarkets(long deadlineNs) {
    return topologySource
        .get()
        .thenCompose(topology -> fetchMarkets(topology, deadlineNs))
        .exceptionallyCompose(
            failure ->
                failure.getCause() instanceof RequestFailedException cause
                        && cause.getCode() == ErrorCode.NOT_FOUND
                        && ActorHost.getNowNs() < deadlineNs
                    ? CompletableFuture.completedFuture(deadlineNs)
                        .thenComposeAsync(this::getMarkets, RETRY_EXECUTOR)
                    : CompletableFuture.failedFuture(failure));
  }

  /**
   * Fetches one table at a time, which bounds the node's output buffer. Callers share the result.
   */
  private synchronized CompletableFuture<Markets> fetchMarkets(Topology topology, long deadlineNs) {
    Catalog catalog = topology.catalog();
    if (topology.version() != requestedVersion || requestedMarkets.isCompletedExceptionally()) {
      // Each table gets the remaining time anew, so that a slow link finishes.
      long timeoutNs = deadlineNs - ActorHost.getNowNs();
      List<String> hashes = catalog.manifest().listHashes();
      tablesByHash.keySet().retainAll(hashes);
      Map<String, MarketTable> tables = new ConcurrentHashMap<>(tablesByHash);
      CompletableFuture<?> fetches = CompletableFuture.completedFuture(null);
      for (String hash : hashes) {
        if (!tables.containsKey(hash)) {
          fetches =
              fetches
                  .thenCompose(unused -> fetchTable(hash, topology.version(), timeoutNs))
                  .thenAccept(
                      table -> {
                        tables.put(hash, table);
                        // A table with hidden accounts has another hash, and changes with the
                        // token's grant.
                        if (table.getHash().equals(hash)) {
                          tablesByHash.put(hash, table);
                        }
                      });
        }
      }
      requestedVersion = topology.version();
      requestedMarkets = fetches.thenApply(unused -> Markets.of(catalog, tables));
    }
    return requestedMarkets;
  }

  /** Any node with a config lease answers. A large table is decoded off the client's thread. */
  private CompletableFuture<MarketTable> fetchTable(String hash, long minVersion, long timeoutNs) {
    return requestSender
        .apply(createTableRequest(hash, minVersion, ActorHost.getNowNs() + timeoutNs))
        .thenApplyAsync(reply -> MarketTable.decodeBytes(((MarketTableReply) reply).table()));
  }

  static PageRequest createTableRequest(String hash, long minVersion, long deadlineNs) {
    PageRequest request =
        new PageRequest(
            0, attemptId -> new MarketTableQuery(attemptId, hash, minVersion), deadlineNs);
    request.acceptsAnyShard = true;
    return request;
  }
}
