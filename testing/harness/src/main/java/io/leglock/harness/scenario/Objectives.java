package io.leglock.harness.scenario;

import static io.leglock.protocol.validation.FieldChecks.requireRange;

import io.leglock.checker.result.Availability;
import java.util.ArrayList;
import java.util.List;

/** The limits on a run's {@link Availability}. docs/scenarios.md describes each field. */
public record Objectives(double minCommitRatio, double maxPauseMs, double maxResumeMs) {
  public Objectives {
    requireRange("minCommitRatio", minCommitRatio, 0, 1);
    requireRange("maxPauseMs", maxPauseMs, 1, Scenario.MAX_SECONDS * 1_000);
    requireRange("maxResumeMs", maxResumeMs, 1, Scenario.MAX_SECONDS * 1_000);
  }

  /** Describes each objective that {@code measured} misses. */
  public List<String> listMisses(Availability measured) {
    List<String> misses = new ArrayList<>();
    if (measured.commitRatio() < minCommitRatio) {
      misses.add("commitRatio " + measured.commitRatio() + " is below " + minCommitRatio);
    }
    if (measured.maxPauseMs() > maxPauseMs) {
      misses.add("maxPauseMs %d is above %.0f".formatted(measured.maxPauseMs(), maxPauseMs));
    }
    for (Availability.Outage outage : measured.outages()) {
      if (!outage.resumed()) {
        misses.add("trading did not resume after the outage at %d ms".formatted(outage.atMs()));
      } else if (outage.resumeMs() > maxResumeMs) {
        misses.add("resumeMs %d is above %.0f".formatted(outage.resumeMs(), maxResumeMs));
      }
    }
    return misses;
  }
}
