package io.leglock.gateway.binary;

import static io.leglock.gateway.binary.TierFixture.MILLISECOND_NS;
import static io.leglock.gateway.binary.TierFixture.POLICY;
import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;

import io.leglock.client.GroupResult;
import io.leglock.client.GroupStatus;
import io.leglock.gateway.binary.TierFixture.Client;
import io.leglock.protocol.actor.ConnectionRefusal;
import io.leglock.protocol.group.Group;
import io.leglock.protocol.message.client.ErrorCode;
import io.leglock.protocol.message.client.Submit;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Which gateway a client uses, and how it moves. */
class GatewaySelectionTest {
  private static final Group GROUP = TierFixture.createGroup("A0001", "basket-1");

  private final TierFixture fixture = new TierFixture(1, 2, 3);

  @Test
  void clientsLeaveTheSeedAndSpreadOverTheGatewaysWithOneConnectionEach() {
    Map<List<Integer>, Long> counts = countByGateway(fixture.addConnectedClients(300));

    assertThat(counts).containsOnlyKeys(List.of(List.of(1), List.of(2), List.of(3)));
    assertThat(counts.values()).allMatch(count -> count >= 75);
  }

  @Test
  void anIdleClientSendsOnlyAHelloEveryFewSeconds() {
    Client client = fixture.addConnectedClients(1).get(0);
    client.sentCount = 0;
    fixture.advanceTime(60_000);

    assertThat(client.sentCount).isBetween(15, 30);
    assertThat(client.dialCount).isEqualTo(2);
  }

  @Test
  void aCrashMovesOnlyItsOwnClientsWhichReturnGraduallyAfterTheRestart() {
    List<Client> clients = fixture.addConnectedClients(90);
    List<List<Integer>> before = clients.stream().map(Client::listGateways).toList();
    fixture.gateways.get(1).setDown(true);
    clients.forEach(client -> client.submitGroup(GROUP));
    fixture.advanceTime(100);

    for (int index = 0; index < clients.size(); index++) {
      assertThat(clients.get(index).results).extracting(GroupResult::outcome).doesNotContainNull();
      assertThat(clients.get(index).results).hasSize(1);
      if (!before.get(index).equals(List.of(1))) {
        assertThat(clients.get(index).listGateways()).isEqualTo(before.get(index));
      }
    }
    fixture.advanceTime(20_000);
    fixture.gateways.get(1).setDown(false);
    fixture.advanceTime(3_000);
    assertThat(countByGateway(clients).getOrDefault(List.of(1), 0L))
        .isLessThan(before.stream().filter(List.of(1)::equals).count() / 2);
    fixture.advanceTime(28_000);
    assertThat(clients.stream().map(Client::listGateways)).containsExactlyElementsOf(before);
  }

  @Test
  void aBusyClientMovesToItsStandbyWithoutADial() {
    Client client = fixture.addConnectedClients(1).get(0);
    int first = client.listGateways().get(0);
    submitSteadily(client, 10);
    assertThat(client.listGateways()).containsExactly(first);
    submitSteadily(client, 40);
    assertThat(client.listGateways()).hasSize(2).contains(first);

    client.dialCount = 0;
    client.results.clear();
    fixture.gateways.get(first).setDown(true);
    fixture.advanceTime(1);
    client.submitGroup(GROUP);
    fixture.advanceTime(3);
    assertThat(client.results).extracting(GroupResult::status).containsExactly(GroupStatus.ABORTED);
    assertThat(client.dialCount).isZero();

    submitSteadily(client, 40);
    assertThat(client.listGateways()).hasSize(2);
    fixture.advanceTime(10_000);
    assertThat(client.listGateways()).hasSize(1);
  }

  @Test
  void aStandbyLeavesAGatewayThatFailsOrShutsDown() {
    Client client = fixture.addConnectedClients(1).get(0);
    Integer first = client.listGateways().get(0);
    submitSteadily(client, 40);
    int stopping = findStandby(client, first);
    fixture.getGateway(stopping).beginShutdown();
    fixture.advanceTime(200);
    assertThat(client.listGateways()).containsExactly(first);

    submitSteadily(client, 40);
    int paused = findStandby(client, first);
    fixture.gateways.get(paused).pauseFor(60_000);
    submitSteadily(client, 40);
    submitSteadily(client, 40);
    assertThat(findStandby(client, first)).isNotIn(stopping, paused);
    assertThat(fixture.arrivals).allMatch(arrival -> arrival.gateway() == first);
  }

  private static int findStandby(Client client, int gateway) {
    assertThat(client.listGateways()).hasSize(2);
    return client.listGateways().stream().filter(index -> index != gateway).findAny().orElseThrow();
  }

  /** Submits for 10 s. */
  private void submitSteadily(Client client, int groupsPerSecond) {
    for (int count = 0; count < 10 * groupsPerSecond; count++) {
      client.submitGroup(GROUP);
      fixture.advanceTime(1_000 / groupsPerSecond);
    }
  }

  @Test
  void anAddedGatewayTakesItsShareAndADrainedOneLosesAll() {
    List<Client> clients = fixture.addConnectedClients(200);
    fixture.updateConfiguration(POLICY, 1, 2, 3, 4);
    fixture.advanceTime(1_000);
    assertThat(countByGateway(clients).get(List.of(4))).isBetween(30L, 70L);

    fixture.updateConfiguration(POLICY);
    fixture.advanceTime(1_000);
    assertThat(countByGateway(clients)).containsOnlyKeys(List.of(List.of(0)));
  }

