package io.leglock.gateway.binary;

import static io.leglock.gateway.binary.TierFixture.ABORT;
import static io.leglock.gateway.binary.TierFixture.MILLISECOND_NS;
import static org.assertj.core.api.Assertions.assertThat;

import io.leglock.client.ClientActor;
import io.leglock.client.GroupResult;
import io.leglock.client.GroupStatus;
import io.leglock.gateway.binary.TierFixture.Arrival;
import io.leglock.gateway.binary.TierFixture.Client;
import io.leglock.gateway.binary.TierFixture.Peer;
import io.leglock.protocol.access.AccessPolicy;
import io.leglock.protocol.access.AccountRange;
import io.leglock.protocol.access.Grant;
import io.leglock.protocol.access.Role;
import io.leglock.protocol.actor.Actor;
import io.leglock.protocol.actor.Address;
import io.leglock.protocol.group.Group;
import io.leglock.protocol.group.Provenance;
import io.leglock.protocol.group.Submitter;
import io.leglock.protocol.message.Message;
import io.leglock.protocol.message.client.ErrorCode;
import io.leglock.protocol.message.client.ForwardedRequest;
import io.leglock.protocol.message.client.Halt;
import io.leglock.protocol.message.client.HaltRequest;
import io.leglock.protocol.message.client.RecoveryRequest;
import io.leglock.protocol.message.client.Redirect;
import io.leglock.protocol.message.client.Rejection;
import io.leglock.protocol.message.client.StatusQuery;
import io.leglock.protocol.message.client.StatusReply;
import io.leglock.protocol.message.client.Submit;
import io.leglock.protocol.message.client.SubmitReply;
import io.leglock.protocol.message.client.WaiverRequest;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The rules that hold across both hops. */
class ForwardingTest {
  private static final Group GROUP = TierFixture.createGroup("A0001", "basket-1");

  private final TierFixture fixture = new TierFixture(1, 2);
  private final Client client = fixture.addConnectedClients(1).get(0);

  @Test
  void forwardsTheTokenNameTheCallIdAndTheStartDeadline() {
    fixture.responder =
        request ->
            new SubmitReply(
                request.requestId(),
                ABORT.withProvenance(new Provenance(1, ((Submit) request).submitter())));
    long deadlineNs = fixture.lane.getClockNs() + 1_000 * MILLISECOND_NS;
    GroupResult result = submitAndWait(10);

    assertThat(result.replayed()).isFalse();
    assertThat(result.outcome().getSubmittedBy()).isEqualTo("desk");
    assertThat(getSubmit(0).startDeadlineNs())
        .isBetween(deadlineNs - 5 * MILLISECOND_NS, deadlineNs);
  }

  @Test
  void presentsATokenOnceAndAgainAfterARedirect() {
    fixture.responder = request -> new SubmitReply(request.requestId(), ABORT);
    client.submitGroup(GROUP);
    client.submitGroup(TierFixture.createGroup("A0001", "basket-2"));
    fixture.advanceTime(10);
    assertThat(fixture.arrivals).hasSize(2);
    assertThat(fixture.submitTokens).containsExactly("trader");

    fixture.responder =
        request ->
            fixture.submitTokens.size() == 1
                ? new Redirect(request.requestId(), 0, -1)
                : new SubmitReply(request.requestId(), ABORT);
    client.submitGroup(TierFixture.createGroup("A0001", "basket-3"));
    fixture.advanceTime(900);

    assertThat(fixture.submitTokens).containsExactly("trader", "trader");
    assertThat(client.results)
        .extracting(GroupResult::outcome)
        .containsExactly(ABORT, ABORT, ABORT);
  }

