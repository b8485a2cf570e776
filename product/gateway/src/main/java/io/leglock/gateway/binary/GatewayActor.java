package io.leglock.gateway.binary;

import io.leglock.client.ClientActor;
import io.leglock.client.ClientSettings;
import io.leglock.client.RequestForwarder;
import io.leglock.protocol.access.AccessPolicy;
import io.leglock.protocol.access.Permission;
import io.leglock.protocol.access.PolicySource;
import io.leglock.protocol.actor.Actor;
import io.leglock.protocol.actor.Address;
import io.leglock.protocol.actor.ConnectionRefusal;
import io.leglock.protocol.actor.Network;
import io.leglock.protocol.cluster.Topology;
import io.leglock.protocol.group.Catalog;
import io.leglock.protocol.group.GroupView;
import io.leglock.protocol.group.InvalidGroupException;
import io.leglock.protocol.group.Submitter;
import io.leglock.protocol.message.Message;
import io.leglock.protocol.message.client.CallAuthorizer;
import io.leglock.protocol.message.client.ClientReply;
import io.leglock.protocol.message.client.ClientRequest;
import io.leglock.protocol.message.client.ErrorCode;
import io.leglock.protocol.message.client.HaltRequest;
import io.leglock.protocol.message.client.Hello;
import io.leglock.protocol.message.client.LeaderNotice;
import io.leglock.protocol.message.client.MarketTableQuery;
import io.leglock.protocol.message.client.Rejection;
import io.leglock.protocol.message.client.StatusQuery;
import io.leglock.protocol.message.client.SubmitView;
import io.leglock.protocol.message.client.Welcome;
import io.leglock.protocol.metrics.Metrics;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * One thread of the binary gateway. It checks the requests of its traders' connections, and
 * forwards them over one link to each lane. It stores nothing, so a crash loses only replies.
 */
public final class GatewayActor implements Actor {
  private static final long HEALTH_CHECK_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(100);

  /** Longer than a failover, which must not make every client look for another gateway. */
  private static final long CUT_OFF_DELAY_NS = TimeUnit.MILLISECONDS.toNanos(600);

  private final Network network;
  private final ClientActor shardClient;
  private final RequestForwarder forwarder;
  private final List<ConnectionService> services = new ArrayList<>();
  private final TraderSessions sessions;
  private Topology topology;
  private AccessPolicy policy;
  private long policyExpiryNs = NO_DEADLINE;
  private boolean isShuttingDown;
  private boolean hasNewConfiguration = true;
  private long lastReachableNs;
  private long nextHealthCheckNs;
  private volatile boolean isIdle = true;

  /** {@code topologyListener} receives each topology before a message is sent to its nodes. */
  public GatewayActor(
      String serviceToken,
      Topology topology,
      AccessPolicy policy,
      Network network,
      Consumer<Topology> topologyListener,
      Random random,
      Metrics metrics) {
    this.topology = topology;
    this.policy = policy;
    this.network = network;
    shardClient =
        ClientActor.createForShards(
            List.of(), ClientSettings.of(serviceToken), network, topologyListener, random, metrics);
    shardClient.applyTopology(topology, 0);
    forwarder = new RequestForwarder(shardClient, network, metrics);
    sessions = new TraderSessions(network, services, topology, policy, metrics);
  }

  public void addService(ConnectionService service) {
    services.add(service);
  }

  /** Applies a changed config to the open connections, so that a revoked token stops at once. */
  public void updateConfiguration(Topology newTopology, AccessPolicy newPolicy) {
    topology = newTopology;
    policy = newPolicy;
    hasNewConfiguration = true;
    sessions.updateConfiguration(newTopology, newPolicy);
  }

  /** Stops serving from {@code expiryNs} on. Without a call the policy never expires. */
  public void setPolicyExpiry(long expiryNs) {
    policyExpiryNs = expiryNs;
    nextHealthCheckNs = 0;
  }

  /** Tells the clients to move to other gateways, and serves them until they have. */
  public void beginShutdown() {
    isShuttingDown = true;
    nextHealthCheckNs = 0;
  }

  /** Returns whether no request was open at a recent time. Any thread may call this. */
  public boolean isIdle() {
    return isIdle;
  }

  @Override
  public void onMessage(Address sender, Message message, long nowNs) {
    if (sender.role() == Address.Role.CLIENT) {
      onRequest(sender, message, nowNs);
    } else if (message instanceof ClientReply || message instanceof LeaderNotice) {
      shardClient.onMessage(sender, message, nowNs);
    } else {
      for (ConnectionService service : services) {
        service.onShardMessage(message, nowNs);
      }
    }
  }

  @Override
  public void onConnectionRefused(
      Address peer, ConnectionRefusal reason, String detail, long nowNs) {
    if (peer.role() != Address.Role.CLIENT) {
      shardClient.onConnectionRefused(peer, reason, detail, nowNs);
    }
  }

  @Override
  public void onDisconnect(Address peer, long nowNs) {
    if (peer.role() == Address.Role.CLIENT) {
      sessions.removeSession(peer);
    } else {
      shardClient.onDisconnect(peer, nowNs);
    }
  }

