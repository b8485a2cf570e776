package io.leglock.participant;

import static io.leglock.participant.ledger.LockEvent.EXECUTED;
import static io.leglock.participant.ledger.LockEvent.REJECTED;
import static io.leglock.participant.ledger.LockEvent.RELEASED;
import static io.leglock.participant.ledger.LockEvent.RESERVED;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.leglock.participant.lock.ConfirmBatch;
import io.leglock.participant.lock.OpenLocks;
import io.leglock.protocol.actor.Actor;
import io.leglock.protocol.actor.Address;
import io.leglock.protocol.group.AbortCode;
import io.leglock.protocol.group.Verdict;
import io.leglock.protocol.message.Message;
import io.leglock.protocol.message.commit.Confirm;
import io.leglock.protocol.message.commit.Prepare;
import io.leglock.protocol.message.commit.Release;
import io.leglock.protocol.message.commit.Resolved;
import java.util.List;
import java.util.function.LongUnaryOperator;
import org.junit.jupiter.api.Test;

class VotingTest extends GroupScript {
  @Test
  void sendsNoVotePromiseOrOutcomeBeforeItsFsync() {
    for (Message request : List.of(venue.createReserve(GROUP, 0, 1), PEER_PREPARE, RELEASE)) {
      // The duplicate writes nothing, but its answer reveals the same unsynced state.
      venue.participant.onMessage(LEADER, request, venue.nowNs);
      assertThat(venue.pollWithoutSync()).isEmpty();
      venue.participant.onMessage(LEADER, request, venue.nowNs);
      assertThat(venue.pollWithoutSync()).isEmpty();
      assertThat(venue.pollAndSync()).hasSize(2);
    }
  }

  @Test
  void locksAndExecutesOnceDespiteDuplicates() {
    assertThat(venue.requestVote(GROUP, 0, 1)).isNull();
    assertThat(venue.requestVote(GROUP, 0, 1)).isNull();
    for (Message request :
        List.of(CONFIRM, CONFIRM, venue.createExecution(GROUP), venue.createReserve(GROUP, 0, 1))) {
      assertThat(venue.deliver(LEADER, request)).containsExactly(COMMITTED);
    }
    assertThat(venue.readEvents(GROUP)).containsExactly(RESERVED, EXECUTED);
    assertThat(venue.liquidity.executedCount).isEqualTo(1);
    assertThat(venue.liquidity.heldCount).isZero();
    assertThat(venue.metrics.getCounter("repeated_reserves")).hasValue(2);
    assertThat(venue.participant.poll(venue.nowNs)).isEqualTo(Actor.NO_DEADLINE);
  }

  @Test
  void executesEveryConfirmBeforeALaterPrepare() {
    int groupCount = ConfirmBatch.CAPACITY + 2;
    for (int sequence = 0; sequence < groupCount; sequence++) {
      assertThat(venue.requestVote(sequence, 0, 1)).isNull();
    }
    for (int sequence = groupCount - 1; sequence >= 0; sequence--) {
      venue.participant.onMessage(LEADER, new Confirm(0, sequence), venue.nowNs);
    }
    assertThat(venue.deliver(PEER, new Prepare(0, 0, PEER_BALLOT)))
        .containsExactly(new Resolved(0, 0, Verdict.COMMIT, 0));
    assertThat(venue.liquidity.executedCount).isEqualTo(groupCount);
  }

  @Test
  void refusesReserveThatFollowsItsRelease() {
    assertThat(venue.deliver(LEADER, RELEASE)).containsExactly(ABORTED);
    assertThat(venue.requestVote(GROUP, 0, 1)).isEqualTo(AbortCode.LOCK_EXPIRED);
  }

  @Test
  void refusesReserveThatFollowsAPeersPrepare() {
    assertThat(venue.deliver(PEER, PEER_PREPARE)).containsExactly(ABORTED);
    assertThat(venue.requestVote(GROUP, 0, 1)).isEqualTo(AbortCode.LOCK_EXPIRED);
  }

  @Test
  void keepsANoVoteWhenLiquidityReturns() {
    venue.liquidity.empty = true;
    assertThat(venue.requestVote(GROUP, 0, 1)).isEqualTo(AbortCode.NO_LIQUIDITY);
    venue.liquidity.empty = false;
    assertThat(venue.requestVote(GROUP, 0, 1)).isNotNull();
    assertThat(venue.readEvents(GROUP)).containsExactly(REJECTED);
  }

