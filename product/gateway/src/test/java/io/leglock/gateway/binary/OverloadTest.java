package io.leglock.gateway.binary;

import static io.leglock.gateway.binary.TierFixture.ABORT;
import static org.assertj.core.api.Assertions.assertThat;

import io.leglock.client.GroupResult;
import io.leglock.gateway.binary.TierFixture.Arrival;
import io.leglock.gateway.binary.TierFixture.Client;
import io.leglock.protocol.actor.Address;
import io.leglock.protocol.group.GroupId;
import io.leglock.protocol.message.client.ClientReply;
import io.leglock.protocol.message.client.ClientRequest;
import io.leglock.protocol.message.client.ErrorCode;
import io.leglock.protocol.message.client.IdLookup;
import io.leglock.protocol.message.client.IdLookupReply;
import io.leglock.protocol.message.client.IntakeNotice;
import io.leglock.protocol.message.client.PositionQuery;
import io.leglock.protocol.message.client.PositionReply;
import io.leglock.protocol.message.client.Rejection;
import io.leglock.protocol.message.client.Submit;
import io.leglock.protocol.message.client.SubmitReply;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A lane that reads less than a gateway's clients send. */
class OverloadTest {
  private static final int FLOOD_COUNT = 30_000;
  private static final int MAX_BUSY_OPEN_COUNT = 131_072;
  private static final int BURST_SIZE = 4;
  private static final long ACCOUNT_INTERVAL_NS = 1_000 * TierFixture.MILLISECOND_NS;

  private final TierFixture fixture = new TierFixture(1);
  private final Client trader = fixture.addClient("trader");
  private final Client flooder = fixture.addClient("admin");
  private String knownId = "";
  private long appliedIndex;

  @BeforeEach
  void connectClients() {
    fixture.responder = this::answerRequest;
    fixture.advanceTime(1_000);
  }

  @Test
  void excessOfAFloodIsRefusedAtTheGatewayWhileAnotherAccountPasses() {
    startLimitedFlood();
    trader.submitGroup(TierFixture.createGroup("A0001", "quiet"));
    fixture.advanceTime(100);

    assertThat(listIds()).containsExactly("flood-0", "flood-1", "flood-2", "flood-3", "quiet");
    assertThat(flooder.results)
        .hasSize(FLOOD_COUNT)
        .filteredOn(result -> result.errorCode() == ErrorCode.OVERLOADED && result.lookedUp())
        .hasSize(FLOOD_COUNT - BURST_SIZE);
    assertThat(fixture.arrivals).hasSizeLessThan(FLOOD_COUNT / 100);
  }

  @Test
  void knownIdGetsItsOutcomeDespiteTheLimit() {
    knownId = "flood-20000";
    startLimitedFlood();
    fixture.advanceTime(100);

    assertThat(flooder.results)
        .filteredOn(result -> result.id().text().equals(knownId))
        .extracting(GroupResult::outcome)
        .containsExactly(ABORT);
  }

  @Test
  void lookupUsesAPositionThatWasAskedForAfterTheSubmissionArrived() {
    startLimitedFlood();
    fixture.advanceTime(5);
    long earlierIndex = appliedIndex;
    flooder.submitGroup(TierFixture.createGroup("A0002", "late"));
    fixture.advanceTime(100);

    assertThat(listRequests(IdLookup.class))
        .filteredOn(lookup -> lookup.ids().stream().anyMatch(id -> id.text().equals("late")))
        .singleElement()
        .matches(lookup -> lookup.appliedIndex() > earlierIndex);
  }

  @ParameterizedTest
  @ValueSource(classes = {PositionQuery.class, IdLookup.class})
  void heldSubmissionsGoToTheLeaderIfAStepFails(Class<?> failingType) {
    fixture.responder =
        request ->
            failingType.isInstance(request)
                ? new Rejection(request.requestId(), ErrorCode.UNKNOWN, "")
                : answerRequest(request);
    startLimitedFlood();
    fixture.advanceTime(100);

    assertThat(flooder.results).hasSize(FLOOD_COUNT).allMatch(result -> result.outcome() != null);
  }

  @Test
  void heldSubmissionsGoToTheLeaderOnceIfNoLookupIsAnswered() {
    fixture.responder = request -> request instanceof IdLookup ? null : answerRequest(request);
    startLimitedFlood();
    fixture.advanceTime(7_000);

    assertThat(listIds()).hasSize(FLOOD_COUNT).doesNotHaveDuplicates();
    assertThat(flooder.results).hasSize(FLOOD_COUNT).allMatch(result -> result.outcome() != null);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void limitEndsWithANoticeOrWithoutAny(boolean hasNotice) {
    sendNotice(ACCOUNT_INTERVAL_NS);
    if (hasNotice) {
      sendNotice(IntakeNotice.UNLIMITED);
    } else {
      fixture.advanceTime(300);
    }
    submitFlood();
    fixture.advanceTime(10);

    assertThat(listIds()).hasSize(FLOOD_COUNT);
  }

  @Test
  void aFullGatewayDefersAFloodWithoutRefusingItAndStillTakesAQuietClient() {
    List<Client> flooders = Stream.generate(() -> fixture.addClient("admin")).limit(5).toList();
    fixture.advanceTime(1_000);
    fixture.lane.pauseFor(300);
    for (int index = 0; index < FLOOD_COUNT * flooders.size(); index++) {
      flooders
          .get(index % flooders.size())
          .submitGroup(TierFixture.createGroup("A0002", "flood-" + index));
    }
    fixture.advanceTime(10);
    trader.submitGroup(TierFixture.createGroup("A0001", "quiet"));
    fixture.advanceTime(3_000);

    assertThat(flooders.stream().mapToInt(client -> client.submitCount).sum())
        .as("submissions, and one more for each that was deferred")
        .isGreaterThanOrEqualTo(2 * FLOOD_COUNT * flooders.size() - MAX_BUSY_OPEN_COUNT);
    assertThat(trader.submitCount).isEqualTo(1);
    for (Client client : flooders) {
      assertThat(client.results).hasSize(FLOOD_COUNT).allMatch(result -> result.outcome() != null);
    }
  }

  private ClientReply answerRequest(ClientRequest request) {
    if (request instanceof PositionQuery) {
      return new PositionReply(request.requestId(), 1, ++appliedIndex);
    } else if (request instanceof IdLookup lookup) {
      int index = lookup.ids().stream().map(GroupId::text).toList().indexOf(knownId);
      return new IdLookupReply(request.requestId(), index < 0 ? List.of() : List.of(index));
    }
    return new SubmitReply(request.requestId(), ABORT);
  }

  private void startLimitedFlood() {
    sendNotice(ACCOUNT_INTERVAL_NS);
    submitFlood();
  }

  private void sendNotice(long accountIntervalNs) {
    fixture.lane.send(
        Address.ofClient(flooder.getGateway().address.index()),
        new IntakeNotice(0, accountIntervalNs));
    fixture.advanceTime(1);
  }

  private void submitFlood() {
    for (int index = 0; index < FLOOD_COUNT; index++) {
      flooder.submitGroup(TierFixture.createGroup("A0002", "flood-" + index));
    }
  }

  private List<String> listIds() {
    return listRequests(Submit.class).stream().map(submit -> submit.group().id().text()).toList();
  }

  private <R> List<R> listRequests(Class<R> type) {
    return fixture.arrivals.stream()
        .map(Arrival::request)
        .filter(type::isInstance)
        .map(type::cast)
        .toList();
  }
}
