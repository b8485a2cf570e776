package io.leglock.coordinator;

import io.leglock.coordinator.leader.LeaderMetrics;
import io.leglock.coordinator.path.TunnelNetwork;
import io.leglock.protocol.access.Grant;
import io.leglock.protocol.access.Permission;
import io.leglock.protocol.access.PolicySource;
import io.leglock.protocol.actor.Address;
import io.leglock.protocol.cluster.ShardStop;
import io.leglock.protocol.cluster.Topology;
import io.leglock.protocol.group.Catalog;
import io.leglock.protocol.group.GroupId;
import io.leglock.protocol.group.GroupKey;
import io.leglock.protocol.group.InvalidGroupException;
import io.leglock.protocol.group.Submitter;
import io.leglock.protocol.message.Message;
import io.leglock.protocol.message.ShardMessage;
import io.leglock.protocol.message.client.CallAuthorizer;
import io.leglock.protocol.message.client.ClientRequest;
import io.leglock.protocol.message.client.CreditQuery;
import io.leglock.protocol.message.client.ErrorCode;
import io.leglock.protocol.message.client.FeedQuery;
import io.leglock.protocol.message.client.FeedTailQuery;
import io.leglock.protocol.message.client.ForwardedRequest;
import io.leglock.protocol.message.client.HaltRequest;
import io.leglock.protocol.message.client.Hello;
import io.leglock.protocol.message.client.IdLookup;
import io.leglock.protocol.message.client.MarketTableQuery;
import io.leglock.protocol.message.client.PositionQuery;
import io.leglock.protocol.message.client.RecoveryRequest;
import io.leglock.protocol.message.client.Redirect;
import io.leglock.protocol.message.client.RefusalQuery;
import io.leglock.protocol.message.client.StatusQuery;
import io.leglock.protocol.message.client.Submit;
import io.leglock.protocol.message.client.SubmitView;
import io.leglock.protocol.message.client.TradeDateRequest;
import io.leglock.protocol.message.client.VenueStateQuery;
import io.leglock.protocol.message.client.WaiverRequest;
import io.leglock.protocol.message.client.Welcome;
import io.leglock.protocol.message.path.PathEcho;
import io.leglock.protocol.message.path.TunnelReply;
import io.leglock.protocol.message.path.TunnelRequest;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.agrona.collections.Int2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Authenticates the few gateways and operator tools that connect to a lane, and passes their valid,
 * authorized requests to the shards. Traders connect to gateways.
 */
final class ClientConnections {
  private record Credential(String token, Grant grant, ForwardedTokens callers) {}

  private final LaneContext lane;
  private final ForwardedTokens noCallers = new ForwardedTokens();
  private final Int2ObjectHashMap<ShardReplica> shards;
  private final Map<Address, Credential> credentials = new HashMap<>();

  ClientConnections(LaneContext lane, Int2ObjectHashMap<ShardReplica> shards) {
    this.lane = lane;
    this.shards = shards;
  }

  void onRequest(Address client, ClientRequest request) {
    Requester requester = new Requester(lane.getNetwork(), client, request.requestId());
    Credential credential = credentials.get(client);
    if (request instanceof Hello hello) {
      authenticateClient(requester, hello);
    } else if (request instanceof PathEcho || request instanceof TunnelRequest) {
      if (credential != null && !TunnelNetwork.isTunnel(client)) {
        onPathMessage(client, (ShardMessage) request);
      }
    } else if (credential == null) {
      requester.sendError(ErrorCode.UNAUTHENTICATED, "this connection has no valid token");
    } else if (request instanceof ForwardedRequest forwarded) {
      Grant caller = credential.callers().addToken(forwarded.token(), lane.policy);
      if (caller == null && lane.isTokenRevoked(forwarded.token())) {
        requester.sendError(ErrorCode.FORBIDDEN, "the token is revoked");
      } else if (caller == null) {
        // The gateway may have a new token before this node, so its client tries again.
        requester.sendError(ErrorCode.NO_QUORUM, "the node does not know the token");
      } else {
        serveRequest(requester, caller, noCallers, forwarded.body());
      }
    } else {
      serveRequest(requester, credential.grant(), credential.callers(), request);
    }
  }

