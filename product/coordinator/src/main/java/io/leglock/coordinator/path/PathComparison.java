package io.leglock.coordinator.path;

import io.leglock.protocol.message.path.RoundTrips;
import java.util.Comparator;
import java.util.List;

/**
 * Compares a follower's paths with the leader's. Each sum adds the traffic shares of paths, so it
 * is 1 for a path that every group takes.
 */
final class PathComparison {
  /** A path whose probes have no answer has a round trip of at least this. */
  private static final int UNANSWERED_MICROS = 200_000;

  private static final int MIN_SAMPLE_COUNT = 3;

  /** A slow path costs its groups time, and a broken one fails them. */
  private static final double SLOW_PATH_WEIGHT = 0.25;

  private final long marginMicros;
  private double reachGain;
  private double delayGain;
  private double loss;

  /** {@code marginMicros} is the smallest difference between two round trips that counts. */
  PathComparison(long marginMicros) {
    this.marginMicros = marginMicros;
  }

  /** With {@code isGainTrusted} false, the path can only count against the follower. */
  void addPath(double share, RoundTrips leader, RoundTrips follower, boolean isGainTrusted) {
    if (isWorse(follower, leader)) {
      loss += follower.count() == 0 ? share : share * SLOW_PATH_WEIGHT;
    } else if (isGainTrusted && follower.count() >= MIN_SAMPLE_COUNT && isWorse(leader, follower)) {
      if (leader.count() == 0) {
        reachGain += share;
      } else {
        delayGain += share * SLOW_PATH_WEIGHT;
      }
    }
  }

  /** A commit waits for the nearest peers that make a majority. */
  void addPeers(List<RoundTrips> leader, List<RoundTrips> follower, int replicaCount) {
    int index = Math.max(0, replicaCount / 2 - 1);
    addPath(1, getByRank(leader, index), getByRank(follower, index), /* isGainTrusted= */ true);
  }

  /** Connections have no common name, so they are paired in the order of their round trips. */
  void addGateways(List<RoundTrips> leader, List<RoundTrips> follower, boolean isLeaderCutOff) {
    int count = Math.max(leader.size(), follower.size());
    for (int index = 0; index < count; index++) {
      // Only the leader's connection has a backlog, so a delay on it shows nothing.
      boolean isGainTrusted = isLeaderCutOff && index >= leader.size();
      addPath(1.0 / count, getByRank(leader, index), getByRank(follower, index), isGainTrusted);
    }
  }

  boolean isWorse() {
    return loss > reachGain + delayGain;
  }

  /** The factor keeps a leadership from alternating between replicas with similar faults. */
  double computeScore(boolean countsDelay) {
    return reachGain + (countsDelay ? delayGain : 0) - 2 * loss;
  }

  /** Queueing and jitter raise a mean more than a minimum, so both count against a difference. */
  private boolean isWorse(RoundTrips path, RoundTrips other) {
    long minMicros = path.count() == 0 ? UNANSWERED_MICROS : path.minMicros();
    long jitterMicros = (long) path.meanMicros() - path.minMicros();
    return other.count() > 0
        && minMicros - jitterMicros > other.meanMicros() * 5L / 4 + marginMicros;
  }

  private static RoundTrips getByRank(List<RoundTrips> paths, int rank) {
    return paths.stream()
        .sorted(Comparator.comparingInt(RoundTrips::minMicros))
        .skip(rank)
        .findFirst()
        .orElse(RoundTrips.NONE);
  }
}
