package io.leglock.transport;

import io.leglock.protocol.actor.Actor;
import io.leglock.protocol.actor.Address;
import io.leglock.protocol.actor.Address.Role;
import io.leglock.protocol.cluster.Endpoint;
import io.leglock.protocol.codec.Decoder;
import io.leglock.protocol.message.ConfigMessage;
import io.leglock.protocol.message.Message;
import io.leglock.protocol.message.MessageFraming;
import io.leglock.protocol.message.MessageReader;
import io.leglock.protocol.message.MessageType;
import io.leglock.protocol.message.ShardMessage;
import io.leglock.protocol.metrics.Metrics;
import io.netty.channel.EventLoop;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** Moves messages between one actor and its peers' connections. Only the event loop calls it. */
final class Router {
  static final int MAX_CONNECTING_QUEUE_BYTES = 4 << 20;

  private static final int MAX_CONNECTION_COUNT = 20_000;
  private static final int MAX_DIALS_PER_FLUSH = 8;
  private static final int STANDBY_CHECKS_PER_TICK = 8;
  private static final long TICK_NS = TimeUnit.MILLISECONDS.toNanos(LinkActivity.TICK_MS);

  /**
   * Small writes leave in rounds, and each delays the next round by this much. An idle host never
   * waits, and a busy one has a bounded packet rate: see journal/packet-rate.md.
   */
  private static final long ROUND_NS_PER_WRITE = TimeUnit.MILLISECONDS.toNanos(1);

  private static final long MAX_ROUND_NS = TimeUnit.MICROSECONDS.toNanos(3_500);

  /** About one TLS record. */
  private static final int FULL_WRITE_BYTES = 16_000;

  final Address self;
  final PeerDirectory directory;
  final LinkMetrics metrics;
  final Metrics processMetrics;
  final Connector connector;
  final GuardedActor actor = new GuardedActor();
  final ClientBudget clientBudget = new ClientBudget();
  final FrameReader frameReader = new FrameReader();

  private final MessageFraming framing = new MessageFraming();
  private final MessageReader messageReader = new MessageReader();
  private final LinkTimeouts timeouts;
  private final @Nullable LinkFaults faults;
  private final Map<Address, Peer> peers = new HashMap<>();
  private final Set<Connection> connections = new LinkedHashSet<>();
  private final Set<Connection> unidentifiedConnections = new LinkedHashSet<>();
  private final ArrayDeque<Peer> peersWithOutput = new ArrayDeque<>();

  private long nextTickNs;
  private long nextRoundNs;
  private List<Peer> standbyPeers = List.of();
  private int nextStandbyIndex;

  /** Set if {@link VenueSockets} sends to the venues, and so reports their disconnections. */
  @Nullable Actor venueDispatcher;

  volatile BiConsumer<Address, ConfigMessage> configReceiver = (sender, message) -> {};

  Router(HostSettings settings, LinkTimeouts timeouts, EventLoop loop, Metrics processMetrics) {
    this.timeouts = timeouts;
    this.processMetrics = processMetrics;
    self = settings.self();

    faults = settings.linkFaults();
    directory = new PeerDirectory(settings);
    metrics = new LinkMetrics(self, processMetrics);
    connector = new Connector(this, loop, settings);
  }

  /** Only encodes, so the actor is never called back from within its own send. */
  void queueMessage(Address receiver, Message message) {
    if (faults != null && faults.isOutboundBlocked(receiver)) {
      return;
    }
    Address address =
        isSharedByLanes(receiver) ? Address.ofCoordinator(receiver.index(), 0) : receiver;
    Peer peer = address.role() == Role.CLIENT ? peers.get(address) : getOrCreatePeer(address);
    if (peer == null || peer.output.getByteCount() >= getMaxQueueBytes(peer)) {
      metrics.droppedMessageCount.incrementAndGet();
      return;
    }
    if (peer.output.getByteCount() == 0) {
      peersWithOutput.add(peer);
    }
    peer.output.appendMessage(message);
  }

  /** Writes queued output, dials and applies timeouts. Returns when to call it again. */
  long flushOutput(long nowNs) {
    if (venueDispatcher != null) {
      venueDispatcher.poll(nowNs);
    }
    boolean isRoundDue = nowNs >= nextRoundNs;
    long deadlineNs = Actor.NO_DEADLINE;
    int dialBudget = getDialBudget();
    for (int count = peersWithOutput.size(); count > 0 && actor.isRunning(); count--) {
      Peer peer = peersWithOutput.remove();
      Connection connection = peer.getActiveConnection();
      if (connection != null && peer.output.getByteCount() > 0) {
        if (!awaitsRound(peer)) {
          connection.writeMessages(peer.output);
        } else if (isRoundDue) {
          nextRoundNs =
              Math.min(Math.max(nextRoundNs, nowNs) + ROUND_NS_PER_WRITE, nowNs + MAX_ROUND_NS);
          connection.writeMessages(peer.output);
        } else {
          peersWithOutput.add(peer);
          deadlineNs = Math.min(deadlineNs, nextRoundNs);
        }
      } else if (peer.needsDial() && nowNs >= peer.getNextDialNs() && dialBudget > 0) {
        dialBudget--;
        dialPeer(peer, nowNs);
      } else if (peer.needsDial()) {
        peersWithOutput.add(peer);
        deadlineNs = Math.min(deadlineNs, peer.getNextDialNs());
      }
    }
    if (nowNs >= nextTickNs) {
      nextTickNs = nowNs + TICK_NS;
      for (Connection connection : List.copyOf(connections)) {
        connection.onTick(timeouts, closesWhenIdle(connection));
      }
      dialStandbyPeers(nowNs);
    }
    return Math.min(deadlineNs, nextTickNs);
  }

