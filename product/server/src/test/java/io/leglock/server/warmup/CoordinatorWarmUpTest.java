package io.leglock.server.warmup;

import static org.assertj.core.api.Assertions.assertThat;

import io.leglock.protocol.metrics.Metrics;
import java.util.List;
import org.junit.jupiter.api.Test;

class CoordinatorWarmUpTest {
  @Test
  void commitsGroupsAtStartUp() {
    assertThat(CoordinatorWarmUp.warmUpCoordinator()).isTrue();
  }

  @Test
  void coversTheFailurePaths() {
    Metrics metrics = new Metrics();

    assertThat(new CoordinatorWarmUp(metrics).runGroups(CoordinatorWarmUp.STARTUP_GROUP_COUNT))
        .isTrue();

    assertThat(
            List.of(
                "raft_leader_disconnected",
                "leadership_handover",
                "commit_decision_inherited",
                "shard_prepare",
                "venue_message_relayed",
                "raft_checkpoint",
                "raft_snapshot_installed"))
        .allMatch(event -> metrics.getCounter("events", "event", event).get() > 0);
  }
}
