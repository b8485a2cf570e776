package io.leglock.gateway.fix;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Instant;
import org.junit.jupiter.api.Test;

class StartDeadlineTest extends FixGatewayFixture {
  @Test
  void pauseAfterTheAgeCheckCountsTowardTheStartTimeout() throws Exception {
    try (FixPeer peer = openSession("A")) {
      pauseMs.set(1_100);
      peer.runScript("> 35=E|34=2|" + TWO_ORDERS + "; < 66=a");
      assertThat(coordinator.timelyIds).isEmpty();
    }
  }

  @Test
  void waitBehindASequenceGapCountsTowardTheStartTimeout() throws Exception {
    try (FixPeer peer = openSession("A")) {
      peer.runScript("> 35=E|34=3|" + TWO_ORDERS + "; < 35=2|7=2");
      Thread.sleep(1_100);
      peer.runScript("> 35=4|34=2|43=Y|122=NOW|123=Y|36=3; < 66=a");
      assertThat(coordinator.timelyIds).isEmpty();
    }
  }

  @Test
  void resentListWithAFutureTransactTimeDoesNotStart() throws Exception {
    // The lookup for an earlier copy ends 62 s after SendingTime(52).
    String sendingTime = OutgoingMessage.formatTime(Instant.now().minusSeconds(58));
    String transactTime = OutgoingMessage.formatTime(Instant.now().plusSeconds(3_600));
    String orders = TWO_ORDERS.replace("|38=", "|60=" + transactTime + "|38=");
    try (FixPeer peer = openSession("A")) {
      peer.sendMessage("35=E|34=2|97=Y|52=" + sendingTime + "|" + orders);
      assertThat(peer.expectMessage("39=8")).contains("TransactTime(60)", "is ahead");
      assertThat(coordinator.groups).isEmpty();
    }
  }
}