  @Test
  void aDrainLetsAnOpenRequestFinishOnItsGateway() {
    Client client = fixture.addConnectedClients(1).get(0);
    fixture.lane.pauseFor(300);
    client.submitGroup(GROUP);
    fixture.updateConfiguration(POLICY, 4);
    fixture.advanceTime(2_000);

    assertThat(fixture.arrivals).hasSize(1);
    assertThat(client.results).extracting(GroupResult::status).containsExactly(GroupStatus.ABORTED);
    assertThat(client.listGateways()).containsExactly(4);
  }

  @Test
  void aClientLeavesAPausedGatewayWithinItsStartTimeout() {
    Client client = fixture.addConnectedClients(1).get(0);
    client.getGateway().pauseFor(10_000);
    client.submitGroup(GROUP);
    fixture.advanceTime(300);

    assertThat(client.results).extracting(GroupResult::status).containsExactly(GroupStatus.ABORTED);
  }

  @Test
  void aClientThatOnlyReadsPagesWaitsForATcpRetransmission() {
    Client client = fixture.addConnectedClients(1).get(0);
    List<Integer> first = client.listGateways();
    client.getGateway().pauseFor(60_000);
    client.readFeedPage();
    fixture.advanceTime(2_500);
    assertThat(client.listGateways()).isEqualTo(first);

    fixture.advanceTime(1_000);
    assertThat(client.listGateways()).isNotEqualTo(first);
  }

  @Test
  void aClientLeavesAGatewayThatLosesItsLeaseOrShutsDown() {
    Client client = fixture.addConnectedClients(1).get(0);
    int first = client.listGateways().get(0);
    fixture.getGateway(first).setPolicyExpiry(0);
    fixture.advanceTime(1_000);
    int second = client.listGateways().get(0);
    fixture.getGateway(second).beginShutdown();
    fixture.advanceTime(3_000);
    client.submitGroup(GROUP);
    fixture.advanceTime(10);

    assertThat(second).isNotEqualTo(first);
    assertThat(fixture.arrivals.get(0).gateway()).isNotIn(first, second);
  }

  @Test
  void aClientUsesAnEmbeddedGatewayIfNoOtherAnswers() {
    Client client = fixture.addConnectedClients(1).get(0);
    List.of(1, 2, 3).forEach(index -> fixture.gateways.get(index).setDown(true));
    client.submitGroup(GROUP);
    fixture.advanceTime(100);

    assertThat(fixture.arrivals).extracting(TierFixture.Arrival::gateway).containsExactly(0);
  }

  @Test
  void aDistantClientSendsEachGroupOnce() {
    Client client = fixture.addClient("trader");
    client.oneWayDelayNs = 260 * MILLISECOND_NS;
    fixture.advanceTime(5_000);
    client.submitGroup(GROUP);
    fixture.advanceTime(30_000);

    assertThat(client.results).extracting(GroupResult::status).containsExactly(GroupStatus.ABORTED);
    assertThat(client.dialCount).isEqualTo(2);
    assertThat(fixture.arrivals).hasSize(1);
    TierFixture.Arrival arrival = fixture.arrivals.get(0);
    assertThat(((Submit) arrival.request()).startDeadlineNs() - arrival.laneNs())
        .isBetween(470 * MILLISECOND_NS, 740 * MILLISECOND_NS);
  }

  @ParameterizedTest
  @CsvSource({"false, 2", "true, 1"})
  void aClientOpensFewConnectionsWhileAllGatewaysAreSlowToAccept(
      boolean hasDialBacklog, int expectedCount) {
    Client client = fixture.addConnectedClients(1).get(0);
    client.hasDialBacklog = hasDialBacklog;
    fixture.gateways.forEach(gateway -> gateway.pauseFor(2_900));
    client.getGateway().setDown(true);
    fixture.advanceTime(2_800);

    assertThat(client.listGateways()).hasSize(expectedCount);
  }

  @Test
  void anIdleClientBacksOffWhileEveryGatewayIsDown() {
    Client client = fixture.addConnectedClients(1).get(0);
    fixture.gateways.forEach(gateway -> gateway.setDown(true));
    fixture.advanceTime(10_000);
    client.dialCount = 0;
    fixture.advanceTime(10_000);
    assertThat(client.dialCount).isBetween(10, 20);

    fixture.gateways.forEach(gateway -> gateway.setDown(false));
    client.submitGroup(GROUP);
    fixture.advanceTime(300);
    assertThat(client.results).extracting(GroupResult::status).containsExactly(GroupStatus.ABORTED);
  }

  @ParameterizedTest
  @CsvSource({
    "INCOMPATIBLE_VERSION, INVALID",
    "TOO_MANY_CONNECTIONS, OVERLOADED",
    "TLS_FAILURE, NO_QUORUM"
  })
  void aRefusedConnectionNamesItsCause(ConnectionRefusal refusal, ErrorCode expectedCode) {
    fixture.gateways.get(0).refusal = refusal;
    Client client = fixture.addClient("trader");
    client.submitGroup(GROUP);
    fixture.advanceTime(1_001);

    assertThat(client.results.get(0).errorCode()).isEqualTo(expectedCode);
    assertThat(client.results.get(0).detail()).isEqualTo("the connection was refused: why");
    assertThat(client.dialCount).isLessThanOrEqualTo(3);
  }

  private static Map<List<Integer>, Long> countByGateway(List<Client> clients) {
    return clients.stream().collect(groupingBy(Client::listGateways, counting()));
  }
}
