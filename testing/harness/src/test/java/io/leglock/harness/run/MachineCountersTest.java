package io.leglock.harness.run;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class MachineCountersTest {
  @Test
  void dividesTheTimeOfTheCores() {
    MachineCounters end =
        MachineCounters.parseCounters(
            "cpu  100 20 200 9000 900 30 50 60 0 0",
            List.of(
                "Ip: Forwarding",
                "Ip: 1",
                "Tcp: MaxConn InSegs OutSegs RetransSegs",
                "Tcp: -1 1010 2010 16"));
    assertThat(
            end.computeUsageSince(new MachineCounters(20, 60, 20, 100, 1_000, 10, 10, 10, 10), 2))
        .isEqualTo(
            new MachineCounters.Usage(
                Runtime.getRuntime().availableProcessors(),
                1.5,
                0.5,
                0.7,
                0.3,
                4,
                40,
                0.25,
                500,
                1_000,
                3));
  }
}
