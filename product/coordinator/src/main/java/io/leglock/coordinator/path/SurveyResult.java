package io.leglock.coordinator.path;

import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;

/** What one survey says about each follower that took part. */
public final class SurveyResult {
  private final Map<Integer, PathComparison> comparisonsByNode = new HashMap<>();
  private final Set<Integer> heldNodes = new HashSet<>();

  private final boolean isLeaderLate;

  /** {@code isLeaderLate}: whether the leader's threads have recently run late. */
  SurveyResult(boolean isLeaderLate) {
    this.isLeaderLate = isLeaderLate;
  }

  /** Returns whether a queue or a pause, and not a path, can explain a difference. */
  boolean isDoubtful() {
    // After a recent handover, the cause may have come with the leadership.
    return isLeaderLate || !heldNodes.isEmpty();
  }

  void addFollower(int node, PathComparison comparison, boolean isHeld) {
    comparisonsByNode.put(node, comparison);
    if (isHeld) {
      heldNodes.add(node);
    }
  }

  /** Returns whether {@code node} may get the leadership for another reason than its paths. */
  public boolean isAcceptable(int node) {
    PathComparison comparison = comparisonsByNode.get(node);
    return comparison != null && !comparison.isWorse() && !heldNodes.contains(node);
  }

  /** Returns the {@code candidates} with better paths, best first, and otherwise in their order. */
  public List<Integer> listBetterNodes(List<Integer> candidates) {
    Function<Integer, Double> scorer = node -> getComparison(node).computeScore(!isDoubtful());
    List<Integer> betterNodes =
        candidates.stream()
            .filter(node -> comparisonsByNode.containsKey(node) && scorer.apply(node) > 0)
            .toList();
    double bestScore = betterNodes.stream().mapToDouble(scorer::apply).max().orElse(0);
    // Similar scores keep the placement's order, which spreads a node's shards.
    return betterNodes.stream()
        .sorted(
            Comparator.<Integer, Boolean>comparing(node -> 2 * scorer.apply(node) < bestScore)
                .thenComparing(heldNodes::contains))
        .toList();
  }

  private PathComparison getComparison(int node) {
    return Objects.requireNonNull(comparisonsByNode.get(node));
  }
}
