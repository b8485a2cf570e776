package io.leglock.participant;

import static io.leglock.participant.ScriptedVenue.LEADER;
import static org.assertj.core.api.Assertions.assertThat;

import io.leglock.protocol.message.session.Logon;
import io.leglock.protocol.message.session.TermStart;
import io.leglock.protocol.message.session.WatermarkExceptions;
import java.util.List;
import org.junit.jupiter.api.Test;

/**
 * The term that a venue reports, by which a cold start tells a lost group from an uncommitted one.
 */
class AssigningTermTest {
  private static final TermStart TRADING_TERM = new TermStart(5, 100);

  private final ScriptedVenue venue = new ScriptedVenue(0);

  @Test
  void termCountsFromItsFirstSequenceNumberOn() {
    sendLogon(TRADING_TERM, 100);
    assertThat(venue.participant.findAssigningTerm(0)).isEqualTo(TermStart.NONE);

    venue.requestVote(100, 0, 1);

    assertThat(venue.participant.findAssigningTerm(0)).isEqualTo(TRADING_TERM);
  }

  @Test
  void termOutlastsRestartsAndTheLogonsOfDeposedAndIdleLeaders() {
    sendLogon(TRADING_TERM, 100);
    venue.requestVote(100, 0, 1);

    for (TermStart other : List.of(new TermStart(4, 0), new TermStart(5, 101))) {
      venue.restart(venue.log.crash());
      sendLogon(other, 0);
      venue.restart(venue.log.crash());

      assertThat(venue.participant.findAssigningTerm(0)).isEqualTo(TRADING_TERM);
    }
  }

  private void sendLogon(TermStart start, long watermark) {
    venue.deliver(
        LEADER,
        new Logon(
            0,
            start.term(),
            0,
            watermark,
            WatermarkExceptions.NONE,
            List.of(),
            ScriptedVenue.NODES,
            0,
            1,
            0,
            start.sequence()));
  }
}
