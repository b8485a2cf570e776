package io.leglock.checker.rule;

import io.leglock.checker.model.Rule;
import java.util.Map;
import java.util.TreeMap;

/** The rules that one group broke, each with the first detail that was found. */
final class Findings {
  private final Map<Rule, String> details = new TreeMap<>();

  void add(Rule rule, String detail) {
    details.putIfAbsent(rule, detail);
  }

  boolean isEmpty() {
    return details.isEmpty();
  }

  Map<Rule, String> getDetails() {
    return details;
  }
}