  /**
   * Returns how many dials one flush may start. An unidentified connection may come from the peer
   * that would be dialed, which would then cost two handshakes; see journal/handshakes.md. The
   * budget is never 0, so a stalled handshake blocks no dial.
   */
  private int getDialBudget() {
    return unidentifiedConnections.isEmpty() ? MAX_DIALS_PER_FLUSH : 1;
  }

  /** Makes the next flush write all output. */
  void startRound() {
    nextRoundNs = 0;
  }

  void setStandbyPeers(List<Address> addresses) {
    standbyPeers = addresses.stream().map(this::getOrCreatePeer).toList();
    standbyPeers.forEach(peer -> peer.isStandby = true);
  }

  /**
   * A coordinator dials, or else the venue with the higher index. Few dials start at once, since
   * TLS blocks the loop.
   */
  private void dialStandbyPeers(long nowNs) {
    for (int count = Math.min(STANDBY_CHECKS_PER_TICK, standbyPeers.size()); count > 0; count--) {
      Peer peer = standbyPeers.get(nextStandbyIndex);
      nextStandbyIndex = (nextStandbyIndex + 1) % standbyPeers.size();
      if ((self.role() == Role.COORDINATOR || peer.address.index() < self.index())
          && peer.isDisconnected()
          && nowNs >= peer.getNextDialNs()) {
        dialPeer(peer, nowNs);
      }
    }
  }

  @Nullable Connection findActiveConnection(Address address) {
    Peer peer = peers.get(address);
    return peer == null ? null : peer.getActiveConnection();
  }

  void closeConnections(Address address) {
    Peer peer = peers.get(address);
    if (peer == null) {
      return;
    }
    Connection connection;
    while ((connection = peer.getActiveConnection()) != null) {
      if (peer.output.getByteCount() > 0) {
        connection.writeMessages(peer.output);
      }
      connection.close();
    }
    peer.output.clear();
  }

  long getBacklogBytes(Address address) {
    Peer peer = peers.get(address);
    if (peer == null) {
      return 0;
    }
    Connection connection = peer.getActiveConnection();
    return peer.output.getByteCount()
        + (connection == null ? 0 : Sockets.getUnsentBytes(connection.channel));
  }

  void identifyClient(Address client, String tokenName) {
    Connection connection = findActiveConnection(client);
    if (connection != null) {
      connection.setTokenName(tokenName);
    }
  }

  /**
   * A frame can hold thousands of costly requests, so it leaves a client's excess in {@code
   * payload}.
   */
  void deliverMessages(Address sender, int version, Decoder payload) {
    if (faults != null && faults.isInboundBlocked(sender)) {
      payload.readRemainingBytes();
      return;
    }
    long nowNs = ActorHost.getNowNs();
    boolean isMember = directory.isMember(sender);
    boolean isForwarded =
        sender.role() != Role.CLIENT && getReceiver(sender).acceptsEncodedMessages();
    boolean hasBudget = true;
    while (hasBudget && payload.hasRemaining()) {
      Message message =
          isForwarded
              ? framing.readEncodedMessage(payload)
              : framing.readMessage(payload, messageReader);
      MessageType type = message.getType();
      if (type.getFirstVersion() > version) {
        throw new LinkException(
            LinkError.FORBIDDEN_MESSAGE, type + " is not a message of wire version " + version);
      }
      if (type == MessageType.CONFIG_MESSAGE) {
        configReceiver.accept(sender, (ConfigMessage) message.toRecord());
        continue;
      }
      if (!isMember) {
        processMetrics.countEvent("non_member_message_dropped");
        continue;
      }
      if (!LinkPolicy.isAllowed(sender.role(), self.role(), message)) {
        throw new LinkException(
            LinkError.FORBIDDEN_MESSAGE,
            sender + " may not send " + message.getType() + " to " + self);
      }
      deliverMessage(sender, message, nowNs);
      hasBudget =
          sender.role() != Role.CLIENT
              || ActorHost.getNowNs() - nowNs < ClientBudget.INPUT_NS_PER_ITERATION;
    }
  }

  /** At the limit, the oldest connection with no handshake gives way, so nodes can always join. */
  void onOpened(Connection connection) {
    connections.add(connection);
    metrics.connectionCount.incrementAndGet();
    if (!unidentifiedConnections.isEmpty()) {
      closeIfOverLimit(unidentifiedConnections.iterator().next());
    }
    if (!connection.isDialed()) {
      unidentifiedConnections.add(connection);
      ClientSocketBudget.PROCESS.countChannel(connection.channel);
    }
  }

