package io.leglock.harness.run;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/**
 * The CPU steal time of a virtual machine: how long its runnable CPUs waited for the host. It
 * distinguishes a dip that another tenant caused from one that the cluster caused.
 */
final class StealTimeline {
  private static final int STEAL_FIELD_INDEX = 8;
  private static final double TICK_NS = 1e7;

  /** The mean number of waiting CPUs from the previous sample until {@code endMs}. */
  record Step(long endMs, double cores) {}

  private final List<Step> steps = new ArrayList<>();
  private long previousOffsetNs;
  private long previousTickCount = -1;

  void sampleSteal(long offsetNs) {
    try {
      addSample(offsetNs, Files.readAllLines(Path.of("/proc/stat")).get(0));
    } catch (IOException e) {
      // The system has no /proc, so the timeline stays empty.
    }
  }

  void addSample(long offsetNs, String cpuLine) {
    long tickCount = Long.parseLong(cpuLine.split(" +", -1)[STEAL_FIELD_INDEX]);
    if (previousTickCount >= 0) {
      double cores = TICK_NS * (tickCount - previousTickCount) / (offsetNs - previousOffsetNs);
      steps.add(new Step(offsetNs / 1_000_000, Math.rint(100 * cores) / 100));
    }
    previousOffsetNs = offsetNs;
    previousTickCount = tickCount;
  }

  List<Step> listSteps() {
    return List.copyOf(steps);
  }
}
