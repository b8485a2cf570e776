package io.leglock.gateway.fix;

import static org.assertj.core.api.Assertions.assertThat;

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
}
