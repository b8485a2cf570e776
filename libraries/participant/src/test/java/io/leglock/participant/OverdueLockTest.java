package io.leglock.participant;

import static org.assertj.core.api.Assertions.assertThat;

import io.leglock.protocol.cluster.OverdueLock;
import io.leglock.protocol.group.TradeDates;
import java.time.LocalDate;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The lock history states no outcome that the venue does not know. */
class OverdueLockTest extends GroupScript {
  @Test
  void reportsADiscardedLockAsUnknown() {
    venue.tradeDate = LocalDate.of(2027, 1, 8);
    venue.requestVote(GROUP, 0, 1);
    venue.restart(venue.log.copy());
    venue.advanceMs(4_000);
    venue.droppedEpochDays = List.of(TradeDates.toEpochDay(venue.tradeDate));
    venue.completeReplay(GROUP + 1);
    venue.deliver(LEADER, FORGOTTEN);
    venue.advanceMs(2_000);
    assertThat(venue.participant.getOverdueLocks().drainChanges())
        .extracting(OverdueLock::state)
        .containsExactly(OverdueLock.State.IN_DOUBT, OverdueLock.State.UNKNOWN);
  }
}
