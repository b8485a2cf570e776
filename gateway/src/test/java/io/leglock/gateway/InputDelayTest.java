package io.leglock.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.util.concurrent.DefaultEventExecutor;
import io.netty.util.concurrent.EventExecutor;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class InputDelayTest {
  private static final Duration START_TIMEOUT = Duration.ofMillis(100);

  @Test
  @Timeout(30)
  void stallConsumesTheTimeoutUntilTheLoopHasCaughtUp() throws Exception {
    EventExecutor eventLoop = new DefaultEventExecutor();
    try {
      InputDelay inputDelay = new InputDelay(eventLoop);
      Duration remaining =
          eventLoop
              .submit(
                  () -> {
                    Thread.sleep(400);
                    return inputDelay.subtractFrom(START_TIMEOUT);
                  })
              .get();
      assertThat(remaining).isZero();
      while (!inputDelay.subtractFrom(START_TIMEOUT).equals(START_TIMEOUT)) {
        Thread.sleep(10);
      }
    } finally {
      eventLoop.shutdownGracefully(0, 1, TimeUnit.SECONDS).sync();
    }
  }
}
