package io.leglock.operations;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.leglock.runtime.config.ClusterConfig;
import io.leglock.runtime.config.ProcessConfig;
import io.leglock.runtime.config.ShardConfig;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import org.junit.jupiter.api.Test;

class PlacementPlannerTest {
  @Property(seed = "1", tries = 100)
  void givesEachLaneOfEachNodeOneLeader(
      @ForAll @IntRange(min = 3, max = 24) int nodeCount,
      @ForAll @IntRange(min = 1, max = 4) int laneCount) {
    List<ShardConfig> shards =
        PlacementPlanner.planNewCluster(
            createNodes(nodeCount, nodeCount, 1), laneCount, nodeCount * laneCount, 3);

    assertThat(
            IntStream.range(0, shards.size())
                .mapToObj(shard -> shards.get(shard).nodes().get(0) + "/" + shard % laneCount))
        .doesNotHaveDuplicates();
    assertThat(countReplicas(shards).values()).containsOnly(3L * laneCount);
  }

  @Property(seed = "2", tries = 100)
  void separatesHostsAndZones(
      @ForAll @IntRange(min = 3, max = 12) int hostCount,
      @ForAll @IntRange(min = 1, max = 3) int nodesPerHost,
      @ForAll @IntRange(min = 1, max = 4) int zoneCount,
      @ForAll @IntRange(min = 1, max = 50) int shardCount) {
    List<ProcessConfig> nodes = createNodes(hostCount * nodesPerHost, hostCount, zoneCount);
    for (ShardConfig shard : PlacementPlanner.planNewCluster(nodes, 2, shardCount, 3)) {
      List<ProcessConfig> members =
          nodes.stream().filter(node -> shard.nodes().contains(node.name())).toList();
      assertThat(members.stream().map(ProcessConfig::host).distinct()).hasSize(3);
      assertThat(members.stream().map(ProcessConfig::zone).distinct())
          .hasSize(Math.min(3, zoneCount));
    }
  }

  @Property(seed = "3", tries = 20)
  void spreadsTheShardsOfEachLeaderOverBothSurvivors(
      @ForAll @IntRange(min = 1, max = 4) int laneCount,
      @ForAll @IntRange(min = 1, max = 3) int shardsPerSurvivor) {
    List<ShardConfig> shards =
        PlacementPlanner.planNewCluster(createNodes(3, 3, 1), laneCount, 6 * shardsPerSurvivor, 3);

    assertThat(
            shards.stream()
                .collect(
                    Collectors.groupingBy(
                        shard -> shard.nodes().subList(0, 2), Collectors.counting()))
                .values())
        .hasSize(6)
        .containsOnly((long) shardsPerSurvivor);
  }

  @Test
  void sixShardsOnThreeLanesHaveALaneForEachLeaderAfterANodeFails() {
    List<ShardConfig> shards = PlacementPlanner.planNewCluster(createNodes(3, 3, 1), 3, 6, 3);

    for (String failedNode : shards.get(0).nodes()) {
      List<String> leaderLanes = new ArrayList<>();
      for (int shard = 0; shard < shards.size(); shard++) {
        List<String> nodes = shards.get(shard).nodes();
        leaderLanes.add(nodes.get(nodes.get(0).equals(failedNode) ? 1 : 0) + "/" + shard % 3);
      }
      assertThat(leaderLanes).doesNotHaveDuplicates();
    }
  }

  @Test
  void movesReplicasOnlyToAddedNode() {
    ClusterConfig config =
        PlacementPlanner.planRebalance(createConfig(4, 15), createNodes(5, 5, 1), name -> false);

    assertThat(countReplicas(config.shards()).values()).hasSize(5).containsOnly(9L);
    for (ShardConfig shard : config.shards()) {
      assertThat(shard.nodes())
          .filteredOn(node -> !node.equals("C4"))
          .isSubsetOf(shard.initialNodes());
    }
    assertThat(
            PlacementPlanner.planRebalance(config, config.coordinators(), name -> false).shards())
        .isEqualTo(config.shards());
  }

  @Test
  void emptiesDrainedNodeOnlyIfEnoughNodesRemain() {
    ClusterConfig config = createConfig(4, 8);
    List<ProcessConfig> nodes = new ArrayList<>(config.coordinators());
    nodes.set(1, nodes.get(1).markDrained());
    assertThat(countReplicas(PlacementPlanner.planRebalance(config, nodes, name -> false).shards()))
        .isEqualTo(Map.of("C0", 8L, "C2", 8L, "C3", 8L));

    nodes.set(2, nodes.get(2).markDrained());
    assertThatThrownBy(() -> PlacementPlanner.planRebalance(config, nodes, name -> false))
        .hasMessageContaining("replica count 3 exceeds the 2");
  }

  @Test
  void drainsOneOfTwoDeadNodesWithoutAMoveThatNeedsTheOther() {
    ClusterConfig config = createConfig(4, 8);
    List<ProcessConfig> nodes = createNodes(7, 7, 1);
    nodes.set(4, nodes.get(4).markDrained());

    ClusterConfig next =
        PlacementPlanner.planRebalance(config, nodes, List.of("C0", "C4", "C5")::contains);

    assertThat(countReplicas(next.shards())).containsKey("C6").doesNotContainKeys("C4", "C5");
    for (int shard = 0; shard < next.shards().size(); shard++) {
      List<String> members = next.shards().get(shard).nodes();
      if (members.contains("C0")) {
        assertThat(members).hasSameElementsAs(config.shards().get(shard).nodes());
      }
    }
  }

  private static Map<String, Long> countReplicas(List<ShardConfig> shards) {
    return shards.stream()
        .flatMap(shard -> shard.nodes().stream())
        .collect(Collectors.groupingBy(name -> name, Collectors.counting()));
  }

  static ClusterConfig createConfig(int nodeCount, int shardCount) {
    List<ProcessConfig> nodes = createNodes(nodeCount, nodeCount, 1);
    ProcessConfig venue = new ProcessConfig("V00", "venue", 1, 2, 0, null, false, null, Map.of());
    return new ClusterConfig(
        1,
        null,
        "test",
        1,
        2,
        50,
        null,
        1,
        1,
        false,
        null,
        nodes,
        List.of(venue),
        List.of(),
        PlacementPlanner.planNewCluster(nodes, 2, shardCount, 3),
        List.of(),
        List.of(),
        List.of(),
        List.of(),
        null);
  }

  private static List<ProcessConfig> createNodes(int nodeCount, int hostCount, int zoneCount) {
    List<ProcessConfig> nodes = new ArrayList<>();
    for (int node = 0; node < nodeCount; node++) {
      int host = node % hostCount;
      int port = 1_000 + 10 * node;
      nodes.add(
          new ProcessConfig(
              "C" + node,
              "host" + host,
              port,
              port + 9,
              0,
              "zone" + host % zoneCount,
              false,
              null,
              Map.of()));
    }
    return nodes;
  }
}
