package io.leglock.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import io.leglock.protocol.group.Verdict;
import io.leglock.protocol.message.commit.LeaseTerms;
import io.leglock.protocol.message.commit.Resolved;
import org.junit.jupiter.api.Test;

class OverdueGroupTest {
  private final ScriptedShard script = new ScriptedShard().electLeader();

  @Test
  void reportsACommittedGroupThatAVenueDoesNotAcknowledgeAcrossAnElection() {
    script.submitGroup(ScriptedShard.createGroup(7, "a"));
    script.commitLog();
    script.receiveYesVote(0, 0);
    script.receiveYesVote(1, 0);
    script.commitLog();
    acknowledgeExecution(0);
    assertThat(readStatusAfter(0)).isNull();
    assertThat(readStatusAfter(14_000)).isNull();

    script.electLeader();
    assertThat(readStatusAfter(2_000))
        .isEqualTo("1 open for over TTL + 15 s, the oldest with legs at [V00, V01]");
    assertThat(script.lane.getMetrics().getGauge("overdue_groups", "shard", "0")).hasValue(1);

    acknowledgeExecution(0);
    acknowledgeExecution(1);
    assertThat(readStatusAfter(1_000)).isNull();
  }

  @Test
  void ageLimitFollowsTheTtlThatTheVenuesGrant() {
    script.leaseTerms = new LeaseTerms(30_000, 0);
    script.answerLogons();
    script.submitGroup(ScriptedShard.createGroup(7, "a"));
    script.commitLog();
    assertThat(readStatusAfter(0)).isNull();

    assertThat(readStatusAfter(44_000)).isNull();
    assertThat(readStatusAfter(2_000)).startsWith("1 open");
  }

  private void acknowledgeExecution(int venue) {
    script.receiveFrom(venue, new Resolved(0, 0, Verdict.COMMIT, script.getFirstEpoch()));
    script.commitLog();
  }

  private String readStatusAfter(long delayMs) {
    script.advanceTime(delayMs);
    return script.shard.lifecycle.runMaintenance(false).overdueGroups();
  }
}
