package io.leglock.harness.load;

import static org.assertj.core.api.Assertions.assertThat;

import io.leglock.harness.load.TimedCluster.CpuCosts;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Short forms of the scenarios that test admission. Simulated time makes each figure exact. */
class AdmissionScenariosTest {
  /** The hot venue, and each of three leaders, is about 40% busy. */
  private static final CpuCosts NORMAL = new CpuCosts(4_000, 5_000);

  /** The same for one leader, whose rate is then well above the rate limit's minimum. */
  private static final CpuCosts ONE_SHARD = new CpuCosts(1_500, 5_000);

  @Test
  void lateWakeUpsCauseNoRefusal() {
    TimedRun run =
        createRun("small", 1.5, ONE_SHARD, "cluster.shardCount=1").setWakeUpNs(4_000_000).runLoad();
    assertThat(run.getRefusalRatio()).as(run.toString()).isZero();
    assertThat(run.getCommitRatio()).as(run.toString()).isGreaterThan(0.98);
  }

  /** The pauses themselves cost a seventh of the leases, and part of the session budget. */
  @Test
  void slowHostsLoseLittleToTheRateLimit() {
    TimedRun run = createRun("slow-hosts", 2.5, ONE_SHARD, "cluster.shardCount=1").runLoad();
    assertThat(run.getCongestionRatio()).as(run.toString()).isLessThan(0.03);
    assertThat(run.getCommitRatio()).as(run.toString()).isGreaterThan(0.75);
  }

  @Test
  void burstIsPacedThroughTheThrottle() {
    TimedRun run = createRun("common-timer", 2, NORMAL).runLoad();
    assertThat(run.getCommitRatio()).as(run.toString()).isGreaterThan(0.99);
  }

  @Test
  void pausingLeaderRefusesNothing() {
    TimedRun run = createRun("pausing-leader", 1.8, NORMAL).runLoad();
    assertThat(run.getRefusalRatio()).as(run.toString()).isZero();
    assertThat(run.getCommitRatio()).as(run.toString()).isGreaterThan(0.98);
  }

  /** The engine needs about 75 µs for a group, so it serves 13,500 of the 20,000 a second. */
  @Test
  void overloadedVenueKeepsItsGoodput() {
    TimedRun run = createRun("small", 1.5, new CpuCosts(1_000, 20_000)).runLoad();
    assertThat(run.getGoodput()).as(run.toString()).isGreaterThan(0.9 * 13_500);
  }

  private static TimedRun createRun(
      String name, double durationSeconds, CpuCosts costs, String... overrides) {
    Stream<String> durations = Stream.of("warmUpSeconds=1.5", "durationSeconds=" + durationSeconds);
    return new TimedRun(
        Path.of("../../scenarios", name + ".yaml"),
        costs,
        Stream.concat(durations, Stream.of(overrides)).toArray(String[]::new));
  }
}
