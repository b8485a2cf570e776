package io.leglock.operations;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class WatchdogTest {
  /** Closing the pipe is all that the watchdog sees of a JVM that was killed. */
  @Test
  void killsPausedProcessWhenItsPipeCloses() throws Exception {
    Process process = new ProcessBuilder("sleep", "600").start();
    try {
      try (Watchdog watchdog = new Watchdog()) {
        watchdog.ownProcess(process);
        watchdog.sendSignal("STOP", process.pid());
        assertThat(process.isAlive()).isTrue();
      }
      assertThat(process.waitFor(1, TimeUnit.MINUTES)).isTrue();
    } finally {
      process.destroyForcibly();
    }
  }
}
