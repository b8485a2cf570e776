package io.leglock.harness.load;

import static org.assertj.core.api.Assertions.assertThat;

import io.leglock.harness.load.TimedCluster.CpuCosts;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Short forms of the scenarios with a distant V07. Simulated time makes each figure exact. */
class DistantVenueScenariosTest {
  private static final int DISTANT_VENUE = 7;
  private static final String OVERRIDE = "venues.overrides.V07.";

  @Test
  void venue28MsAwayCommitsWithTheClustersTtl() {
    TimedRun run = runScenario("distant-venue", /* usesVenue= */ true);
    assertThat(run.getCommitRatio()).as(run.toString()).isGreaterThan(0.99);
  }

  @Test
  void otherGroupsLoseNothingToADistantVenue() {
    TimedRun run = runScenario("distant-venue", /* usesVenue= */ false);
    TimedRun control =
        runScenario(
            "distant-venue",
            /* usesVenue= */ false,
            OVERRIDE + "latency={minMs: 1, medianMs: 4, maxMs: 40}",
            OVERRIDE + "minOneWayDelayMs=0");
    assertThat(run.getCommitRatio())
        .as(run.toString())
        .isGreaterThan(control.getCommitRatio() - 0.001);
    assertThat(run.commitLatenciesNs.getMean())
        .isLessThan(1.02 * control.commitLatenciesNs.getMean());
  }

  @Test
  void venue40MsAwayCommitsWithItsOwnTtl() {
    TimedRun run = runScenario("distant-venue-long-ttl", /* usesVenue= */ true);
    assertThat(run.getCommitRatio()).as(run.toString()).isGreaterThan(0.99);
  }

  @Test
  void groupsThatCannotMeetTheirLeaseAreRefused() {
    TimedRun run =
        runScenario("distant-venue", /* usesVenue= */ true, OVERRIDE + "minOneWayDelayMs=0");
    assertThat(run.getRefusalRatio()).as(run.toString()).isOne();
  }

  @Test
  void disprovedMinimumDelayExtendsNoLease() {
    TimedRun run =
        runScenario("distant-venue", /* usesVenue= */ true, OVERRIDE + "minOneWayDelayMs=35");
    assertThat(run.getRefusalRatio()).as(run.toString()).isOne();
  }

  private static TimedRun runScenario(String name, boolean usesVenue, String... overrides) {
    Stream<String> size = Stream.of("warmUpSeconds=0.5", "durationSeconds=3");
    return new TimedRun(
            Path.of("../../scenarios", name + ".yaml"),
            new CpuCosts(4_000, 5_000),
            Stream.concat(size, Stream.of(overrides)).toArray(String[]::new))
        .setScoredGroups(group -> group.listVenues().contains(DISTANT_VENUE) == usesVenue)
        .runLoad();
  }
}
