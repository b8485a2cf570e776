package io.leglock.coordinator.path;

import io.leglock.coordinator.LaneContext;
import io.leglock.coordinator.session.VenueLink;
import io.leglock.protocol.actor.Address;
import io.leglock.protocol.message.path.PathProbe;
import java.util.BitSet;
import java.util.concurrent.TimeUnit;

/**
 * The venues for whose silence a replica has given up its shard. Groups no longer fail there, so
 * only this keeps the fault visible to operators, until the venue answers a probe.
 */
final class FailedVenuePaths {
  private static final long PROBE_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(500);

  private final int shard;
  private final LaneContext lane;
  private final BitSet venues = new BitSet();
  private long nextProbeNs;

  FailedVenuePaths(int shard, LaneContext lane) {
    this.shard = shard;
    this.lane = lane;
  }

  void setFailed(int venue, boolean isFailed) {
    if (venues.get(venue) != isFailed) {
      venues.set(venue, isFailed);
      VenueLink.getUnreachableGauge(lane.getMetrics(), venue).addAndGet(isFailed ? 1 : -1);
    }
  }

  void poll() {
    if (venues.isEmpty() || lane.getNowNs() < nextProbeNs) {
      return;
    }
    nextProbeNs = lane.getNowNs() + PROBE_INTERVAL_NS;
    boolean isReplica = lane.getTopology().shards().get(shard).nodes().contains(lane.getNode());
    for (int venue : venues.stream().toArray()) {
      if (isReplica && !lane.getVenueHours().isClosed(venue)) {
        lane.getNetwork().send(Address.ofVenue(venue), new PathProbe(shard, lane.getNowNs()));
      } else {
        setFailed(venue, false);
      }
    }
  }
}