  private void onPathMessage(Address client, ShardMessage message) {
    if (!shards.containsKey(message.shard())) {
      return;
    }
    if (!(message instanceof TunnelRequest request)) {
      lane.getPaths().tryHandleMessage(client, message);
    } else if (lane.listPossibleLeaders(request.shard()).contains(request.targetNode())) {
      lane.getMetrics().countEvent("gateway_request_relayed");
      lane.sendToReplica(request.targetNode(), request.withRelayConnection(client.index()));
    }
  }

  /** Returns false if {@code message}, from another replica, belongs to no tunnel. */
  boolean tryHandleTunnelMessage(Address replica, ShardMessage message) {
    if (message instanceof TunnelRequest request) {
      lane.getNetwork().onRequest(replica, request, this::onRequest, lane.nowNs);
    } else if (message instanceof TunnelReply reply) {
      Address client = Address.ofClient(reply.relayConnection());
      if (credentials.containsKey(client)) {
        lane.getNetwork().send(client, reply);
      }
    } else {
      return false;
    }
    return true;
  }

  void closeIdleTunnels() {
    lane.getNetwork().closeIdleTunnels(this::removeClient, lane.nowNs);
  }

  List<Address> listDirectClients() {
    return credentials.keySet().stream().filter(client -> !TunnelNetwork.isTunnel(client)).toList();
  }

  private void serveRequest(
      Requester requester, Grant grant, ForwardedTokens callers, ClientRequest received) {
    ClientRequest request = received;
    try {
      // An envelope's body is a record, whose ID can be too long to encode again.
      request = received instanceof Submit ? SubmitView.of(received) : received;
      routeRequest(requester, grant, callers, request);
    } catch (InvalidGroupException e) {
      requester.sendError(ErrorCode.INVALID, Objects.requireNonNull(e.getMessage()));
    }
  }

  void removeClient(Address client) {
    credentials.remove(client);
  }

  /** Applies a changed policy to the open connections, so that a revoked token stops at once. */
  void refreshGrants() {
    new HashMap<>(credentials)
        .forEach((client, credential) -> applyToken(client, credential.token()));
    credentials.values().forEach(credential -> credential.callers().applyPolicy(lane.policy));
  }

  /** Sends the topology without waiting for each client's next Hello. */
  void broadcastTopology() {
    Welcome welcome = new Welcome(0, lane.nowNs, lane.topology);
    credentials.keySet().forEach(client -> lane.getNetwork().send(client, welcome));
  }

  void broadcastNotice(Message notice) {
    credentials.keySet().forEach(client -> lane.getNetwork().send(client, notice));
  }

  private void authenticateClient(Requester requester, Hello hello) {
    boolean isNewConnection = !credentials.containsKey(requester.client());
    if (!applyToken(requester.client(), hello.token())) {
      // An expired policy may lack a new token. The client repeats an unanswered Hello.
      if (!isPolicyExpired()) {
        Grant grant = lane.policy.findGrant(hello.token());
        if (grant == null) {
          requester.sendError(ErrorCode.UNAUTHENTICATED, "the token is unknown");
        } else {
          requester.sendError(ErrorCode.FORBIDDEN, grant.describeMissingAdminRight());
        }
      }
      return;
    }
    Topology newerTopology =
        lane.topology.version() > hello.topologyVersion() ? lane.topology : null;
    requester.sendReply(new Welcome(hello.requestId(), lane.nowNs, newerTopology));
    if (isNewConnection) {
      shards.values().forEach(shard -> shard.sendLeaderNotice(requester.client()));
    }
  }

  private boolean applyToken(Address client, String token) {
    Grant grant = lane.policy.findGrant(token);
    if (grant == null || !grant.mayForward()) {
      removeClient(client);
      return false;
    }
    lane.getNetwork().identifyClient(client, grant.name());
    Credential previous = credentials.get(client);
    credentials.put(
        client,
        new Credential(
            token, grant, previous == null ? new ForwardedTokens() : previous.callers()));
    return true;
  }

