package io.leglock.consensus.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** What all replicas of a shard have applied, against which each further step is checked. */
final class ShardHistory {
  private final List<Long> values = new ArrayList<>();
  private final Set<Integer> leaderTerms = new HashSet<>();

  int getSize() {
    return values.size();
  }

  int getLeadershipCount() {
    return leaderTerms.size();
  }

  void recordLeadership(int term) {
    assertThat(leaderTerms.add(term)).as("term %d has one leadership", term).isTrue();
  }

  /** Checks a {@code value} whose halves are a term and the proposal's number in that term. */
  void recordApply(int index, long value) {
    long expectedValue;
    if (index < values.size()) {
      expectedValue = values.get(index);
    } else {
      long previous = index == 0 ? 0 : values.get(index - 1);
      expectedValue = value >> 32 > previous >> 32 ? value >> 32 << 32 : previous + 1;
      values.add(value);
    }
    if (value != expectedValue) {
      throw new AssertionError(
          "entry %d is %x, expected %x".formatted(index, value, expectedValue));
    }
  }
}
