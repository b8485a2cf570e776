package io.leglock.coordinator.path;

import io.leglock.coordinator.LaneContext;
import io.leglock.protocol.actor.Address;
import io.leglock.protocol.message.ShardMessage;
import io.leglock.protocol.message.path.PathEcho;
import io.leglock.protocol.message.path.PathProbe;
import io.leglock.protocol.message.path.PathQuery;
import io.leglock.protocol.message.path.PathReport;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.agrona.collections.Int2ObjectHashMap;

/** A lane's part in the path surveys of its shards. */
public final class LanePaths {
  /** After a venue's or this node's start, the nodes connect to the venue at different times. */
  private static final long RECONNECT_NS = TimeUnit.SECONDS.toNanos(3);

  private final LaneContext lane;
  private final Int2ObjectHashMap<PathProber> probersByShard = new Int2ObjectHashMap<>();
  private final Map<Integer, Long> disconnectNsByVenue = new HashMap<>();
  private Supplier<List<Address>> gatewaySource = List::of;
  private long startNs = Long.MIN_VALUE;

  public LanePaths(LaneContext lane) {
    this.lane = lane;
  }

  /** Call it once, when the lane starts. */
  public void start(Supplier<List<Address>> gatewaySource) {
    this.gatewaySource = gatewaySource;
    startNs = lane.getNowNs();
  }

  /** Returns false if {@code message} is no part of a survey. */
  public boolean tryHandleMessage(Address sender, ShardMessage message) {
    if (message instanceof PathProbe probe) {
      lane.getNetwork().send(sender, probe.createEcho());
    } else if (message instanceof PathQuery query) {
      lane.getNetwork().send(sender, getProber(query.shard()).answerQuery(query));
    } else if (message instanceof PathEcho echo) {
      getProber(echo.shard()).onEcho(sender, echo);
    } else if (message instanceof PathReport report) {
      getProber(report.shard()).onReport(sender.index(), report);
    } else {
      return false;
    }
    return true;
  }

  public void runMaintenance(int shard) {
    getProber(shard).failedPaths.poll();
  }

  public void onVenueDisconnect(int venue) {
    disconnectNsByVenue.put(venue, lane.getNowNs());
  }

  PathProber getProber(int shard) {
    return probersByShard.computeIfAbsent(shard, unused -> new PathProber(shard, lane));
  }

  boolean isReconnecting(int venue) {
    return disconnectNsByVenue.getOrDefault(venue, startNs) > lane.getNowNs() - RECONNECT_NS;
  }

  List<Address> listGateways() {
    return gatewaySource.get();
  }

  boolean isCutOffFromGateway() {
    return lane.getNetwork().hasLastingTunnel(lane.getNowNs());
  }
}
