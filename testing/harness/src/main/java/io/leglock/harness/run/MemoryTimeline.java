package io.leglock.harness.run;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;

/** The largest resident memory of each series of samples, in steps of 10 s. */
final class MemoryTimeline {
  private static final long STEP_SECONDS = 10;

  /** One step. {@code atSeconds} is its start, which is negative during the warm-up. */
  record Step(long atSeconds, Map<String, Long> residentMiB, Map<String, Long> anonymousMiB) {}

  private final Map<Long, Step> stepsByIndex = new TreeMap<>();

  void addSample(long offsetNs, String series, ResidentMemory memory) {
    long atSeconds = STEP_SECONDS * Math.floorDiv(offsetNs, TimeUnit.SECONDS.toNanos(STEP_SECONDS));
    addStep(
        new Step(
            atSeconds,
            Map.of(series, memory.currentBytes() >> 20),
            Map.of(series, memory.anonymousBytes() >> 20)));
  }

  void addStep(Step other) {
    Step step =
        stepsByIndex.computeIfAbsent(
            other.atSeconds() / STEP_SECONDS,
            index -> new Step(other.atSeconds(), new TreeMap<>(), new TreeMap<>()));
    other
        .residentMiB()
        .forEach((series, size) -> step.residentMiB().merge(series, size, Math::max));
    other
        .anonymousMiB()
        .forEach((series, size) -> step.anonymousMiB().merge(series, size, Math::max));
  }

  List<Step> listSteps() {
    return List.copyOf(stepsByIndex.values());
  }
}
