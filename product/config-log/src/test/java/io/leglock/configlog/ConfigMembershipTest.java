package io.leglock.configlog;

import static org.assertj.core.api.Assertions.assertThat;

import io.leglock.configlog.SimulatedConfigCluster.Disk;
import io.leglock.configlog.SimulatedConfigCluster.Node;
import io.leglock.runtime.config.ClusterConfig;
import io.leglock.runtime.config.ProcessConfig;
import io.leglock.runtime.config.ShardConfig;
import io.leglock.runtime.config.replication.ConfigChange;
import io.leglock.runtime.config.replication.ConfigRecord;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The config and its lease follow the voters through a move, and exclude a removed node. */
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
    cluster.sides[3] = 1;
    placeShards(List.of("C0", "C1", "C3"), 2);

    cluster.startNode(1, cluster.nodes[1].copyDisk());
    cluster.advanceTime(5_000);

    assertThat(Arrays.copyOf(cluster.nodes, 3)).allMatch(Node::hasLease);
    assertChangeCompletes();
  }

  @Test
  void revocationWaitsForTheFormerVotersOfAnUnfinishedMove() {
    cluster.stalledShards.add(1);
    placeShards(List.of("C2", "C3", "C4"));
    cluster.isVenueReachable = false;
    cluster.sides[0] = 1;
    cluster.sides[1] = 1;
    cluster.advanceTime(1_000);

    ConfigChange change = cluster.commitChange(this::incrementRevision);

    assertThat(cluster.nodes[0].hasLease()).isTrue();
    assertThat(cluster.getLoggedRevision()).isLessThan(change.revision());
  }

  @Test
  void removedNodesOfAPlacementThatWasNeverReachedHaveNoLeaseAndDelayNoChange() {
    drainPartitionedPlacement(List.of("C2", "C3", "C4"));
    assertThat(List.of(cluster.nodes[3], cluster.nodes[4])).noneMatch(Node::hasLease);
    assertChangeCompletes();

    cluster.startNode(3, cluster.nodes[3].copyDisk());
    cluster.advanceTime(4_000);
    assertThat(List.of(cluster.nodes[3], cluster.nodes[4])).noneMatch(Node::hasLease);
  }

  @Test
  void removedNodeThatWasToBeTheSoleVoterHasNoLeaseAndDelaysNoChange() {
    placeShards(List.of("C0"));
    drainPartitionedPlacement(List.of("C3"));
    cluster.startNode(3, cluster.nodes[3].copyDisk());
    cluster.advanceTime(4_000);

    assertThat(cluster.nodes[3].hasLease()).isFalse();
    assertChangeCompletes();
  }

  @Test
  void changeWaitsForNoSilentNodeWithoutAReplica() {
    cluster.sides[3] = 1;
    cluster.sides[4] = 2;
    cluster.commitChange(config -> moveShard(config, 2, List.of("C3", "C4", "C2")));
    placeShards(List.of("C0", "C1", "C2"));

    assertChangeCompletes();
    assertThat(List.of(cluster.nodes[3], cluster.nodes[4])).noneMatch(Node::hasLease);
  }

  @Test
  void removedNodeThatCommitsAnOutdatedFileOnAnEmptyDiskHasNoLeaseAndDelaysNoChange() {
    placeShards(List.of("C0"));
    ClusterConfig config = cluster.nodes[0].store.getConfig();
    List<ShardConfig> shards =
        config.shards().stream()
            .map(shard -> new ShardConfig(shard.initialNodes(), List.of("C3")))
            .toList();
    drainPartitionedPlacement(List.of("C3"));
    cluster.sides[4] = 2;
    cluster.startNode(3, Disk.ofFile(config.withPlacement(config.coordinators(), shards)));
    cluster.advanceTime(15_000);
    assertThat(cluster.nodes[3].store.getVersion().isCommitted()).isTrue();
    assertThat(cluster.nodes[3].hasLease()).isFalse();

    cluster.sides[3] = 0;
    cluster.advanceTime(4_000);

    assertChangeCompletes();
    assertThat(cluster.nodes[3].hasLease()).isFalse();
  }

  @Test
  void deposedLeaderDoesNotFinishAMoveBackToItsOwnVoters() {
    int deposedNode = findShardLeader(1);
    List<String> otherNames = new ArrayList<>(List.of("C0", "C1", "C2", "C3"));
    otherNames.remove(deposedNode);
    cluster.pausedShardNodes.add(deposedNode);
    cluster.commitChange(config -> moveShard(config, 1, otherNames));
    cluster.advanceTime(3_000);
    cluster.stalledShards.add(1);

    placeShards(List.of("C0", "C1", "C2"), 3);
    assertThat(cluster.nodes).noneMatch(node -> node.store.getTransition().isFinished());

    cluster.pausedShardNodes.clear();
    cluster.stalledShards.clear();
    cluster.advanceTime(4_000);
    assertThat(cluster.nodes).allMatch(node -> node.store.getTransition().isFinished());
  }

  @Test
  void removedNodeGetsNoRevisionAndCannotPlantOne() {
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
  void removedNodeReturnsOnceItIsNoLongerDrained() {
    ClusterConfig original = cluster.nodes[0].store.getConfig();
    placeShards(List.of("C0", "C1", "C3"), 2);
    cluster.commitChange(this::incrementRevision);

    cluster.commitChange(config -> original.withRevision(config.revision() + 1));

    assertThat(cluster.nodes).allMatch(Node::hasLease).noneMatch(node -> node.store.isRefused(2));
  }

  @Test
  void leaderlessReplicaAdmitsARemovedNodeThatItListsAsAVoter() {
    Disk diskBeforeMove = cluster.nodes[0].copyDisk();
    placeShards(List.of("C0", "C1", "C3"), 2, 4);
    assertThat(cluster.nodes[0].store.isRefused(2)).isTrue();

    cluster.sides[0] = 1;
    cluster.startNode(0, diskBeforeMove.withRecord(cluster.nodes[0].store.getRecord()));
    cluster.advanceTime(100);

    assertThat(cluster.nodes[0].store.isRefused(2)).isFalse();
    assertThat(cluster.nodes[0].store.isRefused(4)).isTrue();
  }

  @Test
  void drainedNodeIsNotRemovedWhileItIsALearner() {
    cluster.pausedShardNodes.add(3);
    cluster.commitChange(config -> moveShard(config, 1, List.of("C0", "C1", "C3")));
    cluster.stalledShards.add(1);
    placeShards(List.of("C0", "C1", "C2"), 3);
    assertThat(cluster.nodes).noneMatch(node -> node.store.isRefused(3));

    cluster.stalledShards.clear();
    cluster.advanceTime(2_000);

    assertThat(cluster.nodes)
        .filteredOn(node -> node != cluster.nodes[3])
        .allMatch(node -> node.store.isRefused(3));
  }

  private void assertChangeCompletes() {
    long revision = cluster.commitChange(this::incrementRevision).revision();
    assertThat(cluster.getLoggedRevision()).isEqualTo(revision);
  }

  private int findShardLeader(int shard) {
    return cluster.nodes[0].shards.listShardStatuses().get(shard).leaderNode();
  }

  /** C3 and C4 are partitioned while shard 2 moves to {@code names}, and are then drained. */
  private void drainPartitionedPlacement(List<String> names) {
    List<String> formerNames = cluster.nodes[0].store.getConfig().shards().get(2).nodes();
    cluster.stalledShards.add(2);
    cluster.commitChange(config -> moveShard(config, 2, names));
    cluster.isVenueReachable = false;
    cluster.sides[3] = 1;
    cluster.sides[4] = 1;
    placeShards(formerNames, 3, 4);
    cluster.commitChange(this::incrementRevision);
    cluster.advanceTime(20_000);
    assertThat(cluster.nodes[0].store.getTransition().removedNodes()).containsExactly(3, 4);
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
