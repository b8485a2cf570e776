package io.leglock.checker.result;

import io.leglock.checker.model.GroupRecords;
import io.leglock.checker.model.Rule;
import io.leglock.checker.model.Violation;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;

/** The number of groups that broke each promise and each rule, and a few examples of each rule. */
public record Violations(
    SortedMap<Rule.Promise, Long> countsByPromise,
    SortedMap<Rule, Long> countsByRule,
    List<Violation> examples) {
  private static final int MAX_EXAMPLES_PER_RULE = 5;

  static Violations createEmpty() {
    return new Violations(new TreeMap<>(), new TreeMap<>(), new ArrayList<>());
  }

  /** Counts {@code group}, given the detail of each rule that it broke. */
  public void addGroup(GroupRecords group, Map<Rule, String> details) {
    details.keySet().stream()
        .map(Rule::getPromise)
        .distinct()
        .forEach(promise -> countsByPromise.merge(promise, 1L, Long::sum));
    details.forEach(
        (rule, detail) -> {
          if (countsByRule.merge(rule, 1L, Long::sum) <= MAX_EXAMPLES_PER_RULE) {
            examples.add(Violation.create(rule, detail, group));
          }
        });
  }

  void addViolation(Violation violation) {
    countsByPromise.merge(violation.rule().getPromise(), 1L, Long::sum);
    if (countsByRule.merge(violation.rule(), 1L, Long::sum) <= MAX_EXAMPLES_PER_RULE) {
      examples.add(violation);
    }
  }

  void merge(Violations other) {
    Tally.mergeCounts(countsByPromise, other.countsByPromise);
    Tally.mergeCounts(countsByRule, other.countsByRule);
    for (Violation example : other.examples) {
      if (examples.stream().filter(kept -> kept.rule() == example.rule()).count()
          < MAX_EXAMPLES_PER_RULE) {
        examples.add(example);
      }
    }
    examples.sort(Comparator.comparing(Violation::rule).thenComparing(Violation::group));
  }
}
