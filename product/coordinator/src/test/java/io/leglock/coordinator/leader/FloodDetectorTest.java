package io.leglock.coordinator.leader;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FloodDetectorTest {
  private final FloodDetector detector = new FloodDetector();
  private int nowMs;

  @ParameterizedTest
  @ValueSource(ints = {1, 5, 50})
  void demotesAFloodingAccountContinuouslyUntilItStops(int requestIntervalMs) {
    int otherIntervalMs = 10 * requestIntervalMs;
    sendRequests(2_100, requestIntervalMs, otherIntervalMs);

    for (int step = 0; step < 50; step++) {
      sendRequests(100, requestIntervalMs, otherIntervalMs);
      assertThat(detector.isFlooding(1)).as("at %d ms", nowMs).isTrue();
      assertThat(detector.isFlooding(2)).isFalse();
    }

    sendRequests(4_100, Integer.MAX_VALUE, otherIntervalMs);
    assertThat(detector.isFlooding(1)).isFalse();
  }

  @Test
  void demotesNoAccountWithTwiceTheRequestsOfAnother() {
    for (int step = 0; step < 50; step++) {
      sendRequests(100, 5, 10);
      assertThat(detector.isFlooding(1)).isFalse();
    }
  }

  private void sendRequests(int durationMs, int firstIntervalMs, int secondIntervalMs) {
    for (int endMs = nowMs + durationMs; nowMs < endMs; nowMs++) {
      if (nowMs % firstIntervalMs == 0) {
        detector.countRequest(1);
      }
      if (nowMs % secondIntervalMs == 0) {
        detector.countRequest(2);
      }
      detector.poll(TimeUnit.MILLISECONDS.toNanos(nowMs));
    }
  }
}
