package io.leglock.client;

import io.leglock.protocol.actor.Actor;
import io.leglock.protocol.actor.Address;
import io.leglock.protocol.actor.ConnectionRefusal;
import io.leglock.protocol.actor.Network;
import io.leglock.protocol.cluster.Topology;
import io.leglock.protocol.cluster.TradeDateChange;
import io.leglock.protocol.cluster.TradeDateStatus;
import io.leglock.protocol.group.Group;
import io.leglock.protocol.group.GroupId;
import io.leglock.protocol.group.OrderDetails;
import io.leglock.protocol.group.Submitter;
import io.leglock.protocol.message.Message;
import io.leglock.protocol.message.client.ClientReply;
import io.leglock.protocol.message.client.ClientRequest;
import io.leglock.protocol.message.client.ErrorCode;
import io.leglock.protocol.message.client.IntakeNotice;
import io.leglock.protocol.message.client.LeaderNotice;
import io.leglock.protocol.message.client.Rejection;
import io.leglock.protocol.message.client.TradeDateReply;
import io.leglock.protocol.message.client.Welcome;
import io.leglock.protocol.message.path.PathProbe;
import io.leglock.protocol.message.path.TunnelReply;
import io.leglock.protocol.metrics.Metrics;
import io.leglock.protocol.metrics.Stage;
import io.leglock.protocol.metrics.StageHistogram;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/**
 * The client as a deterministic actor with a callback API. Call it only on its actor's thread, and
 * poll it afterwards. Applications use {@link LeglockClient}.
 */
public final class ClientActor implements Actor {
  /** Lets the client choose the node for a status read. */
  public static final int ANY_NODE = -1;

  /** The detail of a refusal by the client itself, at {@code maxInFlight}. */
  /** A poll that is this late shows a stall of this process. */
  private static final long MIN_STALL_NS = TimeUnit.MILLISECONDS.toNanos(100);

  static final String IN_FLIGHT_LIMIT_DETAIL = "the client has maxInFlight requests open";

  private final int maxInFlight;
  private final long resultTimeoutNs;
  private final Consumer<Topology> topologyListener;
  private final Links links;
  private final StageHistogram clientStage;
  private final Dispatcher dispatcher;
  private final AtomicLong callCounter;
  private final OpenStatusReads statusReads = new OpenStatusReads();
  private GatewayListener gatewayListener = GatewayListener.NONE;
  private boolean isTokenRejected;
  private long nextPollNs = NO_DEADLINE;

  /**
   * Creates a trader's client, which learns the gateways from one of {@code seeds} and uses one.
   *
   * @param topologyListener receives each newer topology, before any message is sent to its nodes
   */
  public ClientActor(
      List<Address> seeds,
      ClientSettings settings,
      Network network,
      Consumer<Topology> topologyListener,
      Random random,
      Metrics metrics) {
    this(/* usesGateway= */ true, seeds, settings, network, topologyListener, random, metrics);
  }

  private ClientActor(
      boolean usesGateway,
      List<Address> seeds,
      ClientSettings settings,
      Network network,
      Consumer<Topology> topologyListener,
      Random random,
      Metrics metrics) {
    this.topologyListener = topologyListener;
    callCounter = new AtomicLong(random.nextInt(Submitter.MAX_CALL_ID));
    maxInFlight = settings.maxInFlight();
    resultTimeoutNs = settings.resultTimeout().toNanos();
    clientStage = new StageHistogram(metrics, Stage.CLIENT);
    links =
        usesGateway
            ? new GatewayLinks(seeds, settings.token(), network, random, new LinkOwner())
            : new ShardLinks(
                seeds, settings.token(), new Tunnels(network, random), random, this::onLinkLost);
    dispatcher =
        new Dispatcher(links, new Backoff(settings.retryBackoff().toNanos(), random), metrics);
  }

  /** Creates a client that connects to the lanes, which accept only a gateway's or admin token. */
  public static ClientActor createForShards(
      List<Address> seeds,
      ClientSettings settings,
      Network network,
      Consumer<Topology> topologyListener,
      Random random,
      Metrics metrics) {
    return new ClientActor(
        /* usesGateway= */ false, seeds, settings, network, topologyListener, random, metrics);
  }

  public void setGatewayListener(GatewayListener listener) {
    gatewayListener = listener;
  }

  /** Starts {@code group} within {@code startTimeoutNs}, or waits for it if its ID is known. */
  public void submit(Group group, long startTimeoutNs, ResultCallback callback, long nowNs) {
    submit(group, "", startTimeoutNs, callback, nowNs);
  }

