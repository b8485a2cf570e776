package io.leglock.simulation.cluster;

import io.leglock.consensus.ConsensusSettings;
import io.leglock.protocol.cluster.Endpoint;
import io.leglock.protocol.cluster.ShardPlacement;
import io.leglock.protocol.cluster.Topology;
import io.leglock.protocol.group.Catalog;
import io.leglock.simulation.runtime.SeededRandom;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;

/**
 * The size and settings of a run's cluster. Limits are tiny, so that a short run reaches them.
 *
 * @param idHashMask the bits of an ID's hash that the index uses, so that hashes can collide
 */
public record ClusterShape(
    int nodeCount,
    int replicaCount,
    int laneCount,
    int shardCount,
    int venueCount,
    int lockTtlMs,
    ConsensusSettings consensus,
    int indexBatchKeyCount,
    long idHashMask) {
  static final int CLIENT_COUNT = 2;
  static final int SYMBOL_COUNT = 2;
  static final int ACCOUNT_COUNT = 4;
  static final String TOKEN = "simulation";

  public static ClusterShape drawShape(SeededRandom random) {
    int replicaCount = random.pickElement(List.of(3, 3, 5));
    int shardCount = random.pickElement(List.of(1, 1, 1, 2, 3));
    return new ClusterShape(
        replicaCount + random.pickElement(List.of(0, 0, 0, 1, 2)),
        replicaCount,
        random.nextInt(1, Math.min(shardCount, 2) + 1),
        shardCount,
        random.pickElement(List.of(1, 2, 2, 2, 3, 3, 4, 4, 5, 5)),
        random.pickElement(List.of(25, 50, 50, 200)),
        new ConsensusSettings(
            random.nextLogUniform(500, 50_000),
            (int) random.nextLogUniform(1, 300),
            random.nextLogUniform(200, 50_000)),
        (int) random.nextLogUniform(8, 40),
        random.pickElement(List.of(-1L, 0xFFL)));
  }

  public List<Integer> listShards() {
    return IntStream.range(0, shardCount).boxed().toList();
  }

  public List<Integer> listShardsOfLane(int lane) {
    return listShards().stream().filter(shard -> shard % laneCount == lane).toList();
  }

  /** Returns a membership for one shard. */
  public List<Integer> drawReplicaNodes(SeededRandom random) {
    return random.pickElements(IntStream.range(0, nodeCount).boxed().toList(), replicaCount);
  }

  Topology createTopology(long version, List<ShardPlacement> placements) {
    Endpoint unusedEndpoint = new Endpoint("simulated", 1);
    return new Topology(
        version,
        new Catalog(venueCount, SYMBOL_COUNT, ACCOUNT_COUNT),
        laneCount,
        Collections.nCopies(nodeCount, unusedEndpoint),
        Collections.nCopies(venueCount, unusedEndpoint),
        List.copyOf(placements));
  }
}
