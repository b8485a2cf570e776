package io.leglock.participant;

import static io.leglock.participant.ledger.LockEvent.EXECUTED;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.leglock.protocol.message.session.ReplayRequest;
import io.leglock.storage.log.MemoryLog;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/**
 * The venue's watermark has passed {@code GROUP}, of which its ledger has no event. A recovery then
 * stores that group as committed, and refuses this ledger.
 */
class RefusedLedgerTest extends GroupScript {
  private static final long WATERMARK = 2_000;

  @BeforeEach
  void advanceWatermarkPastTheGroup() {
    venue.advanceMs(100);
    venue.sendLogon(0, WATERMARK);
    venue.advanceMs(100);
  }

  @Test
  void restoresTheRecoveredLegOnAnEmptyDisk() {
    restartAndReplay(new MemoryLog());

    assertThat(venue.readEvents(GROUP)).containsExactly(EXECUTED);
  }

  @Test
  @ExpectedToFail(
      value = "journal/bugs/halt-hides-recovered-leg.md: the group precedes the replayed range",
      withExceptions = AssertionError.class)
  void stopsOrRestoresTheRecoveredLegOnTheRefusedLedger() {
    Throwable refusal = catchThrowable(() -> restartAndReplay(venue.log.crash()));

    if (refusal == null) {
      assertThat(venue.readEvents(GROUP)).containsExactly(EXECUTED);
    } else if (!String.valueOf(refusal.getMessage()).contains("abandoned history")) {
      throw new IllegalStateException("the restart failed for another reason", refusal);
    }
  }

  /** Like a shard, it replays the execution only if the venue's request covers its sequence. */
  private void restartAndReplay(MemoryLog log) {
    venue.restart(log);
    ReplayRequest request = venue.lastReplayRequest;
    if (GROUP >= request.watermark() || request.pendingSequences().contains(GROUP)) {
      venue.completeReplay(WATERMARK, venue.createExecution(GROUP));
    } else {
      venue.completeReplay(WATERMARK);
    }
  }
}
