package io.leglock.coordinator;

import static io.leglock.coordinator.ScriptedShard.MILLISECOND_NS;
import static org.assertj.core.api.Assertions.assertThat;

import io.leglock.protocol.group.AbortCode;
import io.leglock.protocol.group.AbortReason;
import io.leglock.protocol.message.client.SubmitReply;
import io.leglock.protocol.message.commit.Confirm;
import io.leglock.protocol.message.commit.Release;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A pause can separate the time of an event from the proposal that follows it. */
class LateCommitTest {
  private final ScriptedShard script = new ScriptedShard().electLeader();

  @Test
  void abortsOnlyTheGroupWhoseTtlEndsBetweenItsLastVoteAndTheProposal() {
    beginGroup("early");
    script.advanceTime(20);
    beginGroup("late");
    receiveVotes(0);
    receiveVotes(1);
    script.lane.nowNs += 30 * MILLISECOND_NS;
    script.commitLog();

    assertThat(script.takeVenueMessages(0)).containsExactly(new Release(0, 0), new Confirm(0, 1));
    assertThat(takeAbortCodes()).containsExactly(AbortCode.LEASE_EXPIRED);
  }

  @Test
  void readsTheClockAgainForTheProposal() {
    beginGroup("a");
    receiveVotes(0);
    script.lane.clockNs = () -> script.lane.nowNs + 50 * MILLISECOND_NS;
    script.commitLog();

    SubmitReply reply = (SubmitReply) script.takeMessages(ScriptedShard.CLIENT).get(0);
    assertThat(reply.outcome().abortReason())
        .isEqualTo(new AbortReason(AbortCode.LEASE_EXPIRED, 0, 0));
  }

  @Test
  void readsTheClockAgainBeforeTheFirstReserve() {
    script.submitGroup(ScriptedShard.createGroup(7, "a"));
    script.lane.clockNs = () -> script.lane.nowNs + 1_001 * MILLISECOND_NS;
    script.commitLog();

    assertThat(script.takeVenueMessages(0)).isEmpty();
    assertThat(takeAbortCodes()).containsExactly(AbortCode.START_TIMEOUT);
  }

  @Test
  void spacesNoEntryPastTheLeaseOfACommit() {
    beginGroup("a");
    script.advanceTime(48);
    for (int index = 0; index < 100; index++) {
      script.submitGroup(ScriptedShard.createGroup(7, "load-" + index));
    }
    script.commitLog();
    script.discardMessages();
    receiveVotes(0);
    script.advanceTime(1);
    script.commitLog();

    assertThat(script.takeVenueMessages(0)).contains(new Confirm(0, 0));
  }

  private void beginGroup(String id) {
    script.submitGroup(ScriptedShard.createGroup(7, id));
    script.commitLog();
    script.discardMessages();
  }

  private void receiveVotes(long sequence) {
    script.receiveYesVote(0, sequence);
    script.receiveYesVote(1, sequence);
  }

  private List<AbortCode> takeAbortCodes() {
    return script.takeMessages(ScriptedShard.CLIENT).stream()
        .map(reply -> ((SubmitReply) reply).outcome().abortReason().code())
        .toList();
  }
}
