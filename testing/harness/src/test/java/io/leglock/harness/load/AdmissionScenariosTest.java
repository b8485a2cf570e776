package io.leglock.harness.load;

import static org.assertj.core.api.Assertions.assertThat;

import io.leglock.harness.load.TimedCluster.CpuCosts;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** Short forms of the scenarios that test admission. Simulated time makes each figure exact. */
@Execution(ExecutionMode.CONCURRENT)
class AdmissionScenariosTest {
  /** The hot venue, and each of three leaders, is about 40% busy. */
  private static final CpuCosts NORMAL = new CpuCosts(4_000, 5_000);

  /** The same for one leader, whose rate is then well above the rate limit's minimum. */
  private static final CpuCosts ONE_SHARD = new CpuCosts(1_500, 5_000);

  /** One leader commits at most about 13,000 groups a second. */
  private static final CpuCosts SLOW_LEADER = new CpuCosts(6_000, 2_000);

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

  /** A pause of the hot venue fails the groups of about 35 ms, and any longer one no more. */
  @Test
  void groupsWaitThroughALongPauseOfTheHotVenue() {
    String pause = "faults=[{action: pause, target: hot_venue, atSeconds: 0.1, durationMs: 150}]";
    TimedRun run = createRun("small", 1, NORMAL, pause).runLoad();
    assertThat(run.getCommitRatio()).as(run.toString()).isGreaterThan(0.95);
  }

  /** The engine needs about 75 µs for a group, so it serves 13,500 of the 20,000 a second. */
  @Test
  void overloadedVenueKeepsItsGoodput() {
    TimedRun run = createRun("small", 1.5, new CpuCosts(1_000, 20_000)).runLoad();
    assertThat(run.getGoodput()).as(run.toString()).isGreaterThan(0.9 * 13_500);
  }

  @Test
  void lastingOverloadOfAVenueDelaysFewCommits() {
    TimedRun run = createRun("small", 5, new CpuCosts(1_000, 20_000), "warmUpSeconds=4").runLoad();
    assertThat(run.getRefusalRatio()).as(run.toString()).isGreaterThan(0.3);
    assertThat(run.commitLatenciesNs.getValueAtPercentile(99))
        .as(run.toString())
        .isLessThan(150_000_000);
  }

  @Test
  void leaderKeepsItsGoodputAtFourTimesItsCapacity() {
    TimedRun run =
        createRun(
                "small",
                1,
                SLOW_LEADER,
                "cluster.shardCount=1",
                "workload.rate=50000",
                "warmUpSeconds=2.5")
            .runLoad();
    assertThat(run.getGoodput()).as(run.toString()).isGreaterThan(0.9 * 13_000);
  }

  /** One flooding account would be at the back of the leader's queue. Four are not. */
  @Test
  void floodOfFourAccountsLeavesTheOthersTheirShare() {
    TimedRun run =
        createRun("flooding-accounts", 1, SLOW_LEADER, "cluster.shardCount=1", "workload.rate=6000")
            .runLoad();
    assertThat(run.getOrdinaryCommitRatio()).as(run.toString()).isGreaterThan(0.85);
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
