package io.leglock.client;

import io.leglock.protocol.cluster.TradeDateChange;
import io.leglock.protocol.cluster.TradeDateStatus;
import io.leglock.protocol.credit.CreditUse;
import io.leglock.protocol.group.TradeDates;
import io.leglock.protocol.message.client.ClientReply;
import io.leglock.protocol.message.client.CreditQuery;
import io.leglock.protocol.message.client.CreditReply;
import io.leglock.protocol.message.client.ErrorCode;
import io.leglock.protocol.message.client.LimitRefusal;
import io.leglock.protocol.message.client.RecoveryReply;
import io.leglock.protocol.message.client.RecoveryRequest;
import io.leglock.protocol.message.client.RefusalQuery;
import io.leglock.protocol.message.client.RefusalReply;
import io.leglock.protocol.message.client.TradeDateReply;
import io.leglock.protocol.message.client.VenueStateQuery;
import io.leglock.protocol.message.client.VenueStateReply;
import io.leglock.protocol.message.client.WaiverReply;
import io.leglock.protocol.message.client.WaiverRequest;
import io.leglock.protocol.validation.FieldChecks;
import io.leglock.transport.ActorHost;
import java.time.LocalDate;
import java.util.Comparator;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BiFunction;
import java.util.function.IntFunction;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/**
 * The trade date, refusal, venue and recovery methods of {@link LeglockClient}, which documents
 * them.
 */
final class ShardOperations {
  /** It covers an election. */
  private static final long VENUE_STATE_TIMEOUT_NS = TimeUnit.SECONDS.toNanos(2);

  private final ClusterCalls calls;

  ShardOperations(ClusterCalls calls) {
    this.calls = calls;
  }

  CompletableFuture<TradeDateList> listTradeDates() {
    return changeTradeDate(shard -> null);
  }

  CompletableFuture<TradeDateList> setTradeDateClosed(LocalDate tradeDate, boolean closed) {
    TradeDateChange change =
        new TradeDateChange(
            TradeDates.toEpochDay(tradeDate),
            closed ? TradeDateStatus.State.CLOSED : TradeDateStatus.State.OPEN,
            0);
    return changeTradeDate(shard -> change);
  }

  CompletableFuture<TradeDateList> dropTradeDate(LocalDate tradeDate, TradeDateList exported) {
    int epochDay = TradeDates.toEpochDay(tradeDate);
    return changeTradeDate(
        shard ->
            new TradeDateChange(
                epochDay,
                TradeDateStatus.State.DROPPED,
                exported.getShardStatus(shard, epochDay).outcomeCount()));
  }

  CompletableFuture<List<LimitRefusal>> listLimitRefusals(Caller caller, int account) {
    if (account < LeglockClient.ALL_ACCOUNTS || account == Integer.MAX_VALUE) {
      return CompletableFuture.failedFuture(
          new RequestFailedException(
              ErrorCode.INVALID, "account " + account + " is not an account index"));
    }
    BiFunction<Integer, Long, ClusterRequest> requestFactory =
        (shard, deadlineNs) -> {
          ClusterRequest request =
              new ClusterRequest(
                  shard,
                  (attemptId, link) -> new RefusalQuery(attemptId, shard, account),
                  deadlineNs);
          request.callerToken = caller.token();
          return request;
        };
    return calls
        .getTopology()
        .thenCompose(topology -> calls.askAllShards(topology, requestFactory))
        .thenApplyAsync(
            replies ->
                replies.stream()
                    .flatMap(reply -> ((RefusalReply) reply).refusals().stream())
                    .sorted(Comparator.comparingLong(LimitRefusal::unixTimeMs))
                    .toList());
  }

  CompletableFuture<List<List<Integer>>> listAvailableVenuesByShard() {
    BiFunction<Integer, Long, ClusterRequest> requestFactory =
        (shard, deadlineNs) ->
            new ClusterRequest(
                shard,
                (attemptId, link) -> new VenueStateQuery(attemptId, shard),
                Math.min(deadlineNs, ActorHost.getNowNs() + VENUE_STATE_TIMEOUT_NS));
    return calls
        .getTopology()
        .thenCompose(
            topology ->
                ClusterCalls.joinReplies(
                    calls.startShardRequests(topology, requestFactory).stream()
                        .map(
                            reply ->
                                reply.exceptionally(failure -> new VenueStateReply(0, List.of())))
                        .toList()))
        .thenApply(
            replies ->
                replies.stream()
                    .map(reply -> ((VenueStateReply) reply).availableVenues())
                    .toList());
  }

  CompletableFuture<List<CreditUse>> listCreditUses(int account, LocalDate tradeDate) {
    FieldChecks.requireRange("account", account, LeglockClient.ALL_ACCOUNTS, Integer.MAX_VALUE - 1);
    int epochDay = TradeDates.toEpochDay(tradeDate);
    BiFunction<Integer, Long, ClusterRequest> requestFactory =
        (shard, deadlineNs) ->
            new ClusterRequest(
                shard,
                (attemptId, link) -> new CreditQuery(attemptId, shard, account, epochDay),
                deadlineNs);
    return calls
        .getTopology()
        .thenCompose(topology -> calls.askAllShards(topology, requestFactory))
        .thenApplyAsync(ShardOperations::sumCreditUses);
  }

  private static List<CreditUse> sumCreditUses(List<ClientReply> replies) {
    SortedMap<CreditUse, CreditUse> sums =
        new TreeMap<>(Comparator.comparing(CreditUse::name).thenComparingInt(CreditUse::account));
    replies.stream()
        .flatMap(reply -> ((CreditReply) reply).uses().stream())
        .forEach(use -> sums.merge(use, use, CreditUse::addUse));
    return List.copyOf(sums.values());
  }

  CompletableFuture<List<Integer>> waiveVenues(List<Integer> venues) {
    return calls
        .getTopology()
        .thenCompose(
            topology ->
                calls.askAllShards(
                    topology,
                    (shard, deadlineNs) ->
                        new ClusterRequest(
                            shard,
                            (attemptId, link) -> new WaiverRequest(attemptId, shard, venues),
                            deadlineNs)))
        .thenApply(
            replies ->
                replies.stream()
                    .flatMap(reply -> ((WaiverReply) reply).awaitedVenues().stream())
                    .distinct()
                    .sorted()
                    .toList());
  }

  CompletableFuture<RecoveryReply> sendRecoveryRequest(
      int shard, LongFunction<RecoveryRequest> requestFactory) {
    return calls
        .startClusterRequest(new PageRequest(shard, requestFactory, calls.computeDeadlineNs()))
        .thenApply(RecoveryReply.class::cast);
  }

  private CompletableFuture<TradeDateList> changeTradeDate(
      IntFunction<@Nullable TradeDateChange> changeByShard) {
    return calls
        .getTopology()
        .thenCompose(
            topology ->
                calls.askAllShards(
                    topology,
                    (shard, deadlineNs) ->
                        ClusterRequest.forTradeDates(
                            shard, changeByShard.apply(shard), deadlineNs)))
        .thenApply(ShardOperations::requireConfirmedDates);
  }

  private static TradeDateList requireConfirmedDates(List<ClientReply> replies) {
    if (!replies.stream().allMatch(reply -> ((TradeDateReply) reply).isConfirmed())) {
      throw new RequestFailedException(
          ErrorCode.VENUE_UNAVAILABLE,
          "the change of the trade date is applied, but unconfirmed, because no venue has stored evidence of it: repeat it once a venue is reachable");
    }
    return new TradeDateList(replies);
  }
}
