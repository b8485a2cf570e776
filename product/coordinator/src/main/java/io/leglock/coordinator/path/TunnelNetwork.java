package io.leglock.coordinator.path;

import io.leglock.protocol.actor.Address;
import io.leglock.protocol.actor.Network;
import io.leglock.protocol.codec.Decoder;
import io.leglock.protocol.codec.MalformedDataException;
import io.leglock.protocol.message.Message;
import io.leglock.protocol.message.MessageReader;
import io.leglock.protocol.message.MessageType;
import io.leglock.protocol.message.client.ClientRequest;
import io.leglock.protocol.message.client.Hello;
import io.leglock.protocol.message.path.TunnelReply;
import io.leglock.protocol.message.path.TunnelRequest;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A lane's network, with a client address for each gateway that reaches it through another replica.
 * A tunnel behaves as a connection does: it starts with a Hello, delivers a request at most once,
 * and does not outlive either end. So the retry rules and start deadlines need no special case.
 */
public final class TunnelNetwork implements Network {
  /** The {@link Address#lane} of a tunnel's client. That of a direct connection is 0. */
  private static final int TUNNEL_LANE = 1;

  private static final int MAX_TUNNEL_COUNT = 1_024;

  /** A gateway sends a Hello every few seconds while it uses a tunnel. */
  private static final long IDLE_TIMEOUT_NS = TimeUnit.SECONDS.toNanos(10);

  /**
   * A tunnel also bridges a slow handshake or a backlog, which is no reason to move a leadership.
   */
  private static final long MIN_LASTING_NS = TimeUnit.SECONDS.toNanos(2);

  private static final long MAX_REQUEST_GAP_NS = TimeUnit.SECONDS.toNanos(1);

  private static final class Tunnel {
    final Address client;
    final Address relay;
    final TunnelRequest opening;
    final long connectionId;
    long lastInputNs;

    /** Of the latest series of requests other than Hello, which has no long gap. */
    long firstRequestNs;

    long lastRequestNs;
    long highestSequence;

    /** Bit n is set if {@code highestSequence - n} has arrived. */
    long receivedMask;

    Tunnel(Address client, Address relay, TunnelRequest opening, long connectionId, long nowNs) {
      this.client = client;
      this.relay = relay;
      this.opening = opening;
      this.connectionId = connectionId;
      lastInputNs = nowNs;
      firstRequestNs = nowNs;
      lastRequestNs = nowNs;
    }

    /** Returns false if {@code sequence} has arrived before, or is too old to tell. */
    boolean tryRecordSequence(long sequence) {
      if (sequence > highestSequence) {
        long shift = sequence - highestSequence;
        receivedMask = shift < Long.SIZE ? receivedMask << shift : 0;
        highestSequence = sequence;
      }
      long age = highestSequence - sequence;
      if (age >= Long.SIZE || (receivedMask & (1L << age)) != 0) {
        return false;
      }
      receivedMask |= 1L << age;
      return true;
    }
  }

  private final Network network;
  private final Random random;
  private final Map<Address, Tunnel> tunnelsByClient = new LinkedHashMap<>();
  private final Map<Long, Tunnel> tunnelsByConnectionId = new HashMap<>();
  private int lastClientIndex;

  public TunnelNetwork(Network network, Random random) {
    this.network = network;
    this.random = random;
  }

  public static boolean isTunnel(Address peer) {
    return peer.lane() == TUNNEL_LANE && peer.role() == Address.Role.CLIENT;
  }

  /** Passes the body of {@code request} to {@code receiver}, unless it is stale or invalid. */
  public void onRequest(
      Address relay,
      TunnelRequest request,
      BiConsumer<Address, ClientRequest> receiver,
      long nowNs) {
    Message body;
    try {
      body = new MessageReader().readMessage(new Decoder(request.body()));
    } catch (MalformedDataException e) {
      return;
    }
    Tunnel tunnel =
        request.connectionId() == 0 && body instanceof Hello
            ? openTunnel(relay, request, nowNs)
            : tunnelsByConnectionId.get(request.connectionId());
    if (tunnel != null
        && body instanceof ClientRequest clientRequest
        && tunnel.tryRecordSequence(request.sequence())) {
      tunnel.lastInputNs = nowNs;
      if (!(clientRequest instanceof Hello)) {
        tunnel.firstRequestNs =
            nowNs - tunnel.lastRequestNs > MAX_REQUEST_GAP_NS ? nowNs : tunnel.firstRequestNs;
        tunnel.lastRequestNs = nowNs;
      }
      receiver.accept(tunnel.client, clientRequest);
    }
  }

  /** Returns whether a gateway has used a tunnel for some time, and still does. */
  boolean hasLastingTunnel(long nowNs) {
    return tunnelsByClient.values().stream()
        .anyMatch(
            tunnel ->
                tunnel.lastRequestNs - tunnel.firstRequestNs >= MIN_LASTING_NS
                    && nowNs - tunnel.lastRequestNs <= MAX_REQUEST_GAP_NS);
  }

  public void closeIdleTunnels(Consumer<Address> disconnectListener, long nowNs) {
    for (Tunnel tunnel : List.copyOf(tunnelsByClient.values())) {
      if (nowNs - tunnel.lastInputNs >= IDLE_TIMEOUT_NS) {
        tunnelsByClient.remove(tunnel.client);
        tunnelsByConnectionId.remove(tunnel.connectionId);
        disconnectListener.accept(tunnel.client);
      }
    }
  }

  @Override
  public void send(Address receiver, Message message) {
    if (isTunnel(receiver)) {
      sendReply(tunnelsByClient.get(receiver), message);
    } else {
      network.send(receiver, message);
    }
  }

  @Override
  public void identifyClient(Address client, String tokenName) {
    if (!isTunnel(client)) {
      network.identifyClient(client, tokenName);
    }
  }

  @Override
  public long getBacklogBytes(Address receiver) {
    Tunnel tunnel = isTunnel(receiver) ? tunnelsByClient.get(receiver) : null;
    return network.getBacklogBytes(tunnel == null ? receiver : tunnel.relay);
  }

  @Override
  public long getLastPartialInputNs(Address sender) {
    return network.getLastPartialInputNs(sender);
  }

  @Override
  public void closeConnection(Address peer) {
    network.closeConnection(peer);
  }

  private @Nullable Tunnel openTunnel(Address relay, TunnelRequest request, long nowNs) {
    if (tunnelsByClient.size() >= MAX_TUNNEL_COUNT) {
      return null;
    }
    Address client = new Address(Address.Role.CLIENT, ++lastClientIndex, TUNNEL_LANE);
    Tunnel tunnel = new Tunnel(client, relay, request, random.nextLong() | 1, nowNs);
    tunnelsByClient.put(client, tunnel);
    tunnelsByConnectionId.put(tunnel.connectionId, tunnel);
    return tunnel;
  }

  private void sendReply(@Nullable Tunnel tunnel, Message message) {
    if (tunnel != null) {
      network.send(
          tunnel.relay,
          new TunnelReply(
              tunnel.opening.shard(),
              tunnel.opening.relayConnection(),
              tunnel.opening.tunnelId(),
              tunnel.connectionId,
              MessageType.toByteArray(message)));
    }
  }
}
