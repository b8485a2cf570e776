package io.leglock.transport;

import io.leglock.protocol.actor.Actor;
import io.leglock.protocol.actor.Address;
import io.leglock.protocol.actor.Address.Role;
import io.leglock.protocol.actor.ConnectionRefusal;
import io.leglock.protocol.cluster.Endpoint;
import io.leglock.protocol.codec.Decoder;
import io.leglock.protocol.message.ConfigMessage;
import io.leglock.protocol.message.Message;
import io.leglock.protocol.message.MessageFraming;
import io.leglock.protocol.message.MessageReader;
import io.leglock.protocol.message.MessageType;
import io.leglock.protocol.message.ShardMessage;
import io.leglock.protocol.metrics.Metrics;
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

  private static final int MAX_DIALS_PER_FLUSH = 8;
  private static final int STANDBY_CHECKS_PER_TICK = 8;

  /** A trader's client sends no heartbeats, and thousands may share a thread. */
  private static final int CLIENT_TICK_MS = 1_000;

  /** Ticks are rounded to this, so that the hosts of one thread share their wake-ups. */
  private static final long TICK_GRID_NS = TimeUnit.MILLISECONDS.toNanos(20);

  /** About the cost of a handshake in a process that has just started. */
  private static final long PACED_DIAL_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(5);

  /** About one TLS record. */
  private static final int FULL_WRITE_BYTES = 16_000;

  final Address self;
  final PeerDirectory directory;
  final LinkMetrics metrics;
  final Metrics processMetrics;
  final LinkRole role;
  final LinkTimeouts timeouts;
  final GuardedActor actor;
  final ClientBudget clientBudget = new ClientBudget();
  final FrameReader frameReader;
  final DirectWriter.Buffers writeBuffers;
  final ReadPacer readPacer;
  ConnectionLimits limits = ConnectionLimits.PROCESS;
  @Nullable Listener listener;

  private final DirectReaders directReaders;
  private final MessageFraming framing;
  private final MessageReader messageReader;
  private final ActorHost host;
  private final Connector connector;
  private final int tickMs;
  private final @Nullable LinkFaults faults;
  private final @Nullable DelayedTraffic delayedTraffic;
  private final Map<Address, Peer> peers = new HashMap<>();
  private final Set<Connection> connections = new LinkedHashSet<>();
  private final ArrayDeque<Peer> peersWithOutput = new ArrayDeque<>();

  private long nextTickNs;
  private long nextPacedDialNs;
  private int lastClientIndex;
  private boolean isPacingStopped;
  private List<Peer> standbyPeers = List.of();
  private int nextStandbyIndex;

  /** Set if {@link VenueSockets} sends to the venues, and so reports their disconnections. */
  @Nullable Actor venueDispatcher;

  volatile BiConsumer<Address, ConfigMessage> configReceiver = (sender, message) -> {};

  Router(
      ActorHost host,
      HostSettings settings,
      LinkTimeouts timeouts,
      EventThread thread,
      Metrics processMetrics) {
    this.host = host;
    this.timeouts = timeouts;
    this.processMetrics = processMetrics;
    self = settings.self();
    role = settings.role();
    tickMs = role == LinkRole.CLIENT ? CLIENT_TICK_MS : LinkActivity.TICK_MS;
    actor = new GuardedActor(host::requestPoll);
    frameReader = thread.frameReader;
    readPacer = thread.readPacer;
    writeBuffers = thread.writeBuffers;
    directReaders = thread.directReaders;
    framing = thread.framing;
    messageReader = thread.messageReader;
    faults = settings.linkFaults();
    delayedTraffic = faults == null ? null : new DelayedTraffic(faults);
    directory = new PeerDirectory(settings);
    metrics = new LinkMetrics(settings.getName(), processMetrics);
    connector = new Connector(host, settings);
  }

  /** Renews the clients' input budget, before the thread reads. */
  void startIteration() {
    clientBudget.startIteration();
    if (clientBudget.hasDeferredInput()) {
      host.requestPoll();
    }
  }

  /** Only encodes, so the actor is never called back from within its own send. */
  void queueMessage(Address receiver, Message message) {
    if (faults != null && faults.isOutboundBlocked(receiver)) {
      return;
    }
    if (delayedTraffic != null && delayedTraffic.isDelayed(receiver)) {
      byte[] bytes = MessageType.toByteArray(message);
      delayedTraffic.addAction(
          receiver, () -> appendMessage(receiver, MessageType.decodeMessage(new Decoder(bytes))));
    } else {
      appendMessage(receiver, message);
    }
  }

  private void appendMessage(Address receiver, Message message) {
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
    long deadlineNs =
        delayedTraffic == null ? Actor.NO_DEADLINE : delayedTraffic.runDueActions(nowNs);
    if (venueDispatcher != null) {
      venueDispatcher.poll(nowNs);
    }
    int dialBudget = MAX_DIALS_PER_FLUSH;
    for (int count = peersWithOutput.size(); count > 0 && actor.isRunning(); count--) {
      Peer peer = peersWithOutput.remove();
      Connection connection = peer.getActiveConnection();
      if (connection != null && peer.output.getByteCount() > 0) {
        long dueNs = isPaced(peer) && !isPacingStopped ? connection.pacer.getNextWriteNs() : 0;
        if (nowNs >= dueNs) {
          connection.writeMessages(peer.output);
        } else {
          peersWithOutput.add(peer);
          deadlineNs = Math.min(deadlineNs, dueNs);
        }
      } else if (peer.needsDial() && nowNs >= getNextDialNs(peer) && dialBudget > 0) {
        dialBudget--;
        dialPeer(peer, nowNs);
      } else if (peer.needsDial()) {
        peersWithOutput.add(peer);
        deadlineNs = Math.min(deadlineNs, getNextDialNs(peer));
      }
    }
    if (nowNs >= nextTickNs) {
      nextTickNs = (nowNs + TimeUnit.MILLISECONDS.toNanos(tickMs)) / TICK_GRID_NS * TICK_GRID_NS;
      for (Connection connection : List.copyOf(connections)) {
        connection.onTick(tickMs);
      }
      peers.values().forEach(peer -> peer.output.releaseIdleMemory());
      dialStandbyPeers(nowNs);
    }
    metrics.publishTraffic();
    return Math.min(deadlineNs, nextTickNs);
  }

  /**
   * Dials are paced while a handshake is open, since it may come from the peer that would be
   * dialed, which would then cost two handshakes; see journal/handshakes.md.
   */
  private long getNextDialNs(Peer peer) {
    return listener != null && listener.hasOpenHandshakes()
        ? Math.max(peer.getNextDialNs(), nextPacedDialNs)
        : peer.getNextDialNs();
  }

  /** Makes every later flush write all output. */
  void stopPacing() {
    isPacingStopped = true;
  }

  void setStandbyPeers(List<Address> addresses) {
    standbyPeers = addresses.stream().map(this::getOrCreatePeer).toList();
    standbyPeers.forEach(peer -> peer.isStandby = true);
  }

  /** A coordinator dials, or else the venue with the higher index. */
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
      // As a task, so that the actor is not called back from within its own call.
      connection
          .trySetTokenName(tokenName)
          .ifPresent(
              detail ->
                  host.execute(
                      () -> connection.closeWithError(LinkError.TOO_MANY_CONNECTIONS, detail)));
    }
  }

  /**
   * A frame can hold thousands of costly requests, so it leaves a client's excess in {@code
   * payload}.
   */
  void deliverMessages(Address sender, int version, Decoder payload) {
    if (faults != null && faults.isInboundBlocked(sender)) {
      payload.readRemainingBytes();
    } else if (delayedTraffic != null && delayedTraffic.isDelayed(sender)) {
      Decoder copy = new Decoder(payload.readRemainingBytes());
      delayedTraffic.addAction(sender, () -> deliverDelayedPayload(sender, version, copy));
    } else {
      deliverPayload(sender, version, payload);
    }
  }

  private void deliverDelayedPayload(Address sender, int version, Decoder payload) {
    while (payload.hasRemaining()) {
      deliverPayload(sender, version, payload);
    }
  }

  private void deliverPayload(Address sender, int version, Decoder payload) {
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

  /** Takes over a channel that is registered with this host's loop. */
  void addConnection(Link link) {
    Address address = link.peer();
    if (address.role() == Role.CLIENT) {
      lastClientIndex = Math.incrementExact(lastClientIndex);
      address = Address.ofClient(lastClientIndex);
    }
    Connection connection = new Connection(this, link, address);
    connections.add(connection);
    Peer peer = getOrCreatePeer(address);
    peer.addConnection(connection);
    peersWithOutput.add(peer);
    Handshake reply = link.reply();
    if (reply != null) {
      FrameWriter.writeControlFrame(link.channel(), FrameKind.HANDSHAKE, reply);
    }
    link.channel().pipeline().replace(Handshaker.class, null, connection);
    directReaders.attachConnection(connection, Sockets.getMaxReadsPerIteration(address.role()));
  }

  void onDialFailed(Address address, @Nullable ErrorFrame refusal) {
    Peer peer = peers.get(address);
    if (peer == null) {
      return;
    }
    long nowNs = ActorHost.getNowNs();
    peer.onDialFailed(nowNs);
    if (refusal != null) {
      peer.onRejected(nowNs);
    }
    if (peer.getActiveConnection() == null) {
      if (refusal != null) {
        actor.onConnectionRefused(address, refusal.reason(), refusal.text(), nowNs);
      }
      reportDisconnect(peer, nowNs);
    }
  }

  /** A token's connection limit is known only after the handshake. */
  void onPeerError(Connection connection, ErrorFrame error) {
    if (connection.isDialed() && error.reason() != ConnectionRefusal.OTHER) {
      long nowNs = ActorHost.getNowNs();
      getOrCreatePeer(connection.peerAddress).onRejected(nowNs);
      actor.onConnectionRefused(connection.peerAddress, error.reason(), error.text(), nowNs);
    }
  }

  void onClosed(Connection connection) {
    connections.remove(connection);
    Peer peer = peers.get(connection.peerAddress);
    if (peer != null) {
      long nowNs = ActorHost.getNowNs();
      peer.removeConnection(connection, nowNs);
      if (peer.getActiveConnection() == null) {
        reportDisconnect(peer, nowNs);
      }
    }
  }

  /** Closes the listener first, so that a peer that redials is refused. */
  void closeSockets() {
    if (listener != null) {
      listener.close();
    }
    List.copyOf(connections).forEach(Connection::close);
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
  private boolean isPaced(Peer peer) {
    return peer.output.getByteCount() < FULL_WRITE_BYTES
        && (self.role() != Role.COORDINATOR || peer.address.role() != Role.COORDINATOR);
  }

  private void dialPeer(Peer peer, long nowNs) {
    peer.onDialStarted();
    Endpoint endpoint = directory.findEndpoint(peer.address);
    if (endpoint == null) {
      onDialFailed(peer.address, null);
    } else {
      nextPacedDialNs = nowNs + PACED_DIAL_INTERVAL_NS;
      connector.dialPeer(peer.address, endpoint);
    }
  }

  /** Drops queued output, so nothing sent before the disconnect reaches a restarted peer. */
  private void reportDisconnect(Peer peer, long nowNs) {
    peer.output.clear();
    if (delayedTraffic != null) {
      delayedTraffic.discardActions(peer.address);
    }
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

  boolean closesWhenIdle(Connection connection) {
    Peer peer = peers.get(connection.peerAddress);
    return peer == null
        || !connection.equals(peer.getActiveConnection())
        || (self.role() == Role.CLIENT && connection.isDialed())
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
