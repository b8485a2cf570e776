package io.leglock.operations;

import static org.assertj.core.api.Assertions.assertThat;

import io.leglock.protocol.cluster.ShardStatus;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class OverdueGroupHealthTest {
  @Test
  void listsOverdueGroupsAsAProblemThatBlocksNoOperationOnTheNodes() {
    ShardStatus leader =
        new ShardStatus(0, 0, 0, 1, 9, List.of(0), null, List.of(), null, List.of())
            .withOverdueGroups("3 open");
    ShardHealth health =
        ShardHealth.assessShard(0, List.of("C0"), Map.of("C0", leader), Map.of(), false);

    assertThat(health.problems()).containsExactly("overdue groups: 3 open: see docs/runbook.md");
    assertThat(health.state()).isEqualTo(ShardHealth.State.HEALTHY);
  }
}
