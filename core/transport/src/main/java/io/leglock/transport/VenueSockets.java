package io.leglock.transport;

import io.leglock.protocol.actor.Actor;
import io.leglock.protocol.actor.Address;
import io.leglock.protocol.message.Message;
import io.leglock.protocol.message.ShardMessage;
import java.util.List;

/**
 * One thread that owns a coordinator node's venue connections, TLS and codecs. All lanes share one
 * connection to each venue, and so its packets. Messages cross between the threads in batches.
 */
public final class VenueSockets implements AutoCloseable {
  private final List<ActorHost> lanes;
  private final ActorHost host;

  /** Takes over the venue traffic of {@code lanes}, which are in order and have not started. */
  public VenueSockets(List<ActorHost> lanes, List<Address> standbyVenues) {
    this.lanes = lanes;
    host = lanes.get(0).createSibling("venues");
    host.setStandbyPeers(standbyVenues);
    for (ActorHost lane : lanes) {
      // A venue that dials reaches a lane's listener, so the lanes need a dispatcher too.
      lane.offloadVenues(host, new LaneDispatcher());
    }
  }

  /** Call it before the lanes start. The sockets close as soon as any lane stops. */
  public void start() {
    host.start(nowNs -> new LaneDispatcher());
  }

  @Override
  public void close() {
    host.close();
  }

  /** Passes each message to the lane of its shard, and each disconnection to all lanes. */
  private final class LaneDispatcher implements Actor {
    private final List<Actor> proxies = lanes.stream().map(ActorHost::createProxy).toList();

    @Override
    public boolean acceptsEncodedMessages() {
      return true;
    }

    @Override
    public void onMessage(Address sender, Message message, long nowNs) {
      ShardMessage shardMessage = message.asShardMessage();
      if (shardMessage != null) {
        proxies.get(shardMessage.shard() % proxies.size()).onMessage(sender, message, nowNs);
      }
    }

    @Override
    public void onDisconnect(Address peer, long nowNs) {
      proxies.forEach(proxy -> proxy.onDisconnect(peer, nowNs));
    }

    @Override
    public long poll(long nowNs) {
      for (Actor proxy : proxies) {
        proxy.poll(nowNs);
      }
      return NO_DEADLINE;
    }
  }
}
