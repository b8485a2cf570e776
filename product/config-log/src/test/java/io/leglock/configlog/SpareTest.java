package io.leglock.configlog;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.leglock.runtime.config.ClusterConfig;
import io.leglock.runtime.config.ProcessConfig;
import io.leglock.runtime.config.ShardConfig;
import io.leglock.runtime.config.replication.ConfigChange;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** All shards are on C0 to C2, in the zones a to c. C3 and C4 are spares. */
class SpareTest {
  private static final int TIMEOUT_MS = 60_000;

  private final SimulatedConfigCluster cluster = new SimulatedConfigCluster(1);

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void spareReplacesASilentNodeAfterTheTimeoutAndThatNodeReturnsAsASpare(int deadNode) {
    placeNodes("a", "b", "c", "d", "e");
    cluster.sides[deadNode] = 1;
    cluster.advanceTime(TIMEOUT_MS - 1_000);
    assertThat(listSpares()).containsExactly("C3", "C4");

    cluster.advanceTime(6_000);
    assertThat(listSpares()).containsExactly("C" + deadNode, "C4");
    assertThat(cluster.nodes[4].store.getTransition().isFinished()).isTrue();
    assertThat(cluster.nodes[3].shards.listShardStatuses())
        .hasSize(3)
        .allMatch(
            status -> status.votingNodes().contains(3) && !status.votingNodes().contains(deadNode));
    assertThat(cluster.nodes[4].store.getRecord().history())
        .last()
        .extracting(ConfigChange::author)
        .isEqualTo("(spare)");

    cluster.sides[deadNode] = 0;
    cluster.advanceTime(3_000);
    assertThat(cluster.nodes[deadNode].shards.listShardStatuses()).isEmpty();
    cluster.sides[3] = 1;
    cluster.advanceTime(TIMEOUT_MS + 5_000);
    assertThat(listSpares()).containsExactly("C3", "C4");
    assertThat(cluster.nodes[deadNode].shards.listShardStatuses()).hasSize(3);
  }

  @Test
  void prefersTheSpareOfTheSameZone() {
    placeNodes("a", "b", "c", "d", "b");
    silenceNodes(1);

    assertThat(listSpares()).containsExactly("C1", "C3");
  }

  @Test
  void usesNoSpareThatSharesAZoneWithAnotherReplica() {
    placeNodes("a", "b", "c", "a", "c");
    silenceNodes(1);

    assertThat(listSpares()).containsExactly("C3", "C4");
  }

  @Test
  void usesNoSilentSpare() {
    placeNodes("a", "b", "c", "b", "e");
    silenceNodes(1, 3);

    assertThat(listSpares()).containsExactly("C1", "C3");
  }

  @Test
  void replacesNoNodeThatAPeerStillReaches() {
    placeNodes("a", "b", "c", "d", "e");
    cluster.cutLinks.add(Set.of(0, 1));
    cluster.advanceTime(2 * TIMEOUT_MS);

    assertThat(listSpares()).containsExactly("C3", "C4");
  }

  @Test
  void replacesNoNodeWhileASecondIsSilent() {
    cluster.advanceTime(2_000);
    cluster.addNode();
    cluster.commitChange(
        config -> {
          List<ProcessConfig> nodes = new ArrayList<>(config.coordinators());
          nodes.set(5, nodes.get(5).withSpare(true));
          return config.withPlacement(nodes, config.shards());
        });

    silenceNodes(0, 4);
    assertThat(cluster.nodes[2].store.getConfig().listSpares())
        .extracting(ProcessConfig::name)
        .containsExactly("C5");

    cluster.sides[4] = 0;
    cluster.advanceTime(5_000);
    assertThat(listSpares()).containsExactly("C0");
  }

  @Test
  void replacesNoSecondNodeDuringAMove() {
    placeNodes("a", "b", "c", "d", "e");
    cluster.stalledShards.add(1);
    silenceNodes(0);
    cluster.sides[0] = 0;
    silenceNodes(1);

    assertThat(listSpares()).containsExactly("C0", "C4");
  }

  @Test
  void rejectsASpareWithAReplica() {
    ClusterConfig config = SimulatedConfigCluster.SEED_CONFIG;
    List<ProcessConfig> nodes = new ArrayList<>(config.coordinators());
    nodes.set(4, nodes.get(4).withSpare(true));

    assertThatThrownBy(() -> config.withPlacement(nodes, config.shards()))
        .hasMessageContaining("shards[2].nodes has C4, which has spare: true");
  }

  private void silenceNodes(int... nodes) {
    Arrays.stream(nodes).forEach(node -> cluster.sides[node] = node + 1);
    cluster.advanceTime(TIMEOUT_MS + 5_000);
  }

  private List<String> listSpares() {
    return cluster.nodes[4].store.getConfig().listSpares().stream()
        .map(ProcessConfig::name)
        .toList();
  }

  private void placeNodes(String... zones) {
    cluster.advanceTime(2_000);
    List<ProcessConfig> nodes = new ArrayList<>();
    for (int node = 0; node < zones.length; node++) {
      nodes.add(
          new ProcessConfig("C" + node, "host" + node, 1, 2, 0, zones[node], false, null, Map.of())
              .withSpare(node >= 3));
    }
    cluster.commitChange(
        config ->
            config.withPlacement(
                nodes,
                config.shards().stream()
                    .map(shard -> new ShardConfig(shard.initialNodes(), List.of("C0", "C1", "C2")))
                    .toList()));
    cluster.advanceTime(3_000);
  }
}
