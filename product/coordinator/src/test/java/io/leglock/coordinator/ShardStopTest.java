package io.leglock.coordinator;

import static io.leglock.coordinator.ScriptedShard.createGroup;
import static org.assertj.core.api.Assertions.assertThat;

import io.leglock.protocol.cluster.ShardStop;
import io.leglock.protocol.message.client.ErrorCode;
import io.leglock.protocol.message.commit.Inquiry;
import org.junit.jupiter.api.Test;

class ShardStopTest {
  private static final ShardStop STOP = new ShardStop(ShardStop.Cause.DATA_LOST, "2 logs are lost");

  private final ScriptedShard script = new ScriptedShard();

  @Test
  void stoppedLeaderSendsNothingToVenues() {
    script.electLeader().submitGroup(createGroup(0, "open"));
    script.commitLog();
    script.discardMessages();
    script.lastLogonByVenue.clear();

    script.setReplicaStop(STOP);
    script.receiveFrom(0, new Inquiry(0, 0));
    script.advanceTime(1_000);
    script.electLeader().commitLog();

    assertThat(script.takeErrorCodes()).containsExactly(ErrorCode.UNKNOWN);
    assertThat(script.takeVenueMessages(0)).isEmpty();
    assertThat(script.lastLogonByVenue).isEmpty();
    assertThat(script.shard.runMaintenance(false).waitReason())
        .isEqualTo("shard 0 is stopped (DATA_LOST): 2 logs are lost");
  }

  @Test
  void liftedStopStartsNewTerm() {
    script.electLeader().setReplicaStop(STOP);
    script.shard.runMaintenance(false);
    assertThat(script.hasResigned).isFalse();

    script.setReplicaStop(null);

    assertThat(script.shard.runMaintenance(false).stop()).isNull();
    assertThat(script.hasResigned).isTrue();
  }
}
