package io.leglock.participant;

import static org.assertj.core.api.Assertions.assertThat;

import io.leglock.participant.ledger.LockEvent;
import io.leglock.protocol.group.AbortCode;
import io.leglock.storage.log.MemoryLog;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The books and the ledger agree, whatever the books return and whatever the disk has lost. */
class BookCallsTest extends GroupScript {
  @Test
  void releasesAHoldWithoutFillsAndVotesNo() {
    venue.liquidity.fillEditor = fills -> List.of();
    assertThat(venue.requestVote(GROUP, 0, 1)).isEqualTo(AbortCode.VENUE_REFUSED);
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