  private void routeRequest(
      Requester requester, Grant grant, ForwardedTokens callers, ClientRequest request) {
    Catalog catalog = lane.topology.catalog();
    if (request instanceof SubmitView submit) {
      if (isPolicyExpired()) {
        redirectSubmission(requester, grant, submit.getGroup().id());
        return;
      }
      catalog.validateGroup(submit.getGroup());
      lane.policy.markets().validateDefinitions(submit.getGroup());
      submitGroup(requester, grant, callers, submit);
    } else {
      routeCall(requester, grant, request);
    }
  }

  private void routeCall(Requester requester, Grant grant, ClientRequest request) {
    if (request instanceof StatusQuery query) {
      // An expired policy may lack a new account or a new grant.
      if (isPolicyExpired()) {
        sendRedirect(requester, computeShard(query.id()));
        return;
      }
      lane.topology.catalog().validateId(query.id());
    }
    if (isDenied(requester, CallAuthorizer.findDenial(grant, request, lane.policy.markets()))) {
      return;
    }
    if (request instanceof StatusQuery query) {
      ShardReplica shard = findShardOrReply(requester, computeShard(query.id()));
      if (shard != null) {
        shard.readStatus(requester, query.id());
      }
    } else if (request instanceof FeedQuery query) {
      requireInRange("position", query.position(), 0, Long.MAX_VALUE);
      ShardReplica shard = findShardOrReply(requester, query.shard());
      if (shard != null) {
        shard.readFeed(requester, grant, query);
      }
    } else if (request instanceof FeedTailQuery query) {
      ShardReplica shard = findShardOrReply(requester, query.shard());
      if (shard != null) {
        shard.readFeedTail(requester, query);
      }
    } else if (request instanceof PositionQuery query) {
      ShardReplica shard = findShardOrReply(requester, query.shard());
      if (shard != null) {
        shard.readPosition(requester);
      }
    } else if (request instanceof IdLookup lookup) {
      requireInRange("the count of ids", lookup.ids().size(), 0, IdLookup.MAX_ID_COUNT);
      ShardReplica shard = findShardOrReply(requester, lookup.shard());
      if (shard != null) {
        shard.idLookups.onLookup(requester, lookup);
      }
    } else if (request instanceof TradeDateRequest dates) {
      ShardReplica shard = findShardOrReply(requester, dates.shard());
      if (shard != null) {
        shard.changeTradeDate(requester, dates);
      }
    } else if (request instanceof CreditQuery query) {
      ShardReplica shard = findShardOrReply(requester, query.shard());
      if (shard != null) {
        shard.readCredit(requester, query);
      }
    } else if (request instanceof RefusalQuery query) {
      ShardReplica shard = findShardOrReply(requester, query.shard());
      if (shard != null) {
        shard.runAtLeader(
            requester, leader -> leader.listRefusals(requester, grant, query.account()));
      }
    } else if (request instanceof VenueStateQuery query) {
      ShardReplica shard = findShardOrReply(requester, query.shard());
      if (shard != null) {
        shard.runAtLeader(requester, leader -> leader.readVenueStates(requester));
      }
    } else if (request instanceof MarketTableQuery query) {
      sendMarketTable(requester, grant, query);

    } else if (request instanceof RecoveryRequest recovery) {
      ShardReplica shard = findReplicaOrRedirect(requester, recovery.shard());
      if (shard != null) {
        shard.onRecoveryRequest(requester, recovery);
      }
    } else if (request instanceof WaiverRequest waiver) {
      ShardReplica shard = findShardOrReply(requester, waiver.shard());
      if (shard != null) {
        shard.waiveVenues(requester, waiver);
      }
    } else if (request instanceof HaltRequest halt) {
      halt.validateFields(lane.policy.markets());
      ShardReplica shard = findShardOrReply(requester, halt.shard());
      if (shard != null) {
        shard.setHalted(requester, grant, halt.withAuthor(grant.resolveAuthor(halt.author())));
      }
    }
  }

  /** Answers FORBIDDEN unless {@code denial} is null. */
  private static boolean isDenied(Requester requester, @Nullable String denial) {
    if (denial != null) {
      requester.sendError(ErrorCode.FORBIDDEN, denial);
    }
    return denial != null;
  }

