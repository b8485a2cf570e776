package io.leglock.harness.run;

import static org.assertj.core.api.Assertions.assertThat;

import io.leglock.harness.load.RunClock;
import io.leglock.harness.run.StealTimeline.Step;
import org.junit.jupiter.api.Test;

class StealTimelineTest {
  @Test
  void convertsTheStealTicksBetweenSamplesToCores() {
    StealTimeline timeline = new StealTimeline();
    timeline.addSample(RunClock.toNanos(-1), "cpu  1 2 3 4 5 6 7 1000 9 10");
    timeline.addSample(RunClock.toNanos(1), "cpu  11 12 13 14 15 16 17 1500 19 20");
    timeline.addSample(RunClock.toNanos(2), "cpu  21 22 23 24 25 26 27 1500 29 30");

    assertThat(timeline.listSteps()).containsExactly(new Step(1_000, 2.5), new Step(2_000, 0));
  }
}
