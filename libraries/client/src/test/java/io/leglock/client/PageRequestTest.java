package io.leglock.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.leglock.protocol.codec.Encoder;
import io.leglock.protocol.feed.FeedEntries;
import io.leglock.protocol.group.TradeDates;
import io.leglock.protocol.message.client.FeedPage;
import io.leglock.protocol.message.client.FeedQuery;
import io.leglock.protocol.message.client.FeedTailQuery;
import java.util.List;
import java.util.stream.Stream;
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

  @Test
  void asksOneFollowerAfterAFullPageAndOtherwiseTheLeader() {
    FeedEntries fullPage =
        FeedEntries.copyOf(new Encoder().writeBytes(new byte[FeedPage.TARGET_BYTES]));
    fixture.advanceTime(100);

    assertThat(Stream.of(fullPage, fullPage, FeedEntries.EMPTY, fullPage).map(this::readPage))
        .containsExactly(0, 1, 1, 0);
    var unused =
        fixture.client.sendFeedQuery(0, id -> new FeedTailQuery(id, 0, 0, 0, 0, 0), fixture.nowNs);
    assertThat(fixture.waitForAttempt().node()).isZero();
  }

  /** Returns the node that got the query. */
  private int readPage(FeedEntries entries) {
    var unused =
        fixture.client.sendFeedQuery(
            0, id -> new FeedQuery(id, 0, 1, 0, TradeDates.NONE), fixture.nowNs);
    ClientFixture.Attempt attempt = fixture.waitForAttempt();
    fixture.answerAttempt(attempt, id -> new FeedPage(id, 2, false, entries));
    return attempt.node();
  }

  private ClientFixture.Attempt startTransfer(long durationMs) {
    fixture.partialInputEndNs = fixture.nowNs + durationMs * ClientFixture.MILLISECOND_NS;
    fixture.client.startRequest(request, fixture.nowNs);
    return fixture.waitForAttempt();
  }
}