  @Test
  void aTraderMayNotNameASubmitter() {
    List<Message> replies = recordReplies();
    client.send(
        client.getGateway().address,
        new Submit(1, GROUP, Long.MAX_VALUE, false, new Submitter("desk", 0)));
    fixture.advanceTime(10);

    assertThat(fixture.arrivals).isEmpty();
    assertThat(replies)
        .contains(
            new Rejection(
                1,
                ErrorCode.FORBIDDEN,
                "token \"desk\" may not submit on behalf of another token"));
  }

  @Test
  void passesOnARefusalWithItsLookup() {
    fixture.responder = request -> new Rejection(request.requestId(), ErrorCode.HALTED, "on", true);
    GroupResult result = submitAndWait(10);

    assertThat(result.errorCode()).isEqualTo(ErrorCode.HALTED);
    assertThat(result.lookedUp()).isTrue();
  }

  @Test
  void rejectsAReadersChangesWithoutAskingALane() {
    Grant reader = new Grant("desk", List.of(AccountRange.ALL), Role.READER);
    fixture.updateConfiguration(
        new AccessPolicy(Map.of(AccessPolicy.hashToken("trader"), reader), List.of()), 1, 2);
    fixture.advanceTime(1_000);
    List<Message> replies = recordReplies();

    client.send(
        client.getGateway().address,
        new Submit(1, GROUP, Long.MAX_VALUE, false, new Submitter("", 0)));
    client.send(
        client.getGateway().address,
        new HaltRequest(2, 0, HaltRequest.Action.ON, new Halt(1, 0), 0, ""));
    fixture.advanceTime(10);

    assertThat(replies)
        .filteredOn(Rejection.class::isInstance)
        .extracting(reply -> ((Rejection) reply).detail())
        .containsExactly(
            "token \"desk\" has the role reader, which may not trade",
            "token \"desk\" has the role reader, which may not change a kill switch");
    assertThat(fixture.arrivals).isEmpty();
  }

