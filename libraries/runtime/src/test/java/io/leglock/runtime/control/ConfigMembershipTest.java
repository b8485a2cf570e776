package io.leglock.runtime.control;

import static org.assertj.core.api.Assertions.assertThat;

import io.leglock.runtime.config.ClusterConfig;
import io.leglock.runtime.config.ProcessConfig;
import io.leglock.runtime.config.ShardConfig;
import io.leglock.runtime.control.SimulatedConfigCluster.Disk;
import io.leglock.runtime.control.SimulatedConfigCluster.Node;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Nested;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The config and its lease follow the voters through a move, and exclude a departed node. */
class ConfigMembershipTest {
  private final SimulatedConfigCluster cluster = new SimulatedConfigCluster(1);

  @BeforeEach
  void placeAllShardsOnThreeNodes() {
    cluster.advanceTime(2_000);
    placeShards(List.of("C0", "C1", "C2"));
  }

  @Test
  void nodeAndVenueThatKnowOnlyStoppedNodesFetchTheConfigFromTheirSuccessors() {
    Disk nodeDisk = cluster.nodes[0].copyDisk();
    Disk venueDisk = cluster.venue.copyDisk();
    cluster.addNode();
    cluster.addNode();
    placeShards(List.of("C0", "C5", "C6"), 1, 2, 3, 4);
    long revision = cluster.nodes[5].getRevision();
    IntStream.rangeClosed(1, 4).forEach(node -> cluster.sides[node] = node);

    cluster.sides[0] = 5;
    cluster.startNode(0, nodeDisk);
    IntStream.rangeClosed(1, 4).forEach(node -> cluster.startNode(node, nodeDisk));
    cluster.startVenue(venueDisk);
    cluster.advanceTime(2_000);
    assertThat(cluster.venue.getRevision()).isEqualTo(revision);
    assertThat(cluster.venue.hasLease()).isTrue();

    cluster.sides[0] = 0;
    cluster.advanceTime(2_000);
    assertThat(cluster.nodes[0].getRevision()).isEqualTo(revision);
    assertThat(cluster.nodes[0].hasLease()).isTrue();
  }

  @Test
  void restartedVoterGetsALeaseAndCommitsWhileTheLearnerIsDead() {
    IntStream.range(0, 3)
        .forEach(shard -> cluster.stalledVotersByShard.put(shard, List.of(0, 1, 2)));
    placeShards(List.of("C0", "C1", "C3"), 2);
    cluster.sides[3] = 1;

    cluster.startNode(1, cluster.nodes[1].copyDisk());
    cluster.advanceTime(5_000);

    assertThat(Arrays.copyOf(cluster.nodes, 3)).allMatch(Node::hasLease);
    cluster.commitChange(this::incrementRevision);
    assertThat(cluster.listFormerPlacements()).isEmpty();
  }

  @Test
  void revocationWaitsForTheFormerVotersOfAnUnfinishedMove() {
    cluster.stalledVotersByShard.put(1, List.of(0, 1, 2));
    cluster.commitChange(config -> moveShard(config, 0, List.of("C2", "C3", "C4")));
    cluster.commitChange(config -> moveShard(config, 1, List.of("C2", "C3", "C4")));
    cluster.commitChange(config -> moveShard(config, 2, List.of("C2", "C3", "C4")));
    cluster.isVenueReachable = false;
    cluster.sides[0] = 1;
    cluster.sides[1] = 1;
    cluster.advanceTime(1_000);

    cluster.commitChange(this::incrementRevision);

    assertThat(cluster.nodes[0].hasLease()).isTrue();
    assertThat(cluster.listFormerPlacements()).containsExactly(List.of("C0", "C1", "C2"));
  }

  @Test
  void revocationWaitsForDepartedNodesThatRenewTheirOwnLease() {
    drainPartitionedPlacement(List.of("C2", "C3", "C4"));
    assertThat(cluster.nodes[4].hasLease()).isTrue();
    assertThat(cluster.listFormerPlacements()).containsExactly(List.of("C2", "C3", "C4"));

    cluster.sides[3] = 0;
    cluster.advanceTime(4_000);
    assertThat(cluster.listFormerPlacements()).isEmpty();
    assertThat(cluster.nodes[3].getRevision()).isEqualTo(cluster.nodes[0].getRevision());

    cluster.sides[3] = 1;
    cluster.startNode(3, cluster.nodes[3].copyDisk());
    cluster.advanceTime(4_000);
    assertThat(List.of(cluster.nodes[3], cluster.nodes[4])).noneMatch(Node::hasLease);
  }

