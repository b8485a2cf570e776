package io.leglock.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import io.leglock.protocol.cluster.ShardStop;
import io.leglock.protocol.group.GroupId;
import io.leglock.protocol.message.client.ErrorCode;
import io.leglock.protocol.message.session.ShardProgress;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A restarted replica leads while venue 2 is down, and another voter never stopped. */
class PartialRestartTest {
  @Test
  void absentIdIsNotFoundOnceTheLiveVenuesHadTimeToLogOn() {
    ScriptedShard script = electWithoutVenue2(new ScriptedShard(), true);
    assertThat(readAbsentId(script)).containsExactly(ErrorCode.UNKNOWN);

    script.advanceTime(300);
    assertThat(readAbsentId(script)).containsExactly(ErrorCode.NOT_FOUND);
    assertThat(readAbsentId(electWithoutVenue2(script, true))).containsExactly(ErrorCode.NOT_FOUND);
  }

  @Test
  void boundOfAnEarlierColdStartStillHolds() {
    ScriptedShard coldStart = electWithoutVenue2(new ScriptedShard(), false);
    ScriptedShard script = new ScriptedShard();
    script.shard.lifecycle.installSnapshot(coldStart.shard.lifecycle.takeSnapshot().data());
    script.term = coldStart.term;

    electWithoutVenue2(script, true).advanceTime(300);

    assertThat(readAbsentId(script)).containsExactly(ErrorCode.UNKNOWN);
  }

  @Test
  void lateVenueThatKnowsOfLostGroupsStopsTheShard() {
    ScriptedShard script = electWithoutVenue2(new ScriptedShard(), true);
    script.submitGroup(ScriptedShard.createGroup(0, "overtakes the venue"));
    script.commitLog();
    for (int heartbeat = 0; heartbeat < 10; heartbeat++) {
      script.advanceTime(50);
    }
    assertThat(script.lastLogonByVenue.get(2).watermark()).isZero();

    script.answerLogon(2, script.term, new ShardProgress(1, 0));
    script.commitLog();

    assertThat(script.shard.lifecycle.getStop())
        .extracting(ShardStop::cause)
        .isEqualTo(ShardStop.Cause.BEHIND_VENUE);
  }

  @Test
  void replicaIsPastItsColdStartOnceItsTermHasBegun() {
    ScriptedShard script = new ScriptedShard();
    assertThat(script.shard.lifecycle.isPastColdStart()).isFalse();
    assertThat(electWithoutVenue2(script, false).shard.lifecycle.isPastColdStart()).isTrue();
  }

  private static ScriptedShard electWithoutVenue2(
      ScriptedShard script, boolean hasContinuousVoter) {
    script.hasContinuousVoter = hasContinuousVoter;
    script.startNextTerm();
    script.answerLogon(0, script.term, ShardProgress.NONE);
    script.answerLogon(1, script.term, ShardProgress.NONE);
    script.commitLog();
    return script;
  }

  private static List<ErrorCode> readAbsentId(ScriptedShard script) {
    script.shard.readStatus(script.createRequester(), new GroupId(0, "absent"));
    return script.takeErrorCodes();
  }
}
