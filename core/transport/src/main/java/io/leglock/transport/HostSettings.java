package io.leglock.transport;

import io.leglock.protocol.actor.Address;
import io.leglock.protocol.cluster.Endpoint;
import io.leglock.protocol.cluster.Topology;
import java.net.SocketAddress;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The identity and the peers of an {@link ActorHost}.
 *
 * @param clusterId empty for a client, which adopts the ID of the first node that it reaches
 * @param topology null for a client that has not yet learned it from one of {@code seeds}
 * @param bindHost the interface to listen on, or null for the host named in {@code topology}
 */
public record HostSettings(
    String clusterId,
    LinkRole role,
    Address self,
    @Nullable Topology topology,
    List<Endpoint> seeds,
    @Nullable String bindHost,
    @Nullable TlsSettings tls,
    @Nullable LinkFaults linkFaults,
    boolean usesUnixSockets,
    @Nullable RecoveryFence recoveryFence) {

  /** Returns the settings of a coordinator lane or a venue, which listens on its endpoint. */
  public static HostSettings forNode(String clusterId, Address self, Topology topology) {
    if (clusterId.isEmpty() || topology.findEndpoint(self) == null) {
      throw new IllegalArgumentException(
          "expected a non-empty clusterId and an address in the topology, but got \"%s\" and %s"
              .formatted(clusterId, self));
    }
    return create(clusterId, LinkRole.of(self.role()), self, topology, List.of());
  }

  /** Returns the settings of a trader's client, whose connections end on gateway threads. */
  public static HostSettings forClient(List<Endpoint> seeds) {
    return create("", LinkRole.CLIENT, Address.ofClient(0), null, seeds);
  }

  /**
   * Returns the settings of a gateway thread, whose connections end on lanes.
   *
   * @param gatewayIndex that of a gateway process. A node's embedded gateway may pass any.
   */
  public static HostSettings forGateway(String clusterId, int gatewayIndex, List<Endpoint> seeds) {
    return create(clusterId, LinkRole.GATEWAY, Address.ofClient(gatewayIndex), null, seeds);
  }

  /** Returns the settings of a tool that has an admin token and connects to lanes. */
  public static HostSettings forOperator(List<Endpoint> seeds) {
    return forGateway("", 0, seeds);
  }

  private static HostSettings create(
      String clusterId,
      LinkRole role,
      Address self,
      @Nullable Topology topology,
      List<Endpoint> seeds) {
    if (topology == null && seeds.isEmpty()) {
      throw new IllegalArgumentException("seeds is empty: expected a coordinator endpoint");
    }
    return new HostSettings(
        clusterId,
        role,
        self,
        topology,
        List.copyOf(seeds),
        null,
        null,
        null,
        /* usesUnixSockets= */ false,
        null);
  }

  public HostSettings withBindHost(@Nullable String newBindHost) {
    return withOptions(newBindHost, tls, linkFaults, usesUnixSockets, recoveryFence);
  }

  /**
   * Also listens on a Unix socket if the host is on loopback, and dials loopback peers through
   * theirs, which costs less CPU per write; see journal/wake-ups.md. It is off by default because a
   * client's loopback endpoint may be a tunnel. Servers and the load generator turn it on. With TLS
   * it has no effect, so that the links are those between machines.
   */
  public HostSettings withUnixSockets() {
    return withOptions(bindHost, tls, linkFaults, tls == null, recoveryFence);
  }

  public HostSettings withTls(@Nullable TlsSettings newTls) {
    return withOptions(bindHost, newTls, linkFaults, usesUnixSockets, recoveryFence);
  }

  public HostSettings withRecoveryFence(@Nullable RecoveryFence newFence) {
    return withOptions(bindHost, tls, linkFaults, usesUnixSockets, newFence);
  }

  public HostSettings withLinkFaults(@Nullable LinkFaults newLinkFaults) {
    return withOptions(bindHost, tls, newLinkFaults, usesUnixSockets, recoveryFence);
  }

  /** Returns the name of this end in logs and errors. */
  String getName() {
    return role == LinkRole.GATEWAY && !clusterId.isEmpty() ? "gateway" : self.toString();
  }

  @Nullable SocketAddress findUnixAddress(Endpoint endpoint) {
    return usesUnixSockets ? Sockets.findUnixAddress(endpoint) : null;
  }

  private HostSettings withOptions(
      @Nullable String newBindHost,
      @Nullable TlsSettings newTls,
      @Nullable LinkFaults newLinkFaults,
      boolean newUsesUnixSockets,
      @Nullable RecoveryFence newFence) {
    return new HostSettings(
        clusterId,
        role,
        self,
        topology,
        seeds,
        newBindHost,
        newTls,
        newLinkFaults,
        newUsesUnixSockets,
        newFence);
  }
}
