package io.leglock.runtime.tcp;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.util.concurrent.DefaultEventExecutor;
import io.netty.util.concurrent.EventExecutor;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class InputDelayTest {
  private static final Duration START_TIMEOUT = Duration.ofMillis(500);

  @Test
  @Timeout(30)
  void stallConsumesTheTimeoutUntilEveryLoopHasCaughtUp() throws Exception {
    EventExecutor eventLoop = new DefaultEventExecutor();
    EventExecutor acceptorLoop = new DefaultEventExecutor();
    try {
      InputDelay inputDelay = new InputDelay(List.of(acceptorLoop, eventLoop));
      FutureTask<Duration> readRequest =
          new FutureTask<>(
              () -> {
                Thread.sleep(100);
                return measureDelay(inputDelay);
              });
      acceptorLoop
          .submit(
              () -> {
                Thread.sleep(700);
                eventLoop.execute(readRequest);
                return null;
              })
          .get();
      assertThat(readRequest.get()).isGreaterThanOrEqualTo(START_TIMEOUT);
      while (measureDelay(inputDelay).toNanos() > 0) {
        Thread.sleep(10);
      }
    } finally {
      acceptorLoop.shutdownGracefully(0, 1, TimeUnit.SECONDS).sync();
      eventLoop.shutdownGracefully(0, 1, TimeUnit.SECONDS).sync();
    }
  }

  private static Duration measureDelay(InputDelay inputDelay) {
    return Duration.ofNanos(System.nanoTime() - inputDelay.estimateArrivalNs());
  }
}
