package io.leglock.gateway.http;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class FeedReadQueueTest {
  private final CompletableFuture<String> activeRead = new CompletableFuture<>();

  @Test
  void startsAWaitingReadAfterAFailedOne() {
    FeedReadQueue queue = new FeedReadQueue(1, Duration.ofMinutes(1));
    CompletableFuture<String> first = queue.runRead(() -> activeRead);
    CompletableFuture<Boolean> second = queue.runRead(() -> completedFuture(activeRead.isDone()));

    activeRead.completeExceptionally(new IllegalStateException("failed"));

    assertThatThrownBy(first::join).hasRootCauseMessage("failed");
    assertThat(second.join()).isTrue();
  }

  @Test
  void refusesAReadThatWaitsTooLongAndKeepsThePermit() {
    FeedReadQueue queue = new FeedReadQueue(1, Duration.ofMillis(1));
    CompletableFuture<String> first = queue.runRead(() -> activeRead);

    assertThatThrownBy(() -> queue.runRead(() -> completedFuture("second")).join())
        .hasMessageContaining("other feed reads");

    activeRead.complete("first");
    assertThat(first.join()).isEqualTo("first");
    assertThat(queue.runRead(() -> completedFuture("third")).join()).isEqualTo("third");
  }
}
