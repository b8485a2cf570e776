package io.leglock.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.OptionalLong;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class ConfigSimulationTest {
  private static final int MAX_MUTANT_SEED_COUNT = 300;

  @Test
  void fixedSeedsKeepEveryInvariant() {
    SeedRange.Summary summary =
        new SeedRange(0, 30).runSeeds(2, seed -> Simulation.runConfigSeed(seed, null));

    assertThat(summary.violationsBySeed())
        .as("replay with: ./leglock simulate --config --trace --seed SEED")
        .isEmpty();
    assertThat(summary.counts())
        .containsKeys(
            "config_change_completed",
            "config_revocation_completed",
            "raft_replica_removed",
            "replica_empty_disk",
            "replica_old_disk");
  }

  @Test
  void seedAloneDeterminesTheTrace() {
    assertThat(Simulation.runConfigSeed(0, null)).isEqualTo(Simulation.runConfigSeed(0, null));
  }

  @Execution(ExecutionMode.CONCURRENT)
  @ParameterizedTest
  @MethodSource("io.leglock.simulation.Mutant#readConfigMutants")
  void catchesMutant(Mutant mutant, @TempDir Path outputDirectory) throws IOException {
    try (PatchedBuild build = new PatchedBuild(mutant.patches(), outputDirectory)) {
      OptionalLong failedSeed =
          LongStream.range(0, MAX_MUTANT_SEED_COUNT)
              .filter(seed -> build.findConfigViolation(seed).isPresent())
              .filter(seed -> Simulation.runConfigSeed(seed, null).violation() == null)
              .findFirst();
      assertThat(failedSeed).as("a violation for mutant \"%s\"", mutant).isPresent();
      System.out.println(mutant + ": seed " + failedSeed.orElseThrow());
    }
  }
}