  /** The host writes the batch's replies next, so their pushes must be queued now to join them. */
  @Override
  public void onInputEnd(long nowNs) {
    for (ConnectionService service : services) {
      service.onInputEnd(nowNs, hasLease(nowNs));
    }
  }

  @Override
  public long poll(long nowNs) {
    if (hasNewConfiguration) {
      hasNewConfiguration = false;
      shardClient.applyTopology(topology, nowNs);
    }
    long deadlineNs = shardClient.poll(nowNs);
    if (nowNs >= nextHealthCheckNs) {
      nextHealthCheckNs = nowNs + HEALTH_CHECK_INTERVAL_NS;
      isIdle = shardClient.getOpenRequestCount() == 0;
      sessions.setUnreachableShardCount(countUnreachableShards(nowNs));
    }
    for (ConnectionService service : services) {
      deadlineNs = Math.min(deadlineNs, service.poll(nowNs, hasLease(nowNs)));
    }
    return Math.min(deadlineNs, nextHealthCheckNs);
  }

  private void onRequest(Address client, Message message, long nowNs) {
    if (message instanceof Hello hello) {
      sessions.onHello(client, hello, hasLease(nowNs), nowNs);
      return;
    }
    ClientRequest request = (ClientRequest) message;
    TraderSession session = sessions.findSession(client);
    if (session == null) {
      sendError(client, request, ErrorCode.UNAUTHENTICATED, "this connection has no valid token");
      return;
    }
    try {
      if (request instanceof SubmitView submit) {
        onSubmit(session, submit, nowNs);
      } else {
        onCall(session, request, nowNs);
      }
    } catch (InvalidGroupException e) {
      sendError(client, request, ErrorCode.INVALID, Objects.requireNonNull(e.getMessage()));
    }
  }

  private void onSubmit(TraderSession session, SubmitView submit, long nowNs) {
    // Open requests are bounded by their count, so none of a trader may be large.
    int nameLength = submit.getTokenName().length();
    if (nameLength > Submitter.MAX_NAME_LENGTH) {
      throw new InvalidGroupException(
          "the length of tokenName "
              + nameLength
              + " is outside 1 to "
              + Submitter.MAX_NAME_LENGTH);
    }
    GroupView group = submit.getGroup();
    if (!hasLease(nowNs)) {
      Catalog.validateShape(group);
      // The grant and the markets may be outdated, so they are no reason for a final error.
      if (session.grant.mayTrade(group.id().account())) {
        forwarder.forwardLookup(session.connection, submit, nowNs);
      } else {
        sendError(session.client, submit, ErrorCode.NO_QUORUM, PolicySource.NO_LEASE_REASON);
      }
      return;
    }
    topology.catalog().validateGroup(group);
    policy.markets().validateDefinitions(group);
    String denial =
        session.grant.findDenial(Permission.TRADE, group.getAccount(), policy.markets());
    if (denial != null) {
      sendError(session.client, submit, ErrorCode.FORBIDDEN, denial);
    } else if (nameLength > 0 && !session.grant.admin()) {
      sendError(session.client, submit, ErrorCode.FORBIDDEN, session.grant.describeForbiddenName());
    } else {
      forwarder.forwardSubmit(session.connection, submit, nowNs);
    }
  }

  private void onCall(TraderSession session, ClientRequest request, long nowNs) {
    for (ConnectionService service : services) {
      if (service.tryServeRequest(session.client, session.grant, request, nowNs)) {
        return;
      }
    }
    if (!hasLease(nowNs)) {
      sendError(session.client, request, ErrorCode.NO_QUORUM, PolicySource.NO_LEASE_REASON);
      return;
    }
    if (request instanceof StatusQuery query) {
      topology.catalog().validateId(query.id());
    } else if (request instanceof HaltRequest halt) {
      halt.validateFields(policy.markets());
    }
    String denial = CallAuthorizer.findDenial(session.grant, request, policy.markets());
    if (denial != null) {
      sendError(session.client, request, ErrorCode.FORBIDDEN, denial);
    } else if (request instanceof MarketTableQuery query) {
      network.send(
          session.client, query.createReply(policy.markets(), topology.version(), session.grant));
    } else {
      forwarder.forwardCall(session.connection, request, nowNs);
    }
  }

  private int countUnreachableShards(long nowNs) {
    int count = shardClient.countUnreachableShards();
    if (count == 0 || lastReachableNs == 0) {
      lastReachableNs = nowNs;
    }
    if (isShuttingDown || !hasLease(nowNs) || shardClient.isTokenRejected()) {
      return Welcome.NOT_SERVING;
    }
    return nowNs - lastReachableNs >= CUT_OFF_DELAY_NS ? count : 0;
  }

  private boolean hasLease(long nowNs) {
    return nowNs < policyExpiryNs;
  }

  private void sendError(Address client, ClientRequest request, ErrorCode code, String detail) {
    network.send(client, new Rejection(request.requestId(), code, detail));
  }
}
