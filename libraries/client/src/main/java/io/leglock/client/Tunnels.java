package io.leglock.client;

import io.leglock.protocol.actor.Address;
import io.leglock.protocol.actor.Network;
import io.leglock.protocol.codec.Decoder;
import io.leglock.protocol.codec.MalformedDataException;
import io.leglock.protocol.message.Message;
import io.leglock.protocol.message.MessageType;
import io.leglock.protocol.message.path.TunnelReply;
import io.leglock.protocol.message.path.TunnelRequest;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import org.jspecify.annotations.Nullable;

/**
 * The network of {@link ShardLinks}, with an address for each lane as another replica reaches it. A
 * tunnel has its own Hello and clock sample, so it is a connection like any other.
 */
final class Tunnels implements Network {
  /** A message of the lane at the other end of the tunnel {@code address}. */
  record Input(Address address, Message message) {}

  private static final class Tunnel {
    final int shard;
    final Address relay;
    final long id;
    long connectionId;
    long sentCount;

    Tunnel(int shard, Address relay, long id) {
      this.shard = shard;
      this.relay = relay;
      this.id = id;
    }
  }

  private final Network network;
  private final Random random;
  private final Map<Address, Tunnel> tunnelsByAddress = new LinkedHashMap<>();

  Tunnels(Network network, Random random) {
    this.network = network;
    this.random = random;
  }

  static boolean isTunnel(Address address) {
    return address.lane() < 0;
  }

  /** Returns the address of the tunnel to a lane, or that of the lane behind a tunnel. */
  static Address toOtherRoute(Address address) {
    return Address.ofCoordinator(address.index(), -1 - address.lane());
  }

  /** Replaces the tunnel {@code address}, whose later replies are dropped. */
  void openTunnel(Address address, int shard, Address relay) {
    tunnelsByAddress.put(address, new Tunnel(shard, relay, random.nextLong()));
  }

  /** Returns null if {@code reply} is invalid or of an earlier tunnel. */
  @Nullable Input unwrapReply(TunnelReply reply) {
    for (Map.Entry<Address, Tunnel> entry : tunnelsByAddress.entrySet()) {
      Tunnel tunnel = entry.getValue();
      if (tunnel.id == reply.tunnelId()
          && (tunnel.connectionId == 0 || tunnel.connectionId == reply.connectionId())) {
        tunnel.connectionId = reply.connectionId();
        try {
          return new Input(entry.getKey(), MessageType.decodeMessage(new Decoder(reply.body())));
        } catch (MalformedDataException e) {
          return null;
        }
      }
    }
    return null;
  }

  @Override
  public void send(Address receiver, Message message) {
    if (!isTunnel(receiver)) {
      network.send(receiver, message);
      return;
    }
    Tunnel tunnel = Objects.requireNonNull(tunnelsByAddress.get(receiver));
    network.send(
        tunnel.relay,
        new TunnelRequest(
            tunnel.shard,
            receiver.index(),
            /* relayConnection= */ 0,
            tunnel.id,
            tunnel.connectionId,
            ++tunnel.sentCount,
            MessageType.toByteArray(message)));
  }

  @Override
  public long getLastPartialInputNs(Address sender) {
    Tunnel tunnel = isTunnel(sender) ? tunnelsByAddress.get(sender) : null;
    return network.getLastPartialInputNs(tunnel == null ? sender : tunnel.relay);
  }
}
