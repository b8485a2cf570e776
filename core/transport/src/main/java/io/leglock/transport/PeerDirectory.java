package io.leglock.transport;

import io.leglock.protocol.actor.Address;
import io.leglock.protocol.actor.Address.Role;
import io.leglock.protocol.cluster.Endpoint;
import io.leglock.protocol.cluster.Topology;
import io.netty.channel.Channel;
import io.netty.handler.ssl.SslHandler;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Knows where peers listen, and decides whether a handshake comes from a legitimate one. */
final class PeerDirectory {
  /** A seed's node index is unknown, so seeds have addresses above that of any real node. */
  private static final int FIRST_SEED_INDEX = 1_000_000;

  private final Address self;
  private final LinkRole role;
  private final int seedCount;

  /** The seeds, and then the endpoints that {@link #getAddress} has added. */
  private final CopyOnWriteArrayList<Endpoint> seeds;

  private final @Nullable RecoveryFence fence;
  private volatile @Nullable Topology topology;
  private volatile String clusterId;
  volatile IntPredicate isRefused = node -> false;

  PeerDirectory(HostSettings settings) {
    self = settings.self();
    role = settings.role();
    seeds = new CopyOnWriteArrayList<>(settings.seeds());
    seedCount = seeds.size();
    fence = settings.recoveryFence();
    topology = settings.topology();
    clusterId = settings.clusterId();
    prefetchHosts(settings.topology());
  }

  String getClusterId() {
    return clusterId;
  }

  static boolean isSeed(Address address) {
    return address.role() == Role.COORDINATOR && address.index() >= FIRST_SEED_INDEX;
  }

  List<Address> getSeedAddresses() {
    return IntStream.range(0, seedCount)
        .mapToObj(index -> Address.ofCoordinator(FIRST_SEED_INDEX + index, 0))
        .toList();
  }

  Address getAddress(Endpoint endpoint) {
    seeds.addIfAbsent(endpoint);
    return Address.ofCoordinator(FIRST_SEED_INDEX + seeds.indexOf(endpoint), 0);
  }

  void setTopology(Topology newTopology) {
    topology = newTopology;
    prefetchHosts(newTopology);
  }

  private void prefetchHosts(@Nullable Topology peers) {
    if (peers != null) {
      peers.coordinators().forEach(endpoint -> HostResolver.PROCESS.prefetchHost(endpoint.host()));
      if (self.role() != Role.CLIENT) {
        peers.venues().forEach(endpoint -> HostResolver.PROCESS.prefetchHost(endpoint.host()));
      }
    }
  }

  @Nullable Endpoint findEndpoint(Address address) {
    if (isSeed(address) && address.index() - FIRST_SEED_INDEX < seeds.size()) {
      return seeds.get(address.index() - FIRST_SEED_INDEX);
    }
    Topology current = topology;
    return current == null ? null : current.findEndpoint(address);
  }

  /** Returns whether {@code peer} may send other messages than config messages. */
  boolean isMember(Address peer) {
    return peer.role() != Role.COORDINATOR || (!isUnlisted(peer) && !isRefused.test(peer.index()));
  }

  /** Returns whether {@code peer} is a coordinator node that this server's topology lacks. */
  boolean isUnlisted(Address peer) {
    Topology current = topology;
    return self.role() != Role.CLIENT
        && peer.role() == Role.COORDINATOR
        && current != null
        && peer.index() >= current.coordinators().size();
  }

  int getLaneCount() {
    return Objects.requireNonNull(topology).laneCount();
  }

  Handshake createHandshake() {
    return new Handshake(
        role == LinkRole.CLIENT ? "" : clusterId,
        role,
        self,
        fence == null ? RecoveryFence.Times.NONE : fence.getTimes());
  }

  /**
   * Returns the address of the sender of {@code handshake}. Any thread may call this.
   *
   * @param dialedAddress null for an accepted connection
   * @throws LinkException if the sender is not a legitimate peer
   */
  synchronized Address identifyPeer(
      Handshake handshake, @Nullable Address dialedAddress, Channel channel) {
    Address claimed = handshake.getSender();
    if (dialedAddress == null && (claimed.role() == Role.CLIENT || self.role() == Role.CLIENT)) {
      requireServedRole(handshake.role());
      return claimed;
    }
    SslHandler tlsHandler = channel.pipeline().get(SslHandler.class);
    if (tlsHandler != null) {
      TlsSettings.verifyPeerName(tlsHandler, handshake);
    } else if (isLoopbackServer()) {
      LocalUsers.verifyPeerUser(channel, claimed);
    }
    if (!clusterId.isEmpty() && !clusterId.equals(handshake.clusterId())) {
      throw new LinkException(
          LinkError.WRONG_CLUSTER,
          "clusterId is \"%s\": expected \"%s\"".formatted(handshake.clusterId(), clusterId));
    }
    if (!isExpectedAddress(handshake, dialedAddress)) {
      throw new LinkException(
          LinkError.WRONG_IDENTITY,
          "address is %s: expected %s"
              .formatted(
                  claimed, dialedAddress == null ? "a member of the topology" : dialedAddress));
    }
    if (fence != null && claimed.role() == Role.COORDINATOR) {
      if (!isRefused.test(claimed.index())) {
        fence.recordRecovery(handshake.times().recoveredAtMs());
      }
      requireSameRecovery(fence, handshake.times());
    }
    // A client keeps its first cluster ID, so that it never retries a group on another cluster.
    clusterId = handshake.clusterId();
    return dialedAddress == null ? claimed : dialedAddress;
  }

  private void requireServedRole(LinkRole peerRole) {
    if (role == LinkRole.VENUE) {
      throw new LinkException(
          LinkError.WRONG_IDENTITY,
          "a client can connect only to a coordinator or a gateway, not to " + self);
    }
    if (role == LinkRole.GATEWAY && peerRole != LinkRole.CLIENT) {
      throw new LinkException(
          LinkError.WRONG_IDENTITY,
          "role " + peerRole + " can connect only to a coordinator, and this port is a gateway's");
    }
  }

  private boolean isLoopbackServer() {
    Endpoint endpoint = self.role() == Role.CLIENT ? null : findEndpoint(self);
    return endpoint != null
        && (Sockets.hasLoopbackAddress(endpoint) || endpoint.host().equals("localhost"));
  }

  private static void requireSameRecovery(RecoveryFence fence, RecoveryFence.Times peerTimes) {
    RecoveryFence.Times times = fence.getTimes();
    if (peerTimes.predates(times) || times.predates(times)) {
      throw new LinkException(
          LinkError.OUTDATED_DATA,
          "a data directory predates a recovery: the peer has %s, and this node %s"
              .formatted(peerTimes, times));
    }
  }

  private boolean isExpectedAddress(Handshake handshake, @Nullable Address dialedAddress) {
    Address claimed = handshake.getSender();
    if (dialedAddress != null) {
      return isSeed(dialedAddress)
          ? claimed.role() == Role.COORDINATOR || handshake.role() == LinkRole.GATEWAY
          : claimed.equals(dialedAddress);
    }
    if (isUnlisted(claimed)) {
      // This process may have missed the revision that added the node, and must fetch it there.
      return claimed.lane() == 0 && !isSeed(claimed);
    }
    Topology current = topology;
    return current != null
        && claimed.lane() < (claimed.role() == Role.VENUE ? 1 : current.laneCount())
        && current.findEndpoint(claimed) != null;
  }
}