  /** Submits {@code group} with {@code tag}, which is "" for none. */
  public void submit(
      Group group, String tag, long startTimeoutNs, ResultCallback callback, long nowNs) {
    startIfWithinLimit(
        createSubmitRequest(
            group, Caller.SELF, OrderDetails.ofTag(tag), startTimeoutNs, callback, nowNs),
        nowNs);
  }

  /**
   * Reads a group's status.
   *
   * @param node the only node to ask until it redirects to its leader, or {@link #ANY_NODE}
   */
  public void queryStatus(GroupId id, int node, ResultCallback callback, long nowNs) {
    startIfWithinLimit(createStatusRequest(id, node, callback, nowNs), nowNs);
  }

  /** Applies {@code change} at {@code shard}, and returns that shard's trade dates. */
  public CompletableFuture<List<TradeDateStatus>> changeTradeDate(
      int shard, TradeDateChange change, long nowNs) {
    ClusterRequest request = ClusterRequest.forTradeDates(shard, change, nowNs + resultTimeoutNs);
    startIfWithinLimit(request, nowNs);
    return request.reply.thenApply(reply -> ((TradeDateReply) reply).statuses());
  }

  /** Sends a query of one shard's feed. {@code queryFactory} receives each attempt's request ID. */
  public CompletableFuture<ClientReply> sendFeedQuery(
      int shard, LongFunction<ClientRequest> queryFactory, long nowNs) {
    ClusterRequest request = new FeedRequest(shard, queryFactory, nowNs + resultTimeoutNs);
    startIfWithinLimit(request, nowNs);
    return request.reply;
  }

  /** Returns whether the client has the topology and an authenticated connection. */
  public boolean isReady() {
    return links.isReady();
  }

  public @Nullable Topology getTopology() {
    return links.topology;
  }

  /** Adopts {@code offered} unless it is older. A restart can change endpoints within a version. */
  public void applyTopology(Topology offered, long nowNs) {
    Topology known = links.topology;
    if (known == null || (offered.version() >= known.version() && !offered.equals(known))) {
      topologyListener.accept(offered);
      links.applyTopology(offered, nowNs);
      dispatcher.routeWaitingRequests(offered, nowNs);
    }
  }

  /** See {@link Welcome#unreachableShardCount}. It is 0 for a trader's client. */
  public int countUnreachableShards() {
    return links instanceof ShardLinks shardLinks ? shardLinks.countUnreachableShards() : 0;
  }

  /** Returns whether the last answer to a Hello rejected the token, and no link is ready. */
  public boolean isTokenRejected() {
    return isTokenRejected;
  }

  public int getOpenRequestCount() {
    return dispatcher.getOpenRequestCount();
  }

  /** Ends every open request: as UNKNOWN if it may have started, and otherwise as REFUSED. */
  public void failOpenRequests(String detail, long nowNs) {
    dispatcher.failAllRequests(ErrorCode.NO_QUORUM, detail, nowNs);
  }

  @Override
  public void onMessage(Address sender, Message message, long nowNs) {
    if (message instanceof PathProbe probe && links instanceof ShardLinks shardLinks) {
      shardLinks.answerProbe(sender, probe);
    } else if (message instanceof TunnelReply reply && links instanceof ShardLinks shardLinks) {
      Tunnels.Input input = shardLinks.unwrapReply(reply);
      if (input != null) {
        onLinkMessage(input.address(), input.message(), nowNs);
      }
    } else {
      onLinkMessage(sender, message, nowNs);
    }
  }

  private void onLinkLost(NodeLink link, long nowNs) {
    dispatcher.onLinkLost(link, nowNs);
  }

  private void onLinkMessage(Address sender, Message message, long nowNs) {
    NodeLink link = links.getLink(sender);
    links.onInput(link, message instanceof Welcome, nowNs);
    if (gatewayListener.tryConsumeMessage(sender, message, nowNs)) {
      return;
    }
    if (message instanceof Welcome welcome) {
      onWelcome(link, welcome, nowNs);
    } else if (message instanceof LeaderNotice notice) {
      dispatcher.onLeaderNotice(link, notice);
    } else if (message instanceof IntakeNotice notice && links instanceof ShardLinks) {
      dispatcher.onIntakeNotice(notice, nowNs);
    } else if (message instanceof Rejection rejection) {
      onRejection(link, rejection, nowNs);
    } else if (message instanceof ClientReply reply) {
      dispatcher.onReply(link, reply, nowNs);
    }
  }

