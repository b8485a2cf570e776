package io.leglock.participant;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.leglock.participant.ledger.LockEvent;
import io.leglock.protocol.group.AbortCode;
import io.leglock.protocol.group.AbortReason;
import io.leglock.protocol.group.Fill;
import io.leglock.protocol.group.GroupId;
import io.leglock.protocol.group.IndexedLeg;
import io.leglock.protocol.group.Leg;
import io.leglock.protocol.group.Side;
import io.leglock.protocol.group.VenueOrder;
import io.leglock.protocol.message.commit.Reserve;
import io.leglock.protocol.message.commit.Vote;
import io.leglock.storage.log.MemoryLog;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The books and the ledger agree, whatever the books return and whatever the disk has lost. */
class BookCallsTest extends GroupScript {
  @Test
  void stopsInsteadOfVotingOnAHoldWithoutFills() {
    venue.liquidity.fillEditor = fills -> List.of();
    assertThatThrownBy(() -> venue.requestVote(GROUP, 0, 1)).hasMessageContaining("do not cover");
  }

  @Test
  void releasesAHoldWithTooManyFillsAndVotesNo() {
    int lots = Leg.MAX_FILL_COUNT + 1;
    venue.liquidity.fillEditor = fills -> Collections.nCopies(lots, new Fill(0, 1, 100));
    VenueOrder order =
        new VenueOrder(
            new GroupId(0, "sweep"),
            List.of(new IndexedLeg(0, new Leg(0, 0, Side.BUY, lots, 100))));
    assertThat(
            venue.deliver(
                LEADER,
                new Reserve(
                    0,
                    GROUP,
                    order,
                    ScriptedVenue.TTL_MS,
                    0,
                    ScriptedVenue.LEASE_MS,
                    List.of(0, 1))))
        .containsExactly(
            new Vote(0, GROUP, new AbortReason(AbortCode.VENUE_REFUSED, 0, 0), List.of()));
    assertThat(venue.liquidity.heldCount).isZero();
    assertThat(venue.readEvents(GROUP)).containsExactly(LockEvent.REJECTED);
  }

  @Test
  void executesARestoredTradeInTheBooksOnce() {
    venue.restart(new MemoryLog());
    venue.completeReplay(GROUP + 1, venue.createExecution(GROUP));
    assertThat(venue.deliver(LEADER, venue.createExecution(GROUP))).containsExactly(COMMITTED);
    assertThat(venue.liquidity.executedCount).isEqualTo(1);
    assertThat(venue.liquidity.heldCount).isZero();

    venue.restart(venue.log.copy());
    venue.completeReplay(GROUP + 1, venue.createExecution(GROUP));
    assertThat(venue.liquidity.executedCount).isZero();
  }
}
