package io.leglock.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import io.leglock.protocol.cluster.ShardStop;
import io.leglock.protocol.group.GroupId;
import io.leglock.protocol.message.client.ErrorCode;
import io.leglock.protocol.message.session.ShardProgress;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A replica that never stopped wins an election while venue 2 is down. */
class PartialRestartTest {
  @Test
  void leaderOfContinuousVotersWaitsForNoVenue() {
    ScriptedShard script = startServedShard();
    script.startNextTerm();

    assertThat(readAbsentId(script)).containsExactly(ErrorCode.NOT_FOUND);
  }

  @Test
  void leaderOfRestartedVotersWaitsForAllButOneVenue() {
    ScriptedShard script = startServedShard();
    script.hasContinuousMajority = false;
    script.hasContinuousVoter = true;
    script.startNextTerm();
    script.answerLogon(0, script.term, ShardProgress.NONE);
    script.advanceTime(1_000);
    script.submitGroup(ScriptedShard.createGroup(0, "lost"));
    script.commitLog();
    assertThat(script.shard.lifecycle.runMaintenance(false).awaitedVenues()).containsExactly(1, 2);
    assertThat(readAbsentId(script)).containsExactly(ErrorCode.UNKNOWN);

    script.answerLogon(1, script.term, ShardProgress.NONE);
    script.advanceTime(300);

    assertThat(readAbsentId(script)).containsExactly(ErrorCode.NOT_FOUND);
  }

  @Test
  void boundOfAnEarlierColdStartStillHolds() {
    ScriptedShard script = electWithoutVenue2(new ScriptedShard(), false);
    electWithoutVenue2(script, true).advanceTime(300);

    assertThat(readAbsentId(script)).containsExactly(ErrorCode.UNKNOWN);
  }

  @Test
  void lateVenueThatKnowsOfLostGroupsStopsTheShard() {
    ScriptedShard script = electWithoutVenue2(startServedShard(), false);
    script.advanceTime(300);
    script.answerLogon(0, script.term, ShardProgress.NONE);
    script.answerLogon(1, script.term, ShardProgress.NONE);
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

  private static ScriptedShard startServedShard() {
    ScriptedShard script = new ScriptedShard().electLeader();
    script.commitLog();
    return script;
  }

  private static ScriptedShard electWithoutVenue2(
      ScriptedShard script, boolean hasContinuousMajority) {
    script.hasContinuousMajority = hasContinuousMajority;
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