  @Override
  public void onConnectionRefused(
      Address peer, ConnectionRefusal reason, String detail, long nowNs) {
    links.onConnectionRefused(links.getLink(peer), reason, nowNs);
    ErrorCode code =
        switch (reason) {
          case INCOMPATIBLE_VERSION -> ErrorCode.INVALID;
          case TOO_MANY_CONNECTIONS -> ErrorCode.OVERLOADED;
          case TLS_FAILURE, OTHER -> ErrorCode.NO_QUORUM;
        };
    dispatcher.setConnectionError(new Rejection(0, code, "the connection was refused: " + detail));
    gatewayListener.onConnectionRefused(detail);
  }

  @Override
  public void onDisconnect(Address peer, long nowNs) {
    NodeLink link = links.getLink(peer);
    if (link.isReady) {
      dispatcher.onLinkLost(link, nowNs);
    }
    links.onDisconnect(link, nowNs);
    dispatcher.failIncompatibleRequests(nowNs);
  }

  @Override
  public long poll(long nowNs) {
    if (nowNs - MIN_STALL_NS >= nextPollNs) {
      links.discountStall(nowNs - nextPollNs, nowNs);
    }
    long deadlineNs = Math.min(dispatcher.runTimers(nowNs), links.poll(nowNs));
    nextPollNs = Math.max(nowNs, Math.min(deadlineNs, gatewayListener.poll(nowNs)));
    return nextPollNs;
  }

  /** Thread-safe, like {@link #createStatusRequest}: it uses only final, thread-safe fields. */
  Request createSubmitRequest(
      Group group,
      Caller caller,
      OrderDetails details,
      long startTimeoutNs,
      ResultCallback callback,
      long nowNs) {
    int callId = 1 + (int) (callCounter.getAndIncrement() % Submitter.MAX_CALL_ID);
    Request request =
        new SubmitRequest(
            group,
            new Submitter(caller.tokenName(), callId, details),
            startTimeoutNs,
            resultTimeoutNs,
            statusReads,
            clientStage,
            callback,
            nowNs);
    request.callerToken = caller.token();
    return request;
  }

  Request createStatusRequest(GroupId id, int node, ResultCallback callback, long nowNs) {
    return new StatusRequest(id, node, nowNs + resultTimeoutNs, statusReads, callback);
  }

  Request createOutcomeRequest(GroupId id, long resultDeadlineNs, ResultCallback callback) {
    StatusRequest request =
        new StatusRequest(id, ANY_NODE, resultDeadlineNs, statusReads, callback);
    request.isUnknownFinal = true;
    return request;
  }

  /** Starts a request whose caller enforces the in-flight limit. */
  void startRequest(Request request, long nowNs) {
    dispatcher.startRequest(request, nowNs);
  }

  private void startIfWithinLimit(Request request, long nowNs) {
    if (getOpenRequestCount() < maxInFlight) {
      startRequest(request, nowNs);
    } else {
      request.reportFailure(ErrorCode.OVERLOADED, IN_FLIGHT_LIMIT_DETAIL, nowNs);
    }
  }

  private void onWelcome(NodeLink link, Welcome welcome, long nowNs) {
    isTokenRejected = false;
    dispatcher.setConnectionError(null);
    links.onWelcome(link, welcome, nowNs);
    dispatcher.schedulePacing();
    if (welcome.topology() != null) {
      applyTopology(welcome.topology(), nowNs);
    }
  }

  private void onRejection(NodeLink link, Rejection rejection, long nowNs) {
    boolean answersHello = Links.isHelloId(rejection.requestId());
    if (answersHello || rejection.code() == ErrorCode.UNAUTHENTICATED) {
      links.onTokenRejected(link, nowNs);
    }
    if (!answersHello) {
      dispatcher.onReply(link, rejection, nowNs);
    } else if (!links.isReady()) {
      // While a new token is rolled out, some nodes accept it and some do not.
      isTokenRejected = true;
      dispatcher.failAllRequests(rejection.code(), rejection.detail(), nowNs);
    }
  }

  private final class LinkOwner implements GatewayLinks.Owner {
    @Override
    public boolean hasOpenRequests() {
      return getOpenRequestCount() > 0;
    }

    @Override
    public boolean awaitsOnlyPages() {
      return dispatcher.awaitsOnlyPages();
    }

    @Override
    public boolean awaitsReply(NodeLink link) {
      return dispatcher.awaitsReply(link);
    }

    @Override
    public void onGatewayChange(@Nullable NodeLink lost, @Nullable NodeLink next, long nowNs) {
      if (lost != null) {
        dispatcher.onLinkLost(lost, nowNs);
      }
      if (next != null) {
        dispatcher.resendWaitingRequests();
      }
      gatewayListener.onGatewayChange(next == null ? null : next.address, nowNs);
    }
  }
}
