package io.leglock.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.leglock.protocol.group.TradeDates;
import io.leglock.protocol.message.client.FeedPage;
import io.leglock.protocol.message.client.FeedQuery;
import java.util.List;
import org.junit.jupiter.api.Test;

class PageRequestTest {
  private final ClientFixture fixture = new ClientFixture(ClientSettings.of("token"));
  private final PageRequest request =
      new PageRequest(
          0,
          attemptId -> new FeedQuery(attemptId, 0, 0, 0, TradeDates.NONE),
          fixture.nowNs + 10_000 * ClientFixture.MILLISECOND_NS);

  @Test
  void neitherResendsNorFailsWhileTheReplyArrives() {
    ClientFixture.Attempt attempt = startTransfer(60_000);
    fixture.silentNodes.add(attempt.node());

    fixture.advanceTime(60_000);
    fixture.answerAttempt(attempt, id -> new FeedPage(id, 0, true, List.of()));

    assertThat(fixture.attempts).isEmpty();
    assertThat(request.reply).isCompleted();
  }

  @Test
  void asksAnotherNodeOnceTheTransferStalls() {
    int node = startTransfer(20_000).node();
    fixture.silentNodes.add(node);

    fixture.advanceTime(22_000);

    assertThat(fixture.waitForAttempt().node()).isNotEqualTo(node);
    assertThat(request.reply).isNotDone();
  }

  @Test
  void resendsAndFailsIfOnlyOtherRepliesArrive() {
    startTransfer(60_000);

    fixture.advanceTime(11_000);

    assertThat(fixture.attempts).isNotEmpty();
    assertThat(request.reply).isCompletedExceptionally();
  }

  private ClientFixture.Attempt startTransfer(long durationMs) {
    fixture.partialInputEndNs = fixture.nowNs + durationMs * ClientFixture.MILLISECOND_NS;
    fixture.client.startRequest(request, fixture.nowNs);
    return fixture.waitForAttempt();
  }
}
