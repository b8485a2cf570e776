package io.leglock.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Counts the groups that break if a venue releases a lock at its TTL and asks nobody. The margin is
 * how long before the earliest possible expiry the coordinator stops deciding COMMIT.
 */
class ReleaseAtTtlTest {
  private static final int SEED_COUNT = Integer.getInteger("seedCount", 20);

  static Stream<Integer> listMarginPercents() {
    return Arrays.stream(System.getProperty("marginPercents", "60").split(","))
        .map(Integer::valueOf);
  }

  @ParameterizedTest
  @MethodSource("listMarginPercents")
  void noMarginKeepsGroupsAtomic(int marginPercent, @TempDir Path outputDirectory)
      throws IOException {
    List<SourcePatch> patches =
        List.of(
            new SourcePatch(
                "participant.lock.LockTimers",
                "startResolution(lock, nowNs);",
                "context.lockTable().finishLock(lock, io.leglock.protocol.group.Verdict.ABORT, nowNs);"),
            // The shard and the venue would otherwise stop at the first broken group.
            new SourcePatch(
                "coordinator.leader.RollbackDetector", "if (evidence != null)", "if (false)"),
            new SourcePatch(
                "participant.lock.VerdictHandler",
                "recorded != null && recorded != verdict",
                "false"),
            new SourcePatch(
                "coordinator.ShardSettings",
                "- LOG_MARGIN_NS",
                "- ttlNs * " + marginPercent + " / 100"));
    Map<String, Long> totals = new ConcurrentHashMap<>();
    try (PatchedBuild build = new PatchedBuild(patches, outputDirectory)) {
      LongStream.range(0, SEED_COUNT)
          .parallel()
          .mapToObj(build::countDamage)
          .forEach(counts -> counts.forEach((name, count) -> totals.merge(name, count, Long::sum)));
    }
    System.out.printf(
        "margin %d%% of the TTL: %d of %d groups with an execution are broken%n",
        marginPercent, totals.get("total_broken_groups"), totals.get("total_executed_groups"));
    assertThat(totals.get("total_broken_groups")).isPositive();
  }
}
