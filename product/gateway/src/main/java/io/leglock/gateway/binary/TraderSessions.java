package io.leglock.gateway.binary;

import io.leglock.client.ForwardedConnection;
import io.leglock.protocol.access.AccessPolicy;
import io.leglock.protocol.access.Grant;
import io.leglock.protocol.actor.Address;
import io.leglock.protocol.actor.Network;
import io.leglock.protocol.cluster.Topology;
import io.leglock.protocol.message.client.ErrorCode;
import io.leglock.protocol.message.client.Hello;
import io.leglock.protocol.message.client.Rejection;
import io.leglock.protocol.message.client.Welcome;
import io.leglock.protocol.metrics.Metrics;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.agrona.collections.Int2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/** Authenticates one gateway thread's clients, and tells them the topology, clock and health. */
final class TraderSessions {
  static final String CONNECTION_GAUGE = "gateway_client_connections";

  private final Int2ObjectHashMap<TraderSession> sessionsByIndex = new Int2ObjectHashMap<>();
  private final Network network;
  private final List<ConnectionService> services;
  private final AtomicLong sessionCount;
  private Topology topology;
  private AccessPolicy policy;
  private int unreachableShardCount;

  TraderSessions(
      Network network,
      List<ConnectionService> services,
      Topology topology,
      AccessPolicy policy,
      Metrics metrics) {
    this.network = network;
    this.services = services;
    this.topology = topology;
    this.policy = policy;
    sessionCount = metrics.getGauge(CONNECTION_GAUGE);
  }

  @Nullable TraderSession findSession(Address client) {
    return sessionsByIndex.get(client.index());
  }

  void onHello(Address client, Hello hello, boolean hasLease, long nowNs) {
    TraderSession session = findSession(client);
    if (session == null || !session.token.equals(hello.token())) {
      removeSession(client);
      String tokenHash = AccessPolicy.hashToken(hello.token());
      Grant grant = policy.grantsByTokenHash().get(tokenHash);
      if (grant == null) {
        // An expired policy may lack a new token. The client tries another gateway.
        if (hasLease) {
          network.send(
              client,
              new Rejection(hello.requestId(), ErrorCode.UNAUTHENTICATED, "the token is unknown"));
        }
        return;
      }
      network.identifyClient(client, grant.name());
      sessionsByIndex.put(
          client.index(), new TraderSession(client, hello.token(), tokenHash, grant));
      sessionCount.incrementAndGet();
    }
    Topology newerTopology = topology.version() > hello.topologyVersion() ? topology : null;
    network.send(
        client, new Welcome(hello.requestId(), nowNs, newerTopology, unreachableShardCount));
  }

  void removeSession(Address client) {
    TraderSession session = sessionsByIndex.remove(client.index());
    if (session != null) {
      sessionCount.decrementAndGet();
      session.connection.close();
      services.forEach(service -> service.onGrantChange(client, null));
    }
  }

  /** Other changes of the topology do not affect routing, and wait for each client's next Hello. */
  void updateConfiguration(Topology newTopology, AccessPolicy newPolicy) {
    boolean concernsClients =
        !newTopology.catalog().equals(topology.catalog())
            || !newTopology.gateways().equals(topology.gateways())
            || !newTopology.coordinators().equals(topology.coordinators());
    topology = newTopology;
    policy = newPolicy;
    for (TraderSession session : listSessions()) {
      Grant grant = newPolicy.grantsByTokenHash().get(session.tokenHash);
      if (grant == null) {
        removeSession(session.client);
      } else if (!grant.equals(session.grant)) {
        replaceGrant(session, grant);
        // The new version makes the client fetch the names of its accounts again.
        pushWelcome(session, newTopology);
      } else if (concernsClients) {
        pushWelcome(session, newTopology);
      }
    }
  }

  void setUnreachableShardCount(int count) {
    if (count != unreachableShardCount) {
      unreachableShardCount = count;
      listSessions().forEach(session -> pushWelcome(session, null));
    }
  }

  /** A rotation renames the replaced token, whose open requests keep the name that they had. */
  private void replaceGrant(TraderSession session, Grant grant) {
    if (!grant.name().equals(session.grant.name())) {
      session.connection.close();
      session.connection = new ForwardedConnection(session.client, session.token, grant.name());
      network.identifyClient(session.client, grant.name());
    }
    session.grant = grant;
    services.forEach(service -> service.onGrantChange(session.client, grant));
  }

  private void pushWelcome(TraderSession session, @Nullable Topology pushedTopology) {
    network.send(session.client, new Welcome(0, 0, pushedTopology, unreachableShardCount));
  }

  private List<TraderSession> listSessions() {
    return List.copyOf(sessionsByIndex.values());
  }
}
