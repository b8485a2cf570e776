package io.leglock.configlog;

import static org.assertj.core.api.Assertions.assertThat;

import io.leglock.runtime.config.ShardConfig;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class ConfigLogMoveTest {
  private final SimulatedConfigCluster cluster = new SimulatedConfigCluster(1);

  @Test
  void logMovesUntilEveryRemainingVoterKnowsTheReplacement() {
    cluster.advanceTime(2_000);
    cluster.sides[1] = 1;
    cluster.advanceTime(1_000);
    cluster.commitChange(
        config -> {
          List<ShardConfig> shards = new ArrayList<>(config.shards());
          shards.set(0, new ShardConfig(shards.get(0).initialNodes(), List.of("C0", "C1", "C3")));
          return config.withPlacement(config.coordinators(), shards);
        });
    cluster.advanceTime(3_000);
    assertThat(cluster.nodes[0].server.log.isMoving()).isTrue();

    cluster.sides[1] = 0;
    cluster.advanceTime(3_000);

    assertThat(cluster.nodes).noneMatch(node -> node.server.log.isMoving());
  }
}
