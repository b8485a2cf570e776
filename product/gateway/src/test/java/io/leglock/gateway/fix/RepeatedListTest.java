package io.leglock.gateway.fix;

import static org.assertj.core.api.Assertions.assertThat;

import io.leglock.gateway.stream.PollingShardClient;
import io.leglock.protocol.group.Group;
import io.leglock.protocol.group.GroupId;
import io.leglock.protocol.group.Leg;
import io.leglock.protocol.group.Side;
import io.leglock.protocol.market.Markets;
import io.leglock.protocol.metrics.Metrics;
import java.math.BigDecimal;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** No reply to a later copy of a list contradicts the outcome of the first. */
class RepeatedListTest extends FixGatewayFixture {
  private static final String COMMIT_SCRIPT =
      "> 35=E|34=2|" + TWO_ORDERS + "; < 39=2; < 39=2; < 35=N|431=6";
  private static final String CHANGED_ORDERS = TWO_ORDERS.replace("11=a", "11=b") + "|20010=60";

  @BeforeEach
  void compareResubmissions() {
    coordinator.resubmissionMarkets = Markets.NUMBERED;
  }

  @Test
  void gatewayWithARevokedTokenRejectsNoOrder() throws Exception {
    try (FixPeer peer = openSession("A")) {
      coordinator.isTokenRevoked = true;
      peer.sendMessage("35=E|34=2|" + TWO_ORDERS);
      assertThat(peer.expectMessage("35=N|431=5")).contains("may have");
    }
  }

  @Test
  void conflictingCopyLeavesNoClientOrderIds() throws Exception {
    List<Leg> legs =
        List.of(new Leg(0, 1, Side.BUY, 1, 10_000), new Leg(1, 1, Side.SELL, 1, 10_000));
    client
        .trySubmitOnBehalfOf(
            "other",
            new Group(new GroupId(7, "a"), legs, BigDecimal.valueOf(50)),
            Duration.ofSeconds(30))
        .join();
    try (FixPeer peer = openSession("A")) {
      peer.runScript("> 35=E|34=2|" + CHANGED_ORDERS + "; < 35=N|431=6|11=a-1|11=a-2");
      peer.runScript("> 35=M|34=3|66=a; < 35=N|431=6|11=a-1|11=a-2");
      peer.runScript("> 35=E|34=4|97=Y|" + TWO_ORDERS + "|59=0|20010=50; < 35=N|431=6");
    }
  }

  @Test
  void gatewayThatStartedTheListRejectsTheNewOrdersOfAChangedCopy() throws Exception {
    try (FixPeer peer = openSession("A")) {
      peer.runScript(COMMIT_SCRIPT);
      peer.sendMessage("35=E|34=3|" + CHANGED_ORDERS);
      peer.runScript("< 11=b1|39=8; < 11=b2|39=8; < 35=N|431=6|11=a1|11=a2");
    }
  }

  @Test
  void anotherGatewayReportsTheClientOrderIdsThatStartedTheList() throws Exception {
    try (FixPeer peer = openSession("A")) {
      peer.runScript(COMMIT_SCRIPT);
      coordinator.submissions.drainPermits();
      peer.sendMessage(
          "35=E|34=3|" + TWO_ORDERS.replace("66=a", "66=hold").replace("11=a", "11=h"));
      coordinator.submissions.acquire();
    }
    gateway.close();
    gateway =
        new FixGateway(
            settings,
            client,
            PollingShardClient.createHub(client, coordinator.topology.shards().size()),
            new Metrics());
    try (FixPeer peer = openSession("A")) {
      peer.runScript("> 35=M|34=2|66=a; < 35=N|431=6|11=a1|11=a2");
      peer.runScript("> 35=M|34=3|66=hold; < 35=N|431=3|11=h1|11=h2");
      peer.sendMessage("35=E|34=4|" + CHANGED_ORDERS);
      peer.runScript("< 11=b1|39=8; < 11=b2|39=8; < 35=N|431=6|11=a1|11=a2");
    }
  }

  @Test
  void unknownResultShowsNoPendingOrderAfterTheOutcome() throws Exception {
    try (FixPeer peer = openSession("A")) {
      peer.runScript(COMMIT_SCRIPT);
      hasLease = false;
      peer.sendMessage("35=E|34=3|" + TWO_ORDERS);
      assertThat(peer.expectMessage("35=N|431=5|73=0")).contains("444=UNKNOWN");
    }
  }

  @Test
  void refusalWithoutALookupSaysSo() throws Exception {
    try (FixPeer peer = openSession("A")) {
      hasLease = false;
      peer.sendMessage("35=E|34=2|" + TWO_ORDERS);
      peer.sendMessage(
          "35=E|34=3|" + TWO_ORDERS.replace("11=a", "11=b").replace("A0007", "new-account"));
      for (int index = 0; index < 2; index++) {
        assertThat(peer.expectMessage("35=N|431=5|73=0"))
            .contains("REFUSED: NO_QUORUM", "not looked up");
      }
    }
  }

  @Test
  void listWaitsForTheConfigLease() throws Exception {
    try (FixPeer peer = openSession("A")) {
      failsNextLeaseCheck.set(true);
      peer.runScript(COMMIT_SCRIPT);
      assertThat(failsNextLeaseCheck).isFalse();
    }
  }
}