  @Test
  void revocationWaitsForADepartedSoleVoter() {
    placeShards(List.of("C0"));
    drainPartitionedPlacement(List.of("C3"));
    cluster.startNode(3, cluster.nodes[3].copyDisk());
    cluster.advanceTime(4_000);

    assertThat(cluster.nodes[3].hasLease()).isTrue();
    assertThat(cluster.listFormerPlacements()).containsExactly(List.of("C3"));
  }

  @Test
  void deadFormerPlacementBlocksRevocationsUntilOneOfItsNodesStartsOnAnEmptyDisk() {
    drainPartitionedPlacement(List.of("C2", "C3", "C4"));
    assertThat(cluster.listFormerPlacements()).containsExactly(List.of("C2", "C3", "C4"));

    cluster.sides[3] = 0;
    cluster.startNode(3, Disk.ofFile(cluster.nodes[0].store.getConfig()));
    cluster.advanceTime(4_000);
    assertThat(cluster.listFormerPlacements()).isEmpty();

    long revision = cluster.nodes[0].getRevision();
    cluster.commitChange(this::incrementRevision);
    assertThat(cluster.nodes[3].getRevision()).isEqualTo(revision);
    assertThat(cluster.listFormerPlacements()).isEmpty();
  }

  @Test
  void revocationWaitsForSilentNodesThatAreNotDrained() {
    cluster.sides[3] = 1;
    cluster.sides[4] = 2;
    cluster.commitChange(config -> moveShard(config, 2, List.of("C3", "C4", "C2")));
    placeShards(List.of("C0", "C1", "C2"));
    cluster.advanceTime(20_000);

    assertThat(cluster.listFormerPlacements()).containsExactly(List.of("C2", "C3", "C4"));
  }

  /** C3 has departed, and restarts partitioned on an empty disk, with a file that has it alone. */
  @Nested
  class SoleVoterWithAnOutdatedFile {
    private List<List<String>> formerPlacements;

    @BeforeEach
    void restartAndReconnect() {
      placeShards(List.of("C0"));
      List<ShardConfig> shards =
          cluster.nodes[0].store.getConfig().shards().stream()
              .map(shard -> new ShardConfig(shard.initialNodes(), List.of("C3")))
              .toList();
      ClusterConfig config = cluster.nodes[0].store.getConfig();
      drainPartitionedPlacement(List.of("C3"));
      cluster.sides[4] = 2;
      cluster.startNode(3, Disk.ofFile(config.withPlacement(config.coordinators(), shards)));
      cluster.advanceTime(15_000);
      assertThat(cluster.nodes[3].store.getVersion().isCommitted()).isTrue();
      cluster.sides[3] = 0;
      cluster.advanceTime(4_000);
      formerPlacements = cluster.listFormerPlacements();
    }

    @Test
    @ExpectedToFail(
        value = "journal/bugs/departed-node-diverges.md: it has committed its file",
        withExceptions = AssertionError.class)
    void endsTheWait() {
      assertThat(formerPlacements).isEmpty();
    }
  }

  @Test
  void deposedLeaderDoesNotFinishAMoveBackToItsOwnVoters() {
    cluster.staleVotersByNode.put(2, List.of(2, 0, 1));
    cluster.commitChange(config -> moveShard(config, 1, List.of("C0", "C1", "C3")));
    cluster.stalledVotersByShard.put(1, List.of(0, 1, 3));

    placeShards(List.of("C0", "C1", "C2"), 3);
    assertThat(cluster.nodes).noneMatch(node -> node.store.getMoves().isFinished());

    cluster.staleVotersByNode.clear();
    cluster.stalledVotersByShard.clear();
    cluster.advanceTime(2_000);
    assertThat(cluster.nodes).allMatch(node -> node.store.getMoves().isFinished());
  }

