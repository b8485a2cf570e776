package io.leglock.coordinator;

import io.leglock.coordinator.leader.ShardLeader;
import io.leglock.coordinator.state.OpenGroup;
import io.leglock.coordinator.state.ShardState;
import io.leglock.protocol.group.NameFormat;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** Finds the groups that stay open too long. Every replica does, so an election resets no age. */
final class OverdueGroups {
  /** Longer than the TTL + 2 s of a lock and the restart of a process. */
  private static final long OVERDUE_AFTER_TTL_S = 15;

  private static final long SCAN_INTERVAL_NS = TimeUnit.SECONDS.toNanos(1);

  private final LaneContext lane;
  private final ShardState state;
  private final AtomicLong gauge;
  private Map<Long, Long> firstSeenNsBySequence = Map.of();
  private long nextScanNs = Long.MIN_VALUE;
  private @Nullable String description;

  OverdueGroups(int shard, LaneContext lane, ShardState state) {
    this.lane = lane;
    this.state = state;
    this.gauge = lane.getMetrics().getGauge("overdue_groups", "shard", Integer.toString(shard));
  }

  /** Returns what the status says about them, or null if there is none. */
  @Nullable String describeGroups(@Nullable ShardLeader leader) {
    if (lane.nowNs >= nextScanNs) {
      nextScanNs = lane.nowNs + SCAN_INTERVAL_NS;
      scanOpenGroups(leader);
    }
    return description;
  }

  /** Only a leader knows the TTLs that the venues grant, and only its status reports groups. */
  private long findTtlNs(OpenGroup open, @Nullable ShardLeader leader) {
    return leader == null
        ? lane.getSettings().getLeaseNs()
        : leader.getMaxVoteTimeoutNs(open.getGroup().listVenues());
  }

  private void scanOpenGroups(@Nullable ShardLeader leader) {
    Map<Long, Long> scannedNsBySequence = new HashMap<>();
    List<OpenGroup> overdueGroups = new ArrayList<>();
    for (OpenGroup open : state.getGroups().listOpenGroups()) {
      long firstSeenNs = firstSeenNsBySequence.getOrDefault(open.getSequence(), lane.nowNs);
      scannedNsBySequence.put(open.getSequence(), firstSeenNs);
      long excessNs = lane.nowNs - firstSeenNs - TimeUnit.SECONDS.toNanos(OVERDUE_AFTER_TTL_S);
      if (excessNs >= 0 && excessNs >= findTtlNs(open, leader)) {
        overdueGroups.add(open);
      }
    }
    firstSeenNsBySequence = scannedNsBySequence;
    gauge.set(leader != null ? overdueGroups.size() : 0);
    description =
        overdueGroups.isEmpty()
            ? null
            : "%d open for over TTL + %d s, the oldest with legs at %s"
                .formatted(
                    overdueGroups.size(),
                    OVERDUE_AFTER_TTL_S,
                    overdueGroups.get(0).getGroup().listVenues().stream()
                        .map(NameFormat.VENUE::format)
                        .toList());
  }
}
