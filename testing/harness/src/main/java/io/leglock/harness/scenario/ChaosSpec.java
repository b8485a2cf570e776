package io.leglock.harness.scenario;

import static io.leglock.protocol.validation.FieldChecks.requireRange;

import java.util.List;

/**
 * Rounds of faults that are drawn from the seed.
 *
 * @param meanGapSeconds the fault-free time before each round is 0.5 to 1.5 times this
 * @param maxOverlapCount a round has from one to this many faults
 * @param faults the faults to draw from; a drawn fault gets one of its {@code durationMs} at random
 */
public record ChaosSpec(double meanGapSeconds, int maxOverlapCount, List<FaultSpec> faults) {
  public ChaosSpec {
    requireRange("meanGapSeconds", meanGapSeconds, 0.01, Scenario.MAX_SECONDS);
    requireRange("maxOverlapCount", maxOverlapCount, 1, 16);
    if (faults == null || faults.isEmpty()) {
      throw new IllegalArgumentException("faults is missing");
    }
    for (int index = 0; index < faults.size(); index++) {
      FaultSpec fault = faults.get(index);
      if (fault.atSeconds() != 0 || fault.everySeconds() != null || fault.untilSeconds() != null) {
        throw new IllegalArgumentException(
            "faults["
                + index
                + "]: atSeconds, everySeconds and untilSeconds do not apply to chaos");
      }
      if (fault.action().hasDuration() && fault.durationMs().isEmpty()) {
        throw new IllegalArgumentException("faults[" + index + "]: durationMs is missing");
      }
    }
  }
}
