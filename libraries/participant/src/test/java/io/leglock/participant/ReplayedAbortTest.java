package io.leglock.participant;

import static io.leglock.participant.ScriptedVenue.LEADER;
import static org.assertj.core.api.Assertions.assertThat;

import io.leglock.participant.ledger.LockEvent;
import io.leglock.protocol.message.session.ReplayPage;
import io.leglock.protocol.message.session.ReplayRequest;
import java.util.List;
import org.junit.jupiter.api.Test;

class ReplayedAbortTest extends GroupScript {
  @Test
  void releasesTheLockOfAnAbortedGroupBeforeTheReplayIsComplete() {
    venue.requestVote(GROUP, 0, 1);
    venue.requestVote(GROUP + 1, 0, 1);
    venue.restart(venue.log.crash());
    ReplayRequest request = venue.lastReplayRequest;
    List<Long> abortedSequences = List.of(GROUP, GROUP + 2);
    venue.deliver(
        LEADER,
        new ReplayPage(
            0,
            request.incarnation(),
            request.position(),
            1,
            999,
            999,
            0,
            List.of(),
            List.of(),
            false,
            abortedSequences,
            0));

    assertThat(venue.readEvents(GROUP)).endsWith(LockEvent.EXPIRED);
    assertThat(venue.readEvents(GROUP + 1)).endsWith(LockEvent.IN_DOUBT);
    assertThat(venue.participant.isAccepting(0)).isFalse();
  }
}
