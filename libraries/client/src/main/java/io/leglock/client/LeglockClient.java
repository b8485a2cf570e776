package io.leglock.client;

import io.leglock.protocol.cluster.Endpoint;
import io.leglock.protocol.cluster.Topology;
import io.leglock.protocol.credit.CreditUse;
import io.leglock.protocol.feed.FeedFilter;
import io.leglock.protocol.group.Catalog;
import io.leglock.protocol.group.Group;
import io.leglock.protocol.group.GroupId;
import io.leglock.protocol.group.OrderDetails;
import io.leglock.protocol.group.TradeDates;
import io.leglock.protocol.market.Markets;
import io.leglock.protocol.message.client.ClientReply;
import io.leglock.protocol.message.client.ClientRequest;
import io.leglock.protocol.message.client.Halt;
import io.leglock.protocol.message.client.HaltChange;
import io.leglock.protocol.message.client.LimitRefusal;
import io.leglock.protocol.message.client.RecoveryReply;
import io.leglock.protocol.message.client.RecoveryRequest;
import io.leglock.protocol.message.client.WaiverRequest;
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
import java.util.function.Function;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/**
 * A thread-safe, asynchronous client of one cluster. It connects in the background, pipelines
 * requests through one gateway, and retries them under the same group ID.
 *
 * <p>A future of a {@link GroupResult} always completes normally. The other futures fail with
 * {@link RequestFailedException}. Futures complete on the client's thread, so a dependent action
 * must not block. Cancelling a future does not cancel its group.
 */
public final class LeglockClient implements AutoCloseable {
  /** The {@code account} of the kill switch that covers every account. */
  public static final int ALL_ACCOUNTS = -1;

  /** The cursor of the start of the feed. */
  public static final String FIRST_CURSOR = "";

  /** Starts a subscription at the end of the feed. Its first batch is empty, and fixes that end. */
  public static final String LATEST_CURSOR = "latest";

  private final ClientThread thread;
  private final boolean isConnectedToShards;
  private final Semaphore groupPermits;
  private final ClusterCalls calls;
  private final HaltOperations halts;
  private final ShardOperations shards;
  private final FeedOperations feed;
  private final MarketCache marketCache;
  private final FirstReleaseOutcomes firstReleaseOutcomes;

  /** 0 until it is first needed. It never changes in a cluster. */
  private volatile int shardCount;

  private LeglockClient(
      HostSettings hostSettings, ClientSettings settings, @Nullable ClientThreads threads) {
    isConnectedToShards = hostSettings.role() == LinkRole.GATEWAY;
    groupPermits = new Semaphore(settings.maxInFlight());
    thread = new ClientThread(hostSettings, settings, threads);
    calls = new ClusterCalls(thread, settings);
    halts = new HaltOperations(calls);
    shards = new ShardOperations(calls);
    feed = new FeedOperations(calls, thread);
    marketCache = new MarketCache(calls::getTopology, calls::startClusterRequest);
    firstReleaseOutcomes =
        new FirstReleaseOutcomes(
            (shard, sinceMs) -> feed.readFeedPage(shard, 0, sinceMs, TradeDates.NONE),
            this::getStatus,
            this::findOutcome);
  }

  /** Creates a client of a cluster without TLS. One reachable seed is enough. */
  public static LeglockClient connect(List<Endpoint> seeds, String token) {
    return connect(seeds, token, null);
  }

  /** Creates a client that uses TLS if {@code caFile}, the cluster's CA certificate, is given. */
  public static LeglockClient connect(List<Endpoint> seeds, String token, @Nullable Path caFile) {
    return connect(
        seeds, ClientSettings.of(token), caFile == null ? null : TlsSettings.forClient(caFile));
  }

  public static LeglockClient connect(
      List<Endpoint> seeds, ClientSettings settings, @Nullable TlsSettings tls) {
    return new LeglockClient(HostSettings.forClient(seeds).withTls(tls), settings, null);
  }

  /**
   * Creates a client that runs on one of {@code threads}. Such clients should share {@code tls}.
   */
  public static LeglockClient connect(
      List<Endpoint> seeds,
      ClientSettings settings,
      @Nullable TlsSettings tls,
      ClientThreads threads) {
    return new LeglockClient(HostSettings.forClient(seeds).withTls(tls), settings, threads);
  }