  @Test
  void rejectsAnotherAccountWithoutAskingALane() {
    client.submitGroup(TierFixture.createGroup("A0002", "basket-1"));
    client.readStatus(TierFixture.createGroup("A0002", "basket-1"), ClientActor.ANY_NODE);
    fixture.advanceTime(10);

    assertThat(client.results)
        .extracting(GroupResult::detail)
        .containsExactly(
            "token \"desk\" does not cover account A0002",
            "token \"desk\" does not cover account A0002");
    assertThat(fixture.arrivals).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void retainsNoLargeRequestOfATrader(boolean hasLease) {
    Peer gateway = client.getGateway();
    ((GatewayActor) gateway.actor).setPolicyExpiry(hasLease ? Actor.NO_DEADLINE : 0);
    List<Message> replies = recordReplies();
    String name = "x".repeat(Submitter.MAX_NAME_LENGTH + 1);
    List.of(
            new Submit(1, GROUP, Long.MAX_VALUE, false, new Submitter(name, 0)),
            new HaltRequest(2, 0, HaltRequest.Action.READ, new Halt(-1, 0), 0, name),
            new WaiverRequest(3, 0, List.of(0)),
            new RecoveryRequest(4, 0, false, null, 0, List.of(GROUP.id())))
        .forEach(request -> client.send(gateway.address, request));
    fixture.advanceTime(10);

    assertThat(fixture.arrivals).isEmpty();
    ErrorCode callCode = hasLease ? ErrorCode.FORBIDDEN : ErrorCode.NO_QUORUM;
    assertThat(replies)
        .filteredOn(Rejection.class::isInstance)
        .extracting(reply -> ((Rejection) reply).code())
        .containsExactly(
            ErrorCode.INVALID, hasLease ? ErrorCode.INVALID : callCode, callCode, callCode);
  }

  @Test
  void forwardsAPinnedReadWithTheCallersToken() {
    fixture.responder = request -> new StatusReply(request.requestId(), GROUP, ABORT);
    client.readStatus(GROUP, 0);
    fixture.advanceTime(10);

    ForwardedRequest forwarded = (ForwardedRequest) fixture.arrivals.get(0).request();
    assertThat(forwarded.token()).isEqualTo("trader");
    assertThat(((StatusQuery) forwarded.body()).node()).isZero();
    assertThat(client.results).extracting(GroupResult::outcome).containsExactly(ABORT);
  }

  @Test
  void refusesAtTheStartTimeoutWhileTheShardHasNoLeader() {
    fixture.responder = request -> new Redirect(request.requestId(), 0, -1);
    GroupResult result = submitAndWait(1_002);

    assertThat(result.status()).isEqualTo(GroupStatus.REFUSED);
    assertThat(result.errorCode()).isEqualTo(ErrorCode.NO_QUORUM);
    assertThat(result.detail()).isEqualTo("the shard had no reachable leader before the timeout");
  }

  @Test
  void aLostLinkToTheLeaderIsNeverARefusal() {
    fixture.responder = request -> null;
    client.submitGroup(GROUP);
    fixture.advanceTime(10);
    fixture.lane.setDown(true);
    fixture.advanceTime(11_000);

    assertThat(client.results).extracting(GroupResult::status).containsExactly(GroupStatus.UNKNOWN);
  }

  @Test
  void aGatewaysCrashIsNeverARefusalAndTheRetryNeedsAnOutcome() {
    fixture.responder = request -> null;
    client.submitGroup(GROUP);
    fixture.advanceTime(10);
    client.getGateway().setDown(true);
    fixture.responder =
        request ->
            ((Submit) request).needsOutcome()
                ? new SubmitReply(request.requestId(), ABORT)
                : new Rejection(request.requestId(), ErrorCode.OVERLOADED, "full", true);
    fixture.advanceTime(3_000);

    assertThat(client.results).extracting(GroupResult::outcome).containsExactly(ABORT);
  }

  @Test
  void aClientsRetriesShareOneRequestWhichCanStillBeRefused() {
    fixture.responder = request -> null;
    client.submitGroup(GROUP);
    fixture.advanceTime(1_400);
    assertThat(client.submitCount).isEqualTo(1);
    fixture.advanceTime(500);
    assertThat(client.submitCount).isEqualTo(2);
    assertThat(fixture.arrivals.stream().map(arrival -> arrival.request().requestId() >>> 16))
        .as("the sequence numbers of the gateway's attempts")
        .containsOnly(1L);

    for (Arrival arrival : fixture.arrivals) {
      fixture.answerArrival(
          arrival, new Rejection(arrival.request().requestId(), ErrorCode.HALTED, "on", true));
    }
    fixture.advanceTime(10);
    assertThat(client.results).extracting(GroupResult::errorCode).containsExactly(ErrorCode.HALTED);
  }

  @Test
  void differentGroupsWithConsecutiveRequestIdsAreNotMerged() {
    fixture.responder = request -> null;
    for (int requestId = 1; requestId <= 2; requestId++) {
      Group group = TierFixture.createGroup("A0001", "basket-" + requestId);
      client.send(
          client.getGateway().address,
          new Submit(requestId, group, Long.MAX_VALUE, false, new Submitter("", 0)));
    }
    fixture.advanceTime(10);

    assertThat(List.of(getSubmit(0), getSubmit(1)))
        .extracting(submit -> submit.group().id().text())
        .containsExactly("basket-1", "basket-2");
  }

  @Test
  void aKnownIdGetsItsOutcomeAlthoughTheLinkToItsLeaderIsSlow() {
    submitAndWait(10);
    fixture.lane.pauseFor(4_000);
    fixture.gateways.forEach(gateway -> gateway.closeConnection(fixture.lane.address));
    fixture.advanceTime(10);

    assertThat(submitAndWait(4_500).outcome()).isEqualTo(ABORT);
    Arrival resubmission = fixture.arrivals.get(1);
    assertThat(getSubmit(1).startDeadlineNs()).isLessThan(resubmission.laneNs());
  }

  @Test
  void aKnownIdGetsItsOutcomeAlthoughTheNextGatewayIsSlowToAccept() {
    submitAndWait(10);
    fixture.gateways.forEach(gateway -> gateway.pauseFor(3_000));
    client.getGateway().setDown(true);
    fixture.advanceTime(10);

    assertThat(submitAndWait(3_500).outcome()).isEqualTo(ABORT);
  }

  @Test
  void aSubmissionThatNoLeaderLooksUpEndsAsUnknown() {
    fixture.responder = request -> new Redirect(request.requestId(), 0, 0);

    assertThat(submitAndWait(11_100).status()).isEqualTo(GroupStatus.UNKNOWN);
  }

  @Test
  void refusesAtTheStartTimeoutIfEveryGatewayIsDown() {
    fixture.gateways.forEach(gateway -> gateway.setDown(true));
    fixture.advanceTime(10);

    assertThat(submitAndWait(1_001).isRefusedWithoutLookup()).isTrue();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void withoutALeaseNothingStartsAndOnlyAnUnknownIdIsRefused(boolean isKnown) {
    for (int index = 0; index < TierFixture.GATEWAY_COUNT; index++) {
      fixture.getGateway(index).setPolicyExpiry(0);
    }
    fixture.advanceTime(5_000);
    fixture.responder =
        request ->
            isKnown
                ? new SubmitReply(request.requestId(), ABORT)
                : new Rejection(request.requestId(), ErrorCode.START_TIMEOUT, "late", true);

    assertThat(submitAndWait(11_100).errorCode())
        .isEqualTo(isKnown ? ErrorCode.UNKNOWN : ErrorCode.NO_QUORUM);
    for (Arrival arrival : fixture.arrivals) {
      assertThat(((Submit) arrival.request()).needsOutcome()).isFalse();
      assertThat(((Submit) arrival.request()).startDeadlineNs()).isLessThan(arrival.laneNs());
    }
  }

  @Test
  void aRevokedTokenStopsAtOnceAndSoDoTheRetriesOfItsRequests() {
    fixture.responder = request -> new Redirect(request.requestId(), 0, -1);
    client.submitGroup(GROUP);
    fixture.advanceTime(10);
    fixture.updateConfiguration(new AccessPolicy(Map.of(), List.of()), 1, 2);
    fixture.advanceTime(1_000);
    submitAndWait(1_000);

    assertThat(fixture.arrivals).hasSize(1);
    assertThat(client.results)
        .extracting(GroupResult::errorCode)
        .containsExactly(ErrorCode.UNKNOWN, ErrorCode.UNAUTHENTICATED);
  }

  @Test
  void aRejectedServiceTokenIsNotReportedAsTheClients() {
    fixture.responder =
        request -> new Rejection(request.requestId(), ErrorCode.UNAUTHENTICATED, "unknown");

    assertThat(submitAndWait(11_100).errorCode()).isIn(ErrorCode.NO_QUORUM, ErrorCode.UNKNOWN);
  }

  private GroupResult submitAndWait(long durationMs) {
    int resultCount = client.results.size();
    client.submitGroup(GROUP);
    fixture.advanceTime(durationMs);
    assertThat(client.results).hasSize(resultCount + 1);
    return client.results.get(resultCount);
  }

  private Submit getSubmit(int index) {
    return (Submit) fixture.arrivals.get(index).request();
  }

  /** Replaces the client's actor, and returns the messages that it receives from now on. */
  private List<Message> recordReplies() {
    List<Message> replies = new ArrayList<>();
    client.actor =
        new Actor() {
          @Override
          public void onMessage(Address sender, Message message, long nowNs) {
            replies.add(message.toRecord());
          }

          @Override
          public void onDisconnect(Address peer, long nowNs) {}

          @Override
          public long poll(long nowNs) {
            return NO_DEADLINE;
          }
        };
    return replies;
  }
}
