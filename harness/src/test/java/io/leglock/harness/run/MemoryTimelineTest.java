package io.leglock.harness.run;

import static org.assertj.core.api.Assertions.assertThat;

import io.leglock.harness.load.RunClock;
import io.leglock.harness.run.MemoryTimeline.Step;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class MemoryTimelineTest {
  @Test
  void keepsTheLargestSampleOfEachSeriesAndStep() {
    MemoryTimeline timeline = new MemoryTimeline();
    timeline.addSample(RunClock.toNanos(-0.5), "C0", 1 << 20);
    timeline.addSample(RunClock.toNanos(0), "C0", 5 << 20);
    timeline.addSample(RunClock.toNanos(9.9), "C0", 4 << 20);
    timeline.addSample(RunClock.toNanos(9.9), "C1", 7 << 20);
    timeline.addSample(RunClock.toNanos(10), "C0", 3 << 20);

    assertThat(timeline.listSteps())
        .containsExactly(
            new Step(-10, Map.of("C0", 1L)),
            new Step(0, Map.of("C0", 5L, "C1", 7L)),
            new Step(10, Map.of("C0", 3L)));
  }

  @Test
  void parsesTheCurrentAndPeakMemoryOfAProcessStatus() {
    List<String> lines = List.of("VmSize:\t 900 kB", "VmHWM:\t  30 kB", "VmRSS:\t  20 kB");

    assertThat(ResidentMemory.parseStatus(lines)).isEqualTo(new ResidentMemory(20_480, 30_720));
    assertThat(ResidentMemory.readProcess(Long.MAX_VALUE)).isEqualTo(ResidentMemory.UNKNOWN);
  }
}
