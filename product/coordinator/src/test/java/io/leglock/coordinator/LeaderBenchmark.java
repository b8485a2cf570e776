package io.leglock.coordinator;

import io.leglock.coordinator.ShardWorkload.Feature;
import java.io.IOException;
import java.nio.file.Path;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;

/**
 * Prints what a {@link LoadedShard} costs for each group, round by round.
 *
 * <p>Arguments: an empty directory, groups per millisecond, rounds, and any {@link Feature}s.
 */
public final class LeaderBenchmark {
  private static final int ROUND_MS = 1_000;

  private LeaderBenchmark() {}

  public static void main(String[] arguments) throws IOException {
    Set<Feature> features = EnumSet.noneOf(Feature.class);
    List.of(arguments)
        .subList(3, arguments.length)
        .forEach(name -> features.add(Feature.valueOf(name)));
    try (LoadedShard shard = new LoadedShard(Path.of(arguments[0]), new ShardWorkload(features))) {
      for (int round = 0; round < Integer.parseInt(arguments[2]); round++) {
        LoadedShard.Cost cost = shard.runLoad(Integer.parseInt(arguments[1]), ROUND_MS);
        System.out.printf(
            "%s committed %.3f, leader %.0f ns %.0f B, follower %.0f ns %.0f B%n",
            features,
            cost.commitRatio(),
            cost.leaderNs(),
            cost.leaderBytes(),
            cost.followerNs(),
            cost.followerBytes());
      }
    }
  }
}