  /**
   * Creates a client that connects to the shards' replicas, and so needs no gateway. It needs an
   * admin's or a gateway's token. It serves gateways and operator commands, and is not a stable
   * API.
   *
   * @param hostSettings from {@link HostSettings#forGateway} or {@link HostSettings#forOperator}
   */
  public static LeglockClient connectToShards(HostSettings hostSettings, ClientSettings settings) {
    if (hostSettings.role() != LinkRole.GATEWAY) {
      throw new IllegalArgumentException("role is " + hostSettings.role() + ": expected GATEWAY");
    }
    return new LeglockClient(hostSettings, settings, /* threads= */ null);
  }

  /** Submits {@code group} with {@link ClientSettings#DEFAULT_START_TIMEOUT}. */
  public CompletableFuture<GroupResult> submit(Group group) {
    return submit(group, ClientSettings.DEFAULT_START_TIMEOUT);
  }

  /**
   * Starts {@code group} within {@code startTimeout} of this call, or waits for it if its ID is
   * known. While {@code maxInFlight} requests are open it blocks, for at most {@code startTimeout}.
   * On the client's own thread it acts as {@link #trySubmit}.
   */
  public CompletableFuture<GroupResult> submit(Group group, Duration startTimeout) {
    return submit(group, startTimeout, "");
  }

  /**
   * Submits {@code group} with a tag, which comes back in its outcome. A known ID keeps the tag of
   * the submission that began it.
   *
   * @param tag at most {@link OrderDetails#MAX_TAG_LENGTH} printable ASCII characters, or "" for
   *     none
   */
  public CompletableFuture<GroupResult> submit(Group group, Duration startTimeout, String tag) {
    return submitGroup(
        group, Caller.SELF, OrderDetails.ofTag(tag), ActorHost.getNowNs(), startTimeout, true);
  }

  /** Never blocks: while {@code maxInFlight} requests are open, it refuses with OVERLOADED. */
  public CompletableFuture<GroupResult> trySubmit(Group group, Duration startTimeout) {
    return trySubmit(group, startTimeout, "");
  }

  /** Like {@link #submit(Group, Duration, String)}, but never blocks. */
  public CompletableFuture<GroupResult> trySubmit(Group group, Duration startTimeout, String tag) {
    return submitGroup(
        group, Caller.SELF, OrderDetails.ofTag(tag), ActorHost.getNowNs(), startTimeout, false);
  }

  /**
   * Like {@link #trySubmit}, for a gateway with an admin token: the outcome names {@code tokenName}
   * as its submitter, unless that is empty.
   */
  public CompletableFuture<GroupResult> trySubmitOnBehalfOf(
      String tokenName, Group group, Duration startTimeout) {
    return submitGroup(
        group,
        Caller.ofName(tokenName),
        OrderDetails.NONE,
        ActorHost.getNowNs(),
        startTimeout,
        false);
  }

  /**
   * Like {@link #trySubmitOnBehalfOf}, with an absolute deadline, which no pause of the caller can
   * extend. After it, a known ID still gets its outcome.
   *
   * @param startDeadlineNs a value of {@link System#nanoTime}
   */
  public CompletableFuture<GroupResult> trySubmitBefore(
      String tokenName, Group group, long startDeadlineNs) {
    return trySubmitBefore(tokenName, group, OrderDetails.NONE, startDeadlineNs);
  }

  /** Of {@code details}, the cluster keeps only the tag if {@code tokenName} is empty. */
  public CompletableFuture<GroupResult> trySubmitBefore(
      String tokenName, Group group, OrderDetails details, long startDeadlineNs) {
    return trySubmitBefore(Caller.ofName(tokenName), group, details, startDeadlineNs);
  }

  /** For a gateway that has checked the token of {@code caller}. It is not a stable API. */
  public CompletableFuture<GroupResult> trySubmitBefore(
      Caller caller, Group group, OrderDetails details, long startDeadlineNs) {
    // In this order, a pause between the two readings can only make the deadline earlier.
    long nowNs = ActorHost.getNowNs();
    Duration startTimeout = Duration.ofNanos(Math.max(0, startDeadlineNs - System.nanoTime()));
    return submitGroup(group, adaptCaller(caller), details, nowNs, startTimeout, false);
  }

