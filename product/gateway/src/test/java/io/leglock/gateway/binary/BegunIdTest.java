package io.leglock.gateway.binary;

import static io.leglock.gateway.binary.TierFixture.ABORT;
import static io.leglock.gateway.binary.TierFixture.MILLISECOND_NS;
import static org.assertj.core.api.Assertions.assertThat;

import io.leglock.client.GroupResult;
import io.leglock.gateway.binary.TierFixture.Client;
import io.leglock.protocol.group.Group;
import io.leglock.protocol.message.client.ErrorCode;
import io.leglock.protocol.message.client.Redirect;
import io.leglock.protocol.message.client.Rejection;
import io.leglock.protocol.message.client.SubmitReply;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Rule C2: the shard has the ID's outcome and no outage, so no hop may refuse the ID. */
class BegunIdTest {
  private static final Group GROUP = TierFixture.createGroup("A0001", "basket-1");

  private final TierFixture fixture = new TierFixture(1, 2);
  private final Client client = fixture.addConnectedClients(1).get(0);

  /** A leader redirects so during a handover, and when it needs the caller's token again. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void oneLateAnswerWithoutALeaderIsNoOutage(boolean isRedirect) {
    fixture.responder =
        request -> {
          if (fixture.arrivals.size() > 1) {
            return new SubmitReply(request.requestId(), ABORT);
          }
          return isRedirect
              ? new Redirect(request.requestId(), 0, -1)
              : new Rejection(request.requestId(), ErrorCode.NO_QUORUM, "unknown token");
        };
    fixture.gateways.forEach(gateway -> gateway.pauseFor(1_200));

    assertThatSubmissionGetsOutcome();
  }

  @Test
  void handoverAtTheStartDeadlineIsNoOutage() {
    long handoverEndNs = fixture.nowNs + 1_300 * MILLISECOND_NS;
    fixture.responder =
        request ->
            fixture.nowNs < handoverEndNs
                ? new Redirect(request.requestId(), 0, -1)
                : new SubmitReply(request.requestId(), ABORT);
    fixture.gateways.forEach(gateway -> gateway.pauseFor(900));

    assertThatSubmissionGetsOutcome();
  }

  @Test
  void namedLeaderEndsAConfirmedOutage() {
    long lookupNs = fixture.nowNs + 2_000 * MILLISECOND_NS;
    fixture.responder =
        request ->
            fixture.nowNs < lookupNs
                ? new Redirect(
                    request.requestId(),
                    0,
                    fixture.nowNs < lookupNs - 1_100 * MILLISECOND_NS ? -1 : 0)
                : new SubmitReply(request.requestId(), ABORT);

    assertThatSubmissionGetsOutcome();
  }

  @Test
  void repeatedFailuresOfOtherGatewaysAreNoOutageWhileOneIsSlowToAccept() {
    TierFixture.Peer current = client.getGateway();
    TierFixture.Peer slow = fixture.gateways.get(current.equals(fixture.gateways.get(1)) ? 2 : 1);
    slow.pauseFor(4_000);
    fixture.gateways.forEach(gateway -> gateway.setDown(!gateway.equals(slow)));
    fixture.advanceTime(10);

    assertThatSubmissionGetsOutcome();
  }

  @Test
  void gatewayThatAnswersSlowlyIsNotSilent() {
    // A first clock sample with such a round trip takes a second Hello.
    client.oneWayDelayNs = 1_400 * MILLISECOND_NS;
    client.closeConnection(client.getGateway().address);
    fixture.advanceTime(10);

    assertThatSubmissionGetsOutcome();
  }

  @Test
  void pauseOfTheClientIsNoSilenceOfItsGateways() {
    fixture.gateways.forEach(gateway -> gateway.pauseFor(6_500));
    client.closeConnection(client.getGateway().address);
    fixture.advanceTime(10);
    client.submitGroup(GROUP);
    fixture.advanceTime(100);
    client.pauseFor(6_000);

    assertThatOutcomeArrives();
  }

  @Test
  void pauseOfTheGatewayIsNoSilenceOfTheShard() {
    TierFixture.Peer gateway = client.getGateway();
    fixture.gateways.forEach(other -> other.setDown(!other.equals(gateway)));
    fixture.lane.pauseFor(6_500);
    gateway.closeConnection(fixture.lane.address);
    fixture.advanceTime(10);
    client.submitGroup(GROUP);
    fixture.advanceTime(100);
    gateway.pauseFor(6_000);
    client.pauseFor(6_000);

    assertThatOutcomeArrives();
  }

  @Test
  void silenceOfEveryGatewayIsStillAnOutage() {
    fixture.gateways.forEach(gateway -> gateway.pauseFor(60_000));
    client.closeConnection(client.getGateway().address);
    fixture.advanceTime(15_000);
    client.submitGroup(GROUP);
    fixture.advanceTime(1_001);

    assertThat(client.results).singleElement().matches(GroupResult::isRefusedWithoutLookup);
  }

  private void assertThatSubmissionGetsOutcome() {
    client.submitGroup(GROUP);
    assertThatOutcomeArrives();
  }

  private void assertThatOutcomeArrives() {
    fixture.advanceTime(12_000);
    assertThat(client.results).extracting(GroupResult::outcome).containsExactly(ABORT);
  }
}
