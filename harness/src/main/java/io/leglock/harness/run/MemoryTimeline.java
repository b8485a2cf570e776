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
    Step step =
        stepsByIndex.computeIfAbsent(
            Math.floorDiv(offsetNs, TimeUnit.SECONDS.toNanos(STEP_SECONDS)),
            index -> new Step(index * STEP_SECONDS, new TreeMap<>(), new TreeMap<>()));
    step.residentMiB().merge(series, memory.currentBytes() >> 20, Math::max);
    step.anonymousMiB().merge(series, memory.anonymousBytes() >> 20, Math::max);
  }

  List<Step> listSteps() {
    return List.copyOf(stepsByIndex.values());
  }
}