  /** An expired policy may list a revoked token, so the reply holds no outcome. */
  private void redirectSubmission(Requester requester, Grant grant, GroupKey id) {
    LeaderMetrics.countNoQuorum(lane.getMetrics());
    int shard = computeShard(id);
    CompletableFuture<Boolean> lookup =
        grant.mayRead(id.account())
            ? checkForOutcome(id.toId())
            : CompletableFuture.completedFuture(false);
    var unused =
        lookup.thenAccept(
            hasOutcome ->
                requester.sendReply(new Redirect(requester.requestId(), shard, -1, hasOutcome)));
  }

  /** The result completes on the lane's thread. */
  CompletableFuture<Boolean> checkForOutcome(GroupId id) {
    ShardReplica shard = shards.get(computeShard(id));
    return shard == null ? CompletableFuture.completedFuture(false) : shard.checkForOutcome(id);
  }

  private int computeShard(GroupKey id) {
    return id.computeShard(lane.topology.shards().size());
  }

  /** A gateway names the token of its caller, which must be one of {@code callers}. */
  private void submitGroup(
      Requester requester, Grant grant, ForwardedTokens callers, SubmitView submit) {
    GroupKey id = submit.getGroup().id();
    if (!grant.gateway() && isTradeDenied(requester, grant, id)) {
      return;
    }
    ShardReplica shard = findShardOrReply(requester, computeShard(id));
    if (shard == null) {
      return;
    }
    String tokenName = submit.getTokenName();
    if (grant.gateway()) {
      if (callers.mayTrade(tokenName, id.account())) {
        shard.submitGroup(requester, submit);
        return;
      }
      Grant caller = callers.findGrant(tokenName);
      if (caller == null || !isTradeDenied(requester, caller, id)) {
        // The gateway tries again, with the token.
        redirectSubmission(requester, grant, id);
      }
    } else if (tokenName.isEmpty()) {
      shard.submitGroup(requester, submit.setTokenName(grant.name()));
    } else if (grant.admin() || tokenName.equals(grant.name())) {
      requireInRange("the length of tokenName", tokenName.length(), 1, Submitter.MAX_NAME_LENGTH);
      shard.submitGroup(requester, submit);
    } else {
      requester.sendError(ErrorCode.FORBIDDEN, grant.describeForbiddenName());
    }
  }

  private void sendMarketTable(Requester requester, Grant grant, MarketTableQuery query) {
    if (isPolicyExpired()) {
      requester.sendError(ErrorCode.NO_QUORUM, PolicySource.NO_LEASE_REASON);
    } else {
      requester.sendReply(query.createReply(lane.policy.markets(), lane.topology.version(), grant));
    }
  }

  private boolean isTradeDenied(Requester requester, Grant grant, GroupKey id) {
    return isDenied(
        requester, grant.findDenial(Permission.TRADE, id.account(), lane.policy.markets()));
  }

  private @Nullable ShardReplica findReplicaOrRedirect(Requester requester, int index) {
    requireInRange("shard", index, 0, lane.topology.shards().size() - 1L);
    ShardReplica shard = isPolicyExpired() ? null : shards.get(index);
    if (shard == null) {
      sendRedirect(requester, index);
    }
    return shard;
  }

  /** In its caller, the first allocation would deoptimize the path of a submission. */
  private static void sendRedirect(Requester requester, int shard) {
    requester.sendReply(new Redirect(requester.requestId(), shard, -1));
  }

  private @Nullable ShardReplica findShardOrReply(Requester requester, int index) {
    ShardReplica shard = findReplicaOrRedirect(requester, index);
    if (shard == null) {
      return null;
    }
    ShardStop stop = shard.lifecycle.getStop();
    if (stop != null) {
      requester.sendError(
          ErrorCode.SHARD_STOPPED, stop.describeShard(index) + "; any of its IDs may have traded");
      return null;
    }
    return shard;
  }

  private boolean isPolicyExpired() {
    return lane.nowNs >= lane.policyExpiryNs;
  }

  private static void requireInRange(String field, long value, long min, long max) {
    if (value < min || value > max) {
      throw new InvalidGroupException(field + " " + value + " is outside " + min + " to " + max);
    }
  }
}
