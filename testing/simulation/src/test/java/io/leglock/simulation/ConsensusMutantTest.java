package io.leglock.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Shows that the scripted tests of the consensus module catch the removal of each Raft rule. */
@Execution(ExecutionMode.CONCURRENT)
class ConsensusMutantTest {
  private static final List<String> TEST_CLASSES =
      List.of(
          "RaftCoreTest",
          "SingleReplicaTest",
          "LeadershipTest",
          "PipeliningTest",
          "MembershipChangeTest",
          "RestartTest",
          "CleanStopTest",
          "DurabilityTest",
          "FormerVoterTest",
          "SnapshotReplayTest",
          "InvalidMessageTest",
          "BootstrapTest");

  @TempDir Path outputDirectory;

  @Test
  void passesWithAPatchThatChangesNothing() throws IOException {
    SourcePatch patch =
        new SourcePatch("consensus.raft.RaftCore", "class RaftCore", "class RaftCore");

    assertThat(findFailedTest(List.of(patch))).isEmpty();
  }

  @ParameterizedTest
  @MethodSource("io.leglock.simulation.Mutant#readConsensusMutants")
  void catchesMutant(Mutant mutant) throws IOException {
    Optional<String> failedTest = findFailedTest(mutant.patches());

    assertThat(failedTest).as("a failed test for mutant \"%s\"", mutant).isPresent();
    System.out.println(mutant + ": " + failedTest.orElseThrow());
  }

  private Optional<String> findFailedTest(List<SourcePatch> patches) throws IOException {
    try (PatchedBuild build = new PatchedBuild(patches, outputDirectory)) {
      return TEST_CLASSES.stream()
          .flatMap(
              className -> build.findFailedTest("io.leglock.consensus.raft." + className).stream())
          .findFirst();
    }
  }
}
