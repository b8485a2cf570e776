package io.leglock.harness.load;

import static org.assertj.core.api.Assertions.assertThat;

import io.leglock.harness.scenario.ScenarioReader;
import java.util.Map;
import org.junit.jupiter.api.Test;

class LatencyFloorTest {
  /** An independent Monte Carlo gives 22.4 and 49.7 ms for the reference workload. */
  @Test
  void addsSixRoundTripsToTheInjectedLatency() {
    LatencyFloor floor =
        LatencyFloor.estimateFloor(ScenarioReader.readBuiltIn("peak.yaml", Map.of()), 3);
    assertThat(floor.p50() - 18).isBetween(22.1, 22.7);
    assertThat(floor.p99() - 18).isBetween(49.2, 50.2);
  }
}