  /** Reads a group's status. It never blocks: at {@code maxInFlight} the status is UNKNOWN. */
  public CompletableFuture<GroupResult> getStatus(GroupId id) {
    return getStatus(id, ClientActor.ANY_NODE);
  }

  /** Reads a group's status at {@code node}, or at the leader to which that node redirects. */
  public CompletableFuture<GroupResult> getStatus(GroupId id, int node) {
    Objects.requireNonNull(id.text(), "id");
    return startGroupRequest(
        0, callback -> thread.actor.createStatusRequest(id, node, callback, ActorHost.getNowNs()));
  }

  private CompletableFuture<GroupResult> findOutcome(GroupId id, Duration timeout) {
    return startGroupRequest(
        0,
        callback ->
            thread.actor.createOutcomeRequest(
                id, ActorHost.getNowNs() + timeout.toNanos(), callback));
  }

  /** Completes once a seed has accepted the token and described the cluster. */
  public CompletableFuture<Topology> getTopology() {
    return calls.getTopology();
  }

  /**
   * Returns the cluster's current markets, which create groups from names. It fetches only the
   * tables that have changed since the last call.
   */
  public CompletableFuture<Markets> getMarkets() {
    return marketCache.getMarkets(calls.computeDeadlineNs());
  }

  /** Reads a few megabytes of the outcomes after {@code cursor}, for the token's accounts. */
  public CompletableFuture<FeedBatch> readFeed(String cursor) {
    return readFeed(cursor, null, null);
  }

  /**
   * Like {@link #readFeed(String)}, without reading what the filters exclude. A cursor does not
   * hold them, so pass them with every page.
   *
   * @param since null, or the earliest decision time to return
   * @param tradeDate null, or the only trade date to return
   */
  public CompletableFuture<FeedBatch> readFeed(
      String cursor, @Nullable Instant since, @Nullable LocalDate tradeDate) {
    return feed.readFeed(cursor, since, tradeDate);
  }

  /** Has the outcomes after {@code cursor} pushed to {@code listener}, for the token's accounts. */
  public FeedSubscription subscribeFeed(String cursor, FeedListener listener) {
    return subscribeFeed(cursor, null, null, listener);
  }

  /** Like {@link #subscribeFeed(String, FeedListener)}, with the filters of {@link #readFeed}. */
  public FeedSubscription subscribeFeed(
      String cursor,
      @Nullable Instant since,
      @Nullable LocalDate tradeDate,
      FeedListener listener) {
    return thread.feedStreams.subscribe(
        Objects.requireNonNull(cursor, "cursor"),
        FeedFilter.of(since, tradeDate),
        Objects.requireNonNull(listener, "listener"));
  }

  /** Sends a query of one shard's feed. It serves the gateways, and is not a stable API. */
  public CompletableFuture<ClientReply> sendFeedQuery(
      int shard, LongFunction<ClientRequest> queryFactory) {
    return feed.sendFeedQuery(shard, queryFactory);
  }

  /**
   * Sets the kill switch of {@code account}, or of {@link #ALL_ACCOUNTS}, on every shard. After a
   * failure only some shards may have changed, so call it again. A switch that is turned on after
   * this call began stays on, and the call then fails with CONFLICT. With no venue reachable, "on"
   * takes effect and fails with {@link UnconfirmedHaltException}.
   */
  public CompletableFuture<Void> setHalted(int account, boolean halted) {
    return setHalted(account, halted, Duration.ZERO);
  }

  /** Like {@link #setHalted(int, boolean)}, for a change that was requested {@code age} ago. */
  public CompletableFuture<Void> setHalted(int account, boolean halted, Duration age) {
    return halts.setHalted(account, halted, age);
  }

  /** Like {@code setHalted(account, true)}, and returns the argument for {@link #liftHalt}. */
  public CompletableFuture<Halt> haltTrading(int account) {
    return haltTradingOnBehalfOf("", account);
  }

  /** For gateways: the history names {@code tokenName} as the author. */
  public CompletableFuture<Halt> haltTradingOnBehalfOf(String tokenName, int account) {
    return haltTradingOnBehalfOf(tokenName, account, null);
  }

