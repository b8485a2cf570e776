package io.leglock.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import io.leglock.coordinator.ShardWorkload.Feature;
import java.io.IOException;
import java.nio.file.Path;
import java.util.EnumSet;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Counts the bytes that a leader's thread allocates, with its Raft log, archive and codecs. */
class LeaderAllocationTest {
  private static final int MAX_BYTES_PER_GROUP = 500;
  private static final int GROUPS_PER_MS = 150;

  /** The rows, the buffers and the rate limit grow to their sizes in this time. */
  private static final int WARM_UP_MS = 1_000;

  private static final int MEASURED_MS = 500;

  static Stream<Set<Feature>> listFeatureSets() {
    return Stream.of(Set.of(), EnumSet.complementOf(EnumSet.of(Feature.RATE_LIMITS)));
  }

  @ParameterizedTest
  @MethodSource("listFeatureSets")
  void allocatesAtMost500BytesForEachGroup(Set<Feature> features, @TempDir Path directory)
      throws IOException {
    try (LoadedShard shard = new LoadedShard(directory, new ShardWorkload(features))) {
      shard.runLoad(GROUPS_PER_MS, WARM_UP_MS);

      LoadedShard.Cost cost = shard.runLoad(GROUPS_PER_MS, MEASURED_MS);

      assertThat(cost.commitRatio()).isGreaterThan(0.9);
      assertThat(cost.leaderBytes()).isLessThanOrEqualTo(MAX_BYTES_PER_GROUP);
    }
  }
}
