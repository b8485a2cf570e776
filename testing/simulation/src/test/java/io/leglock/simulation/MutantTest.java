package io.leglock.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Optional;
import java.util.stream.LongStream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Shows that the simulation catches the removal of each protocol rule. */
class MutantTest {
  private static final int MAX_SEED_COUNT = 3_000;
  private static final int MAX_RARE_SEED_COUNT = 200_000;

  @Execution(ExecutionMode.CONCURRENT)
  @ParameterizedTest
  @MethodSource("io.leglock.simulation.Mutant#readMutants")
  void catchesMutant(Mutant mutant, @TempDir Path outputDirectory) throws IOException {
    try (PatchedBuild build = new PatchedBuild(mutant.patches(), outputDirectory)) {
      assumeTrue(
          !mutant.isRare() || Boolean.getBoolean("rareMutants"),
          "compiled only; -DrareMutants runs it");
      Optional<String> violation =
          LongStream.range(0, mutant.isRare() ? MAX_RARE_SEED_COUNT : MAX_SEED_COUNT)
              .mapToObj(seed -> build.findViolation(seed).filter(unused -> passesUnpatched(seed)))
              .flatMap(Optional::stream)
              .findFirst();
      assertThat(violation).as("a violation for mutant \"%s\"", mutant).isPresent();
      System.out.println(mutant + ": " + violation.orElseThrow());
    }
  }

  private static boolean passesUnpatched(long seed) {
    return Simulation.runSeed(seed, null).violation() == null;
  }
}
