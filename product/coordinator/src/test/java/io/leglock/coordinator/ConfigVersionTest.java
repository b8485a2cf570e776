package io.leglock.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import io.leglock.coordinator.state.Command;
import io.leglock.coordinator.state.CommandBatch;
import io.leglock.protocol.cluster.ConfigRead;
import io.leglock.protocol.cluster.LoggedConfig;
import io.leglock.protocol.cluster.ShardStop;
import io.leglock.protocol.codec.Encoder;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class ConfigVersionTest {
  private static final LoggedConfig CONFIG = new LoggedConfig(9, "hash", 7);

  private final ScriptedShard script = new ScriptedShard();
  private final List<ConfigRead> reads = new ArrayList<>();

  @Test
  void newLeaderReportsTheRevisionOnlyOnceAQuorumHasConfirmedIt() {
    script.electLeader();
    commitConfig(CONFIG);
    script.lane.configReadListener = reads::add;
    long startNs = script.lane.nowNs;

    script.startNextTerm();
    script.advanceTime(10);
    assertThat(reads).isEmpty();
    script.takeConfirmedReplies();

    assertThat(reads).extracting(ConfigRead::config).containsExactly(CONFIG);
    assertThat(reads.get(0).startNs()).isEqualTo(startNs);
  }

  @Test
  void ignoresAnEarlierRevisionAndKeepsTheLastInASnapshot() {
    script.electLeader();
    commitConfig(CONFIG);
    script.electLeader();
    commitConfig(new LoggedConfig(8, "earlier", 6));

    ScriptedShard follower = new ScriptedShard();
    follower.shard.lifecycle.installSnapshot(script.shard.lifecycle.takeSnapshot().data());

    assertThat(follower.shard.lifecycle.state.getLoggedConfig()).isEqualTo(CONFIG);
  }

  @Test
  void stoppedShardLogsAndReportsARevision() {
    script.electLeader().commitLog();
    script.shard.lifecycle.apply(
        new Encoder()
            .write(
                new CommandBatch(script.term, 1, List.of(new Command.SetStop(ShardStop.RECOVERY))))
            .toByteArray());
    commitConfig(CONFIG);
    script.lane.configReadListener = reads::add;

    script.shard.lifecycle.runMaintenance(/* isWarmingUp= */ false);
    script.takeConfirmedReplies();

    assertThat(script.shard.lifecycle.getStop()).isEqualTo(ShardStop.RECOVERY);
    assertThat(reads).extracting(ConfigRead::config).containsExactly(CONFIG);
  }

  private void commitConfig(LoggedConfig config) {
    script.shard.lifecycle.proposeConfig(config);
    script.commitLog();
  }
}