  /**
   * For gateways: the calls of {@code tokenName} with one {@code idempotencyKey} make one halt.
   * Once the switch is off again, they fail with CONFLICT.
   */
  public CompletableFuture<Halt> haltTradingOnBehalfOf(
      String tokenName, int account, @Nullable String idempotencyKey) {
    return haltTradingOnBehalfOf(Caller.ofName(tokenName), account, idempotencyKey);
  }

  /** For a gateway that has checked the token of {@code caller}. It is not a stable API. */
  public CompletableFuture<Halt> haltTradingOnBehalfOf(
      Caller caller, int account, @Nullable String idempotencyKey) {
    return halts.haltTradingOnBehalfOf(adaptCaller(caller), account, idempotencyKey);
  }

  /** Reads who changed which kill switch, oldest first, for the token's accounts. */
  public CompletableFuture<List<HaltChange>> listHaltChanges() {
    return listHaltChanges(Caller.SELF);
  }

  /** For a gateway that has checked the token of {@code caller}. It is not a stable API. */
  public CompletableFuture<List<HaltChange>> listHaltChanges(Caller caller) {
    return halts.listHaltChanges(adaptCaller(caller));
  }

  /** Reads the kill switches that are on at any shard, for the token's accounts. */
  public CompletableFuture<List<Halt>> listHalts() {
    return halts.listHalts();
  }

  /** Like {@link #listHalts}, but names the shards that do not answer instead of failing. */
  public CompletableFuture<HaltList> listAvailableHalts() {
    return listAvailableHalts(Caller.SELF);
  }

  /** For a gateway that has checked the token of {@code caller}. It is not a stable API. */
  public CompletableFuture<HaltList> listAvailableHalts(Caller caller) {
    return halts.listAvailableHalts(adaptCaller(caller));
  }

  /**
   * Turns the switch of {@code halt} off, or fails with CONFLICT if it is on with another ID.
   * Repeating the call, from any process and at any time, never undoes a later halt.
   */
  public CompletableFuture<Void> liftHalt(Halt halt) {
    return liftHaltOnBehalfOf("", halt);
  }

  /** For gateways: the history names {@code tokenName} as the author. */
  public CompletableFuture<Void> liftHaltOnBehalfOf(String tokenName, Halt halt) {
    return liftHaltOnBehalfOf(Caller.ofName(tokenName), halt);
  }

  /** For a gateway that has checked the token of {@code caller}. It is not a stable API. */
  public CompletableFuture<Void> liftHaltOnBehalfOf(Caller caller, Halt halt) {
    return halts.liftHaltOnBehalfOf(adaptCaller(caller), halt);
  }

  /**
   * Reads the most recent refusals by a limit, oldest first, of {@code account} or for {@link
   * #ALL_ACCOUNTS} of the token's accounts.
   */
  public CompletableFuture<List<LimitRefusal>> listLimitRefusals(int account) {
    return listLimitRefusals(Caller.SELF, account);
  }

  /** For a gateway that has checked the token of {@code caller}. It is not a stable API. */
  public CompletableFuture<List<LimitRefusal>> listLimitRefusals(Caller caller, int account) {
    return shards.listLimitRefusals(adaptCaller(caller), account);
  }

  /**
   * Reads the venues that each shard can use: none for a shard that does not answer. It serves the
   * gateways, and is not a stable API.
   */
  public CompletableFuture<List<List<Integer>>> listAvailableVenuesByShard() {
    return shards.listAvailableVenuesByShard();
  }

  /**
   * Reads the use on {@code tradeDate} of each credit limit of {@code account}. For {@link
   * #ALL_ACCOUNTS}, it omits an account's separate limit until that account has used it.
   */
  public CompletableFuture<List<CreditUse>> listCreditUses(int account, LocalDate tradeDate) {
    return shards.listCreditUses(account, tradeDate);
  }

  /** Reads the state and the outcome count of every trade date. */
  public CompletableFuture<TradeDateList> listTradeDates() {
    return shards.listTradeDates();
  }

  /**
   * Closes or reopens {@code tradeDate} on every shard, unless it is dropped. It needs an admin
   * token. After a failure only some shards may have changed, so call it again.
   */
  public CompletableFuture<TradeDateList> setTradeDateClosed(LocalDate tradeDate, boolean closed) {
    return shards.setTradeDateClosed(tradeDate, closed);
  }