  void onEstablished(Address address, Connection connection) {
    unidentifiedConnections.remove(connection);
    Peer peer = getOrCreatePeer(address);
    peer.addConnection(connection);
    peersWithOutput.add(peer);
    if (address.role() == Role.CLIENT && connections.size() > MAX_CONNECTION_COUNT) {
      ClientQuotas.PROCESS.evictConnection(other -> other.eventLoop().inEventLoop());
    } else if (address.role() == Role.CLIENT && ClientSocketBudget.PROCESS.isExceeded()) {
      ClientQuotas.PROCESS.evictConnection(other -> true);
    }
  }

  /** Stops tracking {@code connection}, and leaves the state of its peer unchanged. */
  void removeConnection(Connection connection) {
    connections.remove(connection);
    unidentifiedConnections.remove(connection);
    metrics.connectionCount.decrementAndGet();
  }

  void onClosed(Connection connection, boolean isRejected) {
    removeConnection(connection);
    Peer peer = peers.get(connection.getAddress());
    if (peer != null) {
      long nowNs = ActorHost.getNowNs();
      peer.removeConnection(connection, isRejected, nowNs);
      if (peer.getActiveConnection() == null) {
        reportDisconnect(peer, nowNs);
      }
    }
  }

  private void deliverMessage(Address sender, Message message, long nowNs) {
    ShardMessage shardMessage = isSharedByLanes(sender) ? message.asShardMessage() : null;
    if (shardMessage != null) {
      int lane = shardMessage.shard() % directory.getLaneCount();
      actor.onMessage(Address.ofCoordinator(sender.index(), lane), message, nowNs);
    } else {
      getReceiver(sender).onMessage(sender, message, nowNs);
    }
  }

  private Actor getReceiver(Address sender) {
    return venueDispatcher != null && sender.role() == Role.VENUE ? venueDispatcher : actor;
  }

  /** A venue has one connection to each coordinator node, under the address of its first lane. */
  private boolean isSharedByLanes(Address peer) {
    return self.role() == Role.VENUE && peer.role() == Role.COORDINATOR;
  }

  /** Replication batches by itself, and a full write gains nothing from waiting. */
  private boolean awaitsRound(Peer peer) {
    return peer.output.getByteCount() < FULL_WRITE_BYTES
        && (self.role() != Role.COORDINATOR || peer.address.role() != Role.COORDINATOR);
  }

  private void dialPeer(Peer peer, long nowNs) {
    peer.onDialStarted();
    Endpoint endpoint = directory.findEndpoint(peer.address);
    if (endpoint == null || !connector.dialPeer(peer.address, endpoint)) {
      peer.onDialFailed(false, nowNs);
      reportDisconnect(peer, nowNs);
    }
  }

  /** Drops queued output, so nothing sent before the disconnect reaches a restarted peer. */
  private void reportDisconnect(Peer peer, long nowNs) {
    peer.output.clear();
    if (peer.address.role() == Role.CLIENT) {
      peers.remove(peer.address);
    }
    if (directory.isUnlisted(peer.address)) {
      peers.remove(peer.address);
    } else if (isSharedByLanes(peer.address)) {
      for (int lane = 0; lane < directory.getLaneCount(); lane++) {
        actor.onDisconnect(Address.ofCoordinator(peer.address.index(), lane), nowNs);
      }
    } else if (venueDispatcher == null || peer.address.role() != Role.VENUE) {
      actor.onDisconnect(peer.address, nowNs);
    }
  }

  private void closeIfOverLimit(Connection connection) {
    if (connections.size() > MAX_CONNECTION_COUNT) {
      connection.closeWithError(
          LinkError.TOO_MANY_CONNECTIONS,
          self + " has reached its limit of " + MAX_CONNECTION_COUNT + " connections");
    } else if (ClientSocketBudget.PROCESS.isExceeded()) {
      connection.closeWithError(
          LinkError.TOO_MANY_CONNECTIONS,
          self + " has no file descriptor left for clients: raise ulimit -n");
    }
  }

  private boolean closesWhenIdle(Connection connection) {
    Peer peer = peers.get(connection.getAddress());
    return peer == null
        || !connection.equals(peer.getActiveConnection())
        || self.role() == Role.CLIENT
        || (self.role() == Role.VENUE && peer.address.role() == Role.VENUE && !peer.isStandby);
  }

  private Peer getOrCreatePeer(Address address) {
    Peer peer = peers.get(address);
    if (peer == null) {
      peer = new Peer(self, address);
      peers.put(address, peer);
    }
    return peer;
  }

  private static int getMaxQueueBytes(Peer peer) {
    return peer.getActiveConnection() == null
        ? MAX_CONNECTING_QUEUE_BYTES
        : LinkPolicy.getMaxBacklogBytes(peer.address.role());
  }
}
