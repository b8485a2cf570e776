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
    timeline.addSample(RunClock.toNanos(-0.5), "C0", createMemory(1, 1));
    timeline.addSample(RunClock.toNanos(0), "C0", createMemory(5, 2));
    timeline.addSample(RunClock.toNanos(9.9), "C0", createMemory(4, 3));
    timeline.addSample(RunClock.toNanos(9.9), "C1", createMemory(7, 6));
    timeline.addSample(RunClock.toNanos(10), "C0", createMemory(3, 2));

    assertThat(timeline.listSteps())
        .containsExactly(
            new Step(-10, Map.of("C0", 1L), Map.of("C0", 1L)),
            new Step(0, Map.of("C0", 5L, "C1", 7L), Map.of("C0", 3L, "C1", 6L)),
            new Step(10, Map.of("C0", 3L), Map.of("C0", 2L)));
  }

  @Test
  void parsesTheCurrentAnonymousAndPeakMemoryOfAProcessStatus() {
    List<String> lines =
        List.of("VmSize:\t 900 kB", "VmHWM:\t  30 kB", "VmRSS:\t  20 kB", "RssAnon:\t  10 kB");

    assertThat(ResidentMemory.parseStatus(lines))
        .isEqualTo(new ResidentMemory(20_480, 10_240, 30_720));
    assertThat(ResidentMemory.readProcess(Long.MAX_VALUE)).isEqualTo(ResidentMemory.UNKNOWN);
  }

  private static ResidentMemory createMemory(long residentMiB, long anonymousMiB) {
    return new ResidentMemory(residentMiB << 20, anonymousMiB << 20, Long.MAX_VALUE);
  }
}
