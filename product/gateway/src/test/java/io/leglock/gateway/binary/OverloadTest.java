package io.leglock.gateway.binary;

import static io.leglock.gateway.binary.TierFixture.ABORT;
import static org.assertj.core.api.Assertions.assertThat;

import io.leglock.client.GroupResult;
import io.leglock.gateway.binary.TierFixture.Arrival;
import io.leglock.gateway.binary.TierFixture.Client;
import io.leglock.protocol.message.client.Submit;
import io.leglock.protocol.message.client.SubmitReply;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A lane that reads less than a gateway's clients send. */
class OverloadTest {
  private static final int FLOOD_COUNT = 30_000;
  private static final int MAX_BUSY_OPEN_COUNT = 131_072;
  private static final int WINDOW_SIZE = 8_192;

  private final TierFixture fixture = new TierFixture(1);
  private final Client trader = fixture.addClient("trader");
  private final Client flooder = fixture.addClient("admin");

  @BeforeEach
  void connectClients() {
    fixture.advanceTime(1_000);
  }

  @Test
  void aFloodWaitsAtTheGatewayWhereAnotherAccountOvertakesIt() {
    startFlood(300);
    trader.submitGroup(TierFixture.createGroup("A0001", "quiet"));
    fixture.advanceTime(2_000);

    assertThat(listIds().indexOf("quiet")).isEqualTo(WINDOW_SIZE);
    assertThat(fixture.arrivals).hasSize(FLOOD_COUNT + 1);
    assertThat(flooder.results).extracting(GroupResult::outcome).containsOnly(ABORT);
    assertThat(flooder.results).hasSize(FLOOD_COUNT);
  }

  @Test
  void aNewRequestOvertakesThoseThatHaveWaitedLong() {
    fixture.responder = request -> null;
    fixture.answersHello = false;
    startFlood(0);
    fixture.advanceTime(200);
    Arrival hundredth = fixture.arrivals.get(99);
    fixture.answerArrival(hundredth, new SubmitReply(hundredth.request().requestId(), ABORT));
    fixture.advanceTime(10);
    flooder.submitGroup(TierFixture.createGroup("A0002", "new"));
    fixture.advanceTime(10);

    assertThat(listIds()).hasSize(WINDOW_SIZE + 1).last().isEqualTo("new");
  }

  @Test
  void requestsThatWaitAtTheLeaderDoNotCloseTheWindow() {
    fixture.responder = request -> null;
    startFlood(0);
    fixture.advanceTime(400);

    assertThat(fixture.arrivals).hasSize(FLOOD_COUNT);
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

  private void startFlood(long lanePauseMs) {
    fixture.lane.pauseFor(lanePauseMs);
    for (int index = 0; index < FLOOD_COUNT; index++) {
      flooder.submitGroup(TierFixture.createGroup("A0002", "flood-" + index));
    }
    fixture.advanceTime(10);
  }

  private List<String> listIds() {
    return fixture.arrivals.stream()
        .map(arrival -> ((Submit) arrival.request()).group().id().text())
        .toList();
  }
}
