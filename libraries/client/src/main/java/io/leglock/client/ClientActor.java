package io.leglock.client;

import io.leglock.protocol.actor.Actor;
import io.leglock.protocol.actor.Address;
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
import io.leglock.protocol.message.client.ErrorCode;
import io.leglock.protocol.message.client.LeaderNotice;
import io.leglock.protocol.message.client.Rejection;
import io.leglock.protocol.message.client.TradeDateReply;
import io.leglock.protocol.message.client.Welcome;
import io.leglock.protocol.metrics.Metrics;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The client as a deterministic actor with a callback API. Call it only on its actor's thread, and
 * poll it afterwards. Applications use {@link LeglockClient}.
 */
public final class ClientActor implements Actor {
  /** Lets the client choose the node for a status read. */
  public static final int ANY_NODE = -1;

  /** The detail of a refusal by the client itself, at {@code maxInFlight}. */
  static final String IN_FLIGHT_LIMIT_DETAIL = "the client has maxInFlight requests open";

  private final int maxInFlight;
  private final long resultTimeoutNs;
  private final Consumer<Topology> topologyListener;
  private final NodeLinks links;
  private final Dispatcher dispatcher;
  private final AtomicLong callCounter;
  private final OpenStatusReads statusReads = new OpenStatusReads();
  private GatewayListener gatewayListener = GatewayListener.NONE;

  /**
   * Creates a client that learns the topology from one of {@code seeds}.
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
    this.topologyListener = topologyListener;
    callCounter = new AtomicLong(random.nextInt(Submitter.MAX_CALL_ID));
    maxInFlight = settings.maxInFlight();
    resultTimeoutNs = settings.resultTimeout().toNanos();
    links = new NodeLinks(seeds, settings.token(), network, random);
    dispatcher =
        new Dispatcher(
            links, network, new Backoff(settings.retryBackoff().toNanos(), random), metrics);
  }

  public void setGatewayListener(GatewayListener listener) {
    gatewayListener = listener;
  }

  /** Starts {@code group} within {@code startTimeoutNs}, or waits for it if its ID is known. */
  public void submit(Group group, long startTimeoutNs, ResultCallback callback, long nowNs) {
    startIfWithinLimit(
        createSubmitRequest(group, "", OrderDetails.NONE, startTimeoutNs, callback, nowNs), nowNs);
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

  /** Returns whether the client has the topology and an authenticated connection to a replica. */
  public boolean isReady() {
    return links.hasReadyReplica();
  }

  public @Nullable Topology getTopology() {
    return dispatcher.getTopology();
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
    if (gatewayListener.tryConsumeMessage(sender, message, nowNs)) {
      return;
    }
    if (message instanceof Welcome welcome) {
      onWelcome(links.getLink(sender), welcome, nowNs);
    } else if (message instanceof LeaderNotice notice) {
      NodeLink link = links.getLink(sender);
      if (!link.isReady) {
        links.probeLink(link);
      }
      dispatcher.onLeaderNotice(link, notice);
    } else if (message instanceof Rejection rejection) {
      onRejection(links.getLink(sender), rejection, nowNs);
    } else {
      dispatcher.onReply(sender, (ClientReply) message, nowNs);
    }
  }

  @Override
  public void onDisconnect(Address peer, long nowNs) {
    NodeLink link = links.getLink(peer);
    if (link.isReady) {
      dispatcher.onLinkLost(link, nowNs);
    }
    links.resetLink(link, nowNs);
  }

  @Override
  public long poll(long nowNs) {
    long deadlineNs = Math.min(dispatcher.runTimers(nowNs), links.sendDueHellos(nowNs));
    return Math.min(deadlineNs, gatewayListener.poll(nowNs));
  }

  /** Thread-safe, like {@link #createStatusRequest}: it uses only final, thread-safe fields. */
  Request createSubmitRequest(
      Group group,
      String tokenName,
      OrderDetails details,
      long startTimeoutNs,
      ResultCallback callback,
      long nowNs) {
    int callId = 1 + (int) (callCounter.getAndIncrement() % Submitter.MAX_CALL_ID);
    return new SubmitRequest(
        group,
        new Submitter(tokenName, callId, details),
        startTimeoutNs,
        resultTimeoutNs,
        statusReads,
        callback,
        nowNs);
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
    links.onWelcome(link, welcome, nowNs);
    dispatcher.schedulePacing();
    Topology known = getTopology();
    Topology offered = welcome.topology();
    if (offered != null && (known == null || offered.version() > known.version())) {
      topologyListener.accept(offered);
      links.applyTopology(offered);
      dispatcher.applyTopology(offered, nowNs);
    }
  }

  private void onRejection(NodeLink link, Rejection rejection, long nowNs) {
    if (link.isReady && rejection.code() == ErrorCode.UNAUTHENTICATED) {
      links.resetLink(link, nowNs);
    }
    if (!NodeLinks.isHelloId(rejection.requestId())) {
      dispatcher.onReply(link.address, rejection, nowNs);
    } else if (!links.hasReadyReplica()) {
      // While a new token is rolled out, some nodes accept it and some do not.
      dispatcher.failAllRequests(rejection.code(), rejection.detail(), nowNs);
    }
  }
}