  /**
   * Deletes the outcomes of {@code tradeDate} for ever, on each shard where it is closed, has no
   * open group and has the outcome count of {@code exported}. The result shows its state.
   */
  public CompletableFuture<TradeDateList> dropTradeDate(
      LocalDate tradeDate, TradeDateList exported) {
    return shards.dropTradeDate(tradeDate, exported);
  }

  /**
   * Returns why {@code group} must not start, if it may repeat a CSV or FIX order whose trade date
   * release 0.1.0 ignored. It serves those interfaces, and is not a stable API.
   *
   * @param probeTimeout how long to wait for a shard that is not known to have outcomes of 0.1.0
   */
  public CompletableFuture<Optional<String>> findFirstReleaseConflict(
      Group group, Duration probeTimeout) {
    if (group.id().epochDay() == TradeDates.NONE || Catalog.isNamed(group.id().account())) {
      return CompletableFuture.completedFuture(Optional.empty());
    }
    if (shardCount > 0) {
      return firstReleaseOutcomes.findConflict(group, shardCount, probeTimeout);
    }
    // Without a topology, the submission reports the error.
    return getTopology()
        .orTimeout(ClientSettings.DEFAULT_START_TIMEOUT.toNanos(), TimeUnit.NANOSECONDS)
        .thenCompose(
            topology -> {
              shardCount = topology.shards().size();
              return findFirstReleaseConflict(group, probeTimeout);
            })
        .exceptionally(failure -> Optional.empty());
  }

  /**
   * Sends a {@link WaiverRequest} to every shard, and returns the venues that any still awaits. It
   * serves the operator commands, and is not a stable API.
   */
  public CompletableFuture<List<Integer>> waiveVenues(List<Integer> venues) {
    return shards.waiveVenues(venues);
  }

  /** Sends a {@link RecoveryRequest}. It serves the operator commands, and is not a stable API. */
  public CompletableFuture<RecoveryReply> sendRecoveryRequest(
      int shard, LongFunction<RecoveryRequest> requestFactory) {
    return shards.sendRecoveryRequest(shard, requestFactory);
  }

  /**
   * Runs {@code probe} on the client's thread. It serves health checks, and is not a stable API.
   */
  public void runProbe(Runnable probe) {
    thread.executeTask(probe);
  }

  /** Completes the open requests at once, as UNKNOWN if they may have started, and disconnects. */
  @Override
  public void close() {
    thread.close();
  }

  /** Only a lane takes a caller's token. */
  private Caller adaptCaller(Caller caller) {
    return isConnectedToShards ? caller : Caller.ofName(caller.tokenName());
  }

  private CompletableFuture<GroupResult> submitGroup(
      Group group,
      Caller caller,
      OrderDetails details,
      long nowNs,
      Duration startTimeout,
      boolean mayBlock) {
    // A null must fail on the caller's thread, and a retry must send the same legs.
    if (!group.id().isUuid()) {
      Objects.requireNonNull(group.id().text(), "id");
    }
    Group snapshot = new Group(group.id(), List.copyOf(group.legs()), group.maxNetCost());
    snapshot.legs().forEach(leg -> Objects.requireNonNull(leg.side(), "side"));
    long startTimeoutNs = TimeUnit.NANOSECONDS.convert(startTimeout);
    return startGroupRequest(
        mayBlock ? startTimeoutNs : 0,
        callback ->
            thread.actor.createSubmitRequest(
                snapshot, caller, details, startTimeoutNs, callback, nowNs));
  }

  private CompletableFuture<GroupResult> startGroupRequest(
      long permitTimeoutNs, Function<ResultCallback, Request> requestFactory) {
    CompletableFuture<GroupResult> future = new CompletableFuture<>();
    boolean hasPermit = acquireGroupPermit(permitTimeoutNs);
    Request request =
        requestFactory.apply(
            (result, nowNs) -> {
              if (hasPermit) {
                groupPermits.release();
              }
              future.complete(result);
            });
    thread.startOrRefuse(request, hasPermit);
    return future;
  }

  private boolean acquireGroupPermit(long timeoutNs) {
    try {
      return groupPermits.tryAcquire()
          || (!thread.isCurrentThread()
              && groupPermits.tryAcquire(timeoutNs, TimeUnit.NANOSECONDS));
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      return false;
    }
  }
}