  @Test
  void departedNodeGetsNoRevisionAndCannotPlantOne() {
    placeShards(List.of("C0", "C1", "C3"), 2);
    ConfigRecord last = cluster.nodes[2].store.getRecord();
    assertThat(cluster.venue.store.isRefused(2)).isTrue();

    cluster.commitChange(this::incrementRevision);
    assertThat(cluster.nodes[2].getRevision()).isEqualTo(last.config().revision());
    assertThat(cluster.nodes[2].hasLease()).isFalse();
    assertThat(cluster.nodes[2].store.findRollbackReason().orElseThrow()).contains("has left");

    ConfigRecord current = cluster.nodes[0].store.getRecord();
    cluster.nodes[2].store.adoptIfNewer(
        current.createSuccessor(incrementRevision(current.config()), "C2", "", Instant.EPOCH));
    cluster.advanceTime(4_000);
    for (Node node : List.of(cluster.nodes[0], cluster.nodes[1], cluster.nodes[3], cluster.venue)) {
      assertThat(node.getRevision()).isEqualTo(current.config().revision());
      assertThat(node.hasLease()).isTrue();
    }
  }

  @Test
  void departedNodeReturnsOnceItIsNoLongerDrained() {
    ClusterConfig original = cluster.nodes[0].store.getConfig();
    placeShards(List.of("C0", "C1", "C3"), 2);
    cluster.commitChange(this::incrementRevision);

    cluster.commitChange(config -> original.withRevision(config.revision() + 1));

    assertThat(cluster.nodes).allMatch(Node::hasLease).noneMatch(node -> node.store.isRefused(2));
  }

  @Test
  void leaderlessReplicaAdmitsADepartedNodeThatItListsAsAVoter() {
    placeShards(List.of("C0", "C1", "C3"), 2, 4);
    cluster.stalledVotersByShard.put(1, List.of(1, 0, 2, 3));
    cluster.advanceTime(100);
    assertThat(cluster.nodes[0].store.isRefused(2)).isTrue();

    cluster.areShardsLeaderless = true;
    cluster.advanceTime(100);

    assertThat(cluster.nodes[0].store.isRefused(2)).isFalse();
    assertThat(cluster.nodes[0].store.isRefused(4)).isTrue();
  }

  @Test
  void drainedNodeDoesNotDepartWhileItsPromotionIsUncommitted() {
    cluster.pendingMembersByShard.put(1, List.of(0, 1, 2, 3));
    placeShards(List.of("C0", "C1", "C2"), 3);
    assertThat(cluster.nodes).noneMatch(node -> node.store.isRefused(3));

    cluster.pendingMembersByShard.clear();
    cluster.advanceTime(2_000);

    assertThat(cluster.nodes).allMatch(node -> node.store.isRefused(3));
  }

  /** C3 and C4 are partitioned while shard 2 moves to {@code names}, and are then drained. */
  private void drainPartitionedPlacement(List<String> names) {
    List<String> formerNames = cluster.nodes[0].store.getConfig().shards().get(2).nodes();
    cluster.stalledVotersByShard.put(
        2, cluster.nodes[0].store.getTopology().shards().get(2).nodes());
    cluster.commitChange(config -> moveShard(config, 2, names));
    cluster.isVenueReachable = false;
    cluster.sides[3] = 1;
    cluster.sides[4] = 1;
    placeShards(formerNames, 3, 4);
    cluster.commitChange(this::incrementRevision);
    cluster.advanceTime(20_000);
    assertThat(cluster.nodes[0].store.getMoves().departedNodes()).containsExactly(3, 4);
  }

  private void placeShards(List<String> names, int... drainedNodes) {
    cluster.commitChange(
        config -> {
          List<ProcessConfig> nodes = new ArrayList<>(config.coordinators());
          Arrays.stream(drainedNodes)
              .forEach(node -> nodes.set(node, nodes.get(node).markDrained()));
          return config.withPlacement(
              nodes,
              config.shards().stream()
                  .map(shard -> new ShardConfig(shard.initialNodes(), names))
                  .toList());
        });
    cluster.advanceTime(3_000);
  }

  private static ClusterConfig moveShard(ClusterConfig config, int shard, List<String> names) {
    List<ShardConfig> shards = new ArrayList<>(config.shards());
    shards.set(shard, new ShardConfig(shards.get(shard).initialNodes(), names));
    return config.withPlacement(config.coordinators(), shards);
  }

  private ClusterConfig incrementRevision(ClusterConfig config) {
    return config.withRevision(config.revision() + 1);
  }
}
