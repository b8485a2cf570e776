package io.leglock.runtime.warmup;

import static org.assertj.core.api.Assertions.assertThat;

import io.leglock.protocol.actor.Address;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class IdleWarmUpTest {
  private final AtomicBoolean hasTraffic = new AtomicBoolean();
  private final AtomicInteger roundCount = new AtomicInteger();
  private final IdleWarmUp warmUp = new IdleWarmUp(Address.ofVenue(2), null, hasTraffic::get);

  @AfterEach
  void closeWarmUp() {
    warmUp.close();
  }

  @Test
  void delaysNothingUnlessEnabled() {
    warmUp.startIfEnabled(() -> true);

    assertThat(warmUp.findWaitReason()).isEmpty();
  }

  @Test
  void runsRoundsOnSocketsUntilTheFirstGroup() throws InterruptedException {
    warmUp.enable(() -> hasTraffic.set(roundCount.incrementAndGet() == 3));

    warmUp.startIfEnabled(() -> true);

    awaitEnd();
    assertThat(roundCount).hasValue(3);
  }

  @Test
  void aGatewayAnswersEachRoundOfItsClient() throws Exception {
    try (SocketWarmUp sockets = SocketWarmUp.openForGateway(/* gatewayIndex= */ 1, null)) {
      for (int round = 0; round < 2; round++) {
        sockets.startRound(/* writeCount= */ 10);

        assertThat(sockets.awaitRound(TimeUnit.SECONDS.toNanos(25))).isTrue();
      }
    }
  }

  @Test
  void runsNoRoundWhileTheVenueRecovers() throws InterruptedException {
    warmUp.enable(roundCount::incrementAndGet);
    warmUp.startIfEnabled(() -> false);
    assertThat(warmUp.findWaitReason()).isPresent();

    hasTraffic.set(true);

    awaitEnd();
    assertThat(roundCount).hasValue(0);
  }

  private void awaitEnd() throws InterruptedException {
    while (warmUp.findWaitReason().isPresent()) {
      Thread.sleep(10);
    }
  }
}
