package io.leglock.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import io.leglock.protocol.actor.Address;
import io.leglock.protocol.group.Verdict;
import io.leglock.protocol.message.commit.BallotReply;
import io.leglock.protocol.message.commit.Confirm;
import io.leglock.protocol.message.commit.Execution;
import io.leglock.protocol.message.commit.Inquiry;
import io.leglock.protocol.message.commit.Prepare;
import io.leglock.protocol.message.commit.Resolved;
import io.leglock.protocol.message.replica.Relay;
import io.leglock.protocol.message.session.ReplayPage;
import io.leglock.protocol.message.session.ReplayRequest;
import io.leglock.protocol.paxos.Acceptor;
import io.leglock.protocol.paxos.Ballot;
import org.junit.jupiter.api.Test;

/** Every venue may restart at once, so each must cost the leader's thread little. */
class VenueLogonCostTest {
  private final ScriptedShard script = new ScriptedShard().electLeader();

  @Test
  void replayScansNoGroupFarBelowTheWatermark() {
    for (int sequence = 0; sequence < 100; sequence++) {
      decideCommit(sequence);
      settleGroup(sequence);
    }
    assertThat(requestFirstPage(98).executions())
        .extracting(Execution::sequence)
        .containsExactly(98L, 99L);
    assertThat(getScannedGroupCount()).isEqualTo(2);
  }

  @Test
  void replayIncludesAGroupThatWasArchivedBeforeEarlierOnes() {
    for (int sequence = 0; sequence < 5; sequence++) {
      decideCommit(sequence);
    }
    for (int sequence = 4; sequence >= 0; sequence--) {
      settleGroup(sequence);
    }
    assertThat(requestFirstPage(4).executions())
        .extracting(Execution::sequence)
        .containsExactly(4L);
  }

  @Test
  void relayedCopyOfARequestGetsTheSamePageAndEpochWithoutAScan() {
    decideCommit(0);
    settleGroup(0);
    ReplayPage page = requestFirstPage(0);
    Address follower = Address.ofCoordinator(1, 0);
    script.shard.onNodeMessage(follower, new Relay(1, false, createRequest(0)));
    script.commitLog();
    assertThat(script.takeMessages(follower)).containsExactly(new Relay(1, true, page));
    assertThat(getScannedGroupCount()).isEqualTo(1);
  }

  @Test
  void answersAnInquiryOnlyIfTheConfirmMayBeLost() {
    decideCommit(0);
    script.discardMessages();
    script.receiveFrom(1, new Inquiry(0, 0));
    assertThat(script.takeVenueMessages(1)).isEmpty();

    script.shard.onVenueDisconnect(1);
    script.receiveFrom(1, new Inquiry(0, 0));
    assertThat(script.takeVenueMessages(1)).containsExactly(new Confirm(0, 0));
  }

  @Test
  void answersAProbeWithoutALogEntry() {
    decideCommit(0);
    script.receiveFrom(1, new Prepare(0, 0, Ballot.ZERO));
    assertThat(script.takeVenueMessages(1))
        .containsExactly(new BallotReply(0, 0, Acceptor.COMMIT_DECIDED, false));
  }

  private void decideCommit(long sequence) {
    script.submitGroup(ScriptedShard.createGroup(7, "basket-" + sequence));
    script.commitLog();
    script.receiveYesVote(0, sequence);
    script.receiveYesVote(1, sequence);
    script.commitLog();
    script.discardMessages();
  }

  private void settleGroup(long sequence) {
    for (int venue = 0; venue < 2; venue++) {
      script.receiveFrom(venue, new Resolved(0, sequence, Verdict.COMMIT, script.getFirstEpoch()));
    }
    script.commitLog();
  }

  private ReplayPage requestFirstPage(long watermark) {
    script.receiveFrom(1, createRequest(watermark));
    script.commitLog();
    return (ReplayPage) script.takeVenueMessages(1).get(0);
  }

  private static ReplayRequest createRequest(long watermark) {
    return new ReplayRequest(0, 5, watermark, ReplayRequest.FIRST_PAGE);
  }

  private long getScannedGroupCount() {
    return script.lane.getMetrics().getCounter("replay_scanned_groups").get();
  }
}
