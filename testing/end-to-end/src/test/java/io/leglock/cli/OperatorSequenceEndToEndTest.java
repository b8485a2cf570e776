package io.leglock.cli;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The first seeds of {@link OperatorSequence}. {@link OperatorSequenceMain} runs any range. */
class OperatorSequenceEndToEndTest {
  private static Path foreignRoot;

  @BeforeAll
  static void createForeignCluster(@TempDir Path directory) throws IOException {
    foreignRoot = OperatorSequence.createForeignCluster(directory);
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2})
  void servesEveryOutcomeOrNamesCauseOfStop(long seed, @TempDir Path directory) throws IOException {
    OperatorSequence.runSeed(seed, directory, foreignRoot);
  }
}
