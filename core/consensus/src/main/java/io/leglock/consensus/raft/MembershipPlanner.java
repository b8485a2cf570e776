package io.leglock.consensus.raft;

import io.leglock.consensus.log.Membership;
import java.util.Comparator;
import java.util.List;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/** Chooses the next single-member change toward the desired membership. */
final class MembershipPlanner {
  private MembershipPlanner() {}

  /**
   * Returns the membership to log at {@code index}, or null if no step is possible now. One learner
   * at a time is added and then promoted. An undesired voter is removed once it has a replacement
   * that every desired voter knows of. Otherwise a voter that missed the move, an old disk and the
   * erased former voter could restart the earlier membership. The leader never removes itself.
   *
   * <p>A removed voter may be erased. So it stays until a majority of the others is complete, and
   * unless it is dead, until every desired voter is.
   *
   * @param isReady tests whether a member is responsive and caught up
   * @param storesCurrent tests whether a member has synced the entry of {@code current}
   * @param isComplete tests whether a member has copied all that its snapshot refers to
   * @param isDead tests whether a member has been silent for several seconds
   */
  static @Nullable Membership planStep(
      Membership current,
      List<Integer> desiredNodes,
      int leaderNode,
      IntPredicate isReady,
      IntPredicate storesCurrent,
      IntPredicate isComplete,
      IntPredicate isDead,
      long index) {
    List<Integer> voters = current.voters();
    List<Integer> learners = current.learners();
    if (!desiredNodes.containsAll(learners)) {
      return new Membership(index, voters, List.of());
    }
    Integer undesired =
        voters.stream()
            .filter(voter -> voter != leaderNode && !desiredNodes.contains(voter))
            .min(
                Comparator.<Integer, Boolean>comparing(storesCurrent::test)
                    .thenComparing(isReady::test))
            .orElse(null);
    if (undesired != null && voters.size() > desiredNodes.size()) {
      Membership smaller =
          new Membership(
              index, voters.stream().filter(voter -> !voter.equals(undesired)).toList(), learners);
      boolean isReplacementKnown =
          voters.stream().filter(desiredNodes::contains).allMatch(storesCurrent::test);
      boolean keepsCopies =
          smaller.hasMajority(isComplete)
              && (isDead.test(undesired)
                  || voters.stream().filter(desiredNodes::contains).allMatch(isComplete::test));
      return isReplacementKnown && keepsCopies && smaller.hasMajority(isReady) ? smaller : null;
    }
    if (!learners.isEmpty()) {
      return isReady.test(learners.get(0))
          ? new Membership(index, current.listMembers(), List.of())
          : null;
    }
    return desiredNodes.stream()
        .filter(node -> !voters.contains(node))
        .findFirst()
        .map(node -> new Membership(index, voters, List.of(node)))
        .orElse(null);
  }
}