  @Test
  void finishesOpenLocksButTakesNoNewOnesOnAFullDisk() {
    venue.requestVote(GROUP, 0, 1);
    venue.log.setDiskFull(true);
    assertThat(venue.participant.isAccepting(0)).isFalse();
    assertThat(venue.requestVote(GROUP + 1, 0, 1)).isEqualTo(AbortCode.VENUE_REFUSED);
    assertThat(venue.deliver(LEADER, CONFIRM)).containsExactly(COMMITTED);
  }

  @Test
  void keepsLocksThatShareARingSlotApart() {
    long laterGroup = GROUP + OpenLocks.TOTAL_RING_SIZE;
    venue.requestVote(GROUP, 0, 1);
    venue.requestVote(laterGroup, 0, 1);
    venue.deliver(LEADER, RELEASE);
    venue.requestVote(laterGroup + OpenLocks.TOTAL_RING_SIZE, 0, 1);
    venue.deliver(LEADER, new Confirm(0, laterGroup));
    venue.deliver(LEADER, new Release(0, laterGroup + OpenLocks.TOTAL_RING_SIZE));

    assertThat(venue.readEvents(GROUP)).containsExactly(RESERVED, RELEASED);
    assertThat(venue.readEvents(laterGroup)).containsExactly(RESERVED, EXECUTED);
    assertThat(venue.liquidity.heldCount).isZero();
  }

  @Test
  void keepsEveryLockWhileTheRingGrows() {
    int lockCount = 2 * OpenLocks.TOTAL_RING_SIZE / 16;
    venue.participant.setPeerWindowLimit(Integer.MAX_VALUE / 100);
    // Each lock shares its slot with 15 others.
    LongUnaryOperator sequenceAt =
        index -> GROUP + index / 16 + index % 16 * OpenLocks.TOTAL_RING_SIZE;
    for (int index = 0; index < lockCount; index++) {
      assertThat(venue.requestVote(sequenceAt.applyAsLong(index), 0, 1)).isNull();
    }
    assertThat(venue.liquidity.heldCount).isEqualTo(lockCount);
    for (int index = 0; index < lockCount; index++) {
      venue.deliver(LEADER, new Release(0, sequenceAt.applyAsLong(index)));
      assertThat(venue.liquidity.heldCount).isEqualTo(lockCount - 1 - index);
    }
  }

  @Test
  void boundsOpenLocks() {
    venue.settings = new ParticipantSettings(1, 1 << 20);
    venue.restart(venue.log.crash());
    venue.completeReplay(0);
    venue.requestVote(GROUP, 0, 1);
    assertThat(venue.requestVote(GROUP + 1, 0, 1)).isEqualTo(AbortCode.VENUE_REFUSED);
    venue.deliver(LEADER, RELEASE);
    assertThat(venue.requestVote(GROUP + 2, 0, 1)).isNull();
  }

  @Test
  void answersForgottenAndNeverAbortBelowTheWatermark() {
    venue.requestVote(GROUP, 0, 1);
    venue.deliver(LEADER, CONFIRM);
    venue.sendLogon(0, GROUP + 1);
    assertThat(venue.deliver(PEER, PEER_PREPARE)).containsExactly(FORGOTTEN);
    for (Message request :
        List.of(CONFIRM, venue.createExecution(GROUP), venue.createReserve(GROUP, 0, 1))) {
      assertThat(venue.deliver(LEADER, request)).containsExactly(FORGOTTEN);
    }
    assertThat(venue.readEvents(GROUP)).containsExactly(RESERVED, EXECUTED);
  }

  @Test
  void releasesOnlyTheLocksBelowTheWatermark() {
    venue.requestVote(GROUP, 0, 1);
    venue.requestVote(GROUP + 1, 0, 1);
    venue.sendLogon(0, GROUP + 1);
    assertThat(venue.readEvents(GROUP)).containsExactly(RESERVED, RELEASED);
    assertThat(venue.readEvents(GROUP + 1)).containsExactly(RESERVED);
  }

  @Test
  void takesInstructionsOnlyFromAKnownShard() {
    venue.requestVote(GROUP, 0, 1);
    assertThat(venue.deliver(PEER, CONFIRM)).isEmpty();
    assertThat(venue.deliver(Address.ofClient(1), COMMITTED)).isEmpty();
    assertThat(venue.deliver(LEADER, new Confirm(1, GROUP))).isEmpty();
    assertThat(venue.readEvents(GROUP)).containsExactly(RESERVED);
  }

  @Test
  void stopsOnAContraryOutcome() {
    venue.requestVote(GROUP, 0, 1);
    venue.deliver(LEADER, CONFIRM);
    assertThatThrownBy(() -> venue.deliver(PEER, ABORTED))
        .hasMessage("received ABORT for shard 0, sequence 7, but the ledger has COMMIT");
  }
}
