package io.leglock.harness.load;

import io.leglock.client.GroupStatus;
import io.leglock.protocol.cluster.Topology;
import io.leglock.protocol.group.Leg;
import io.leglock.protocol.group.NameFormat;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.IntFunction;

/** Live figures of all load threads, for progress and liveness. The audit does the scoring. */
public final class LoadCounters {
  /** Limits writes to the cache lines that all load threads share. */
  private static final long RESOLUTION_NS = 5_000_000;

  private final Map<GroupStatus, LongAdder> resultCounts = new EnumMap<>(GroupStatus.class);
  private final AtomicLongArray shardCommitOffsetsNs;
  private final AtomicLongArray venueCommitOffsetsNs;

  LoadCounters(Topology topology) {
    for (GroupStatus status : GroupStatus.values()) {
      resultCounts.put(status, new LongAdder());
    }
    shardCommitOffsetsNs = new AtomicLongArray(topology.shards().size());
    venueCommitOffsetsNs = new AtomicLongArray(topology.venues().size());
  }

  void countResult(Arrival arrival, GroupStatus status) {
    getCounter(status).increment();
    if (status == GroupStatus.COMMITTED) {
      int shard = arrival.group().id().computeShard(shardCommitOffsetsNs.length());
      advanceOffset(shardCommitOffsetsNs, shard, arrival.offsetNs());
      for (Leg leg : arrival.group().legs()) {
        advanceOffset(venueCommitOffsetsNs, leg.venue(), arrival.offsetNs());
      }
    }
  }

  /** Returns how many first submissions have ended with {@code status}, warm-up included. */
  public long getResultCount(GroupStatus status) {
    return getCounter(status).sum();
  }

  /** Names each shard and venue that has committed no group scheduled after {@code offsetNs}. */
  public List<String> listStalledSince(long offsetNs) {
    List<String> names = new ArrayList<>();
    addStalled(names, shardCommitOffsetsNs, offsetNs, shard -> "shard " + shard);
    addStalled(names, venueCommitOffsetsNs, offsetNs, NameFormat.VENUE::format);
    return names;
  }

  private LongAdder getCounter(GroupStatus status) {
    return Objects.requireNonNull(resultCounts.get(status));
  }

  private static void advanceOffset(AtomicLongArray offsetsNs, int index, long offsetNs) {
    if (offsetNs - offsetsNs.get(index) > RESOLUTION_NS) {
      offsetsNs.lazySet(index, offsetNs);
    }
  }

  private static void addStalled(
      List<String> names,
      AtomicLongArray offsetsNs,
      long offsetNs,
      IntFunction<String> formatName) {
    for (int index = 0; index < offsetsNs.length(); index++) {
      if (offsetsNs.get(index) <= offsetNs) {
        names.add(formatName.apply(index));
      }
    }
  }
}
