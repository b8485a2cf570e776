package io.leglock.checker.result;

import io.leglock.checker.model.Rule;
import io.leglock.checker.model.Violation;
import java.math.BigDecimal;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The executed notional of each credit limit and date. Totals of disjoint groups merge exactly. */
public record CreditTotals(Map<String, Total> totalsByName) {
  /**
   * A sum, and the latest group in it.
   *
   * @param isEnforced false if that group preceded the current {@code maxNotional}
   */
  public record Total(
      BigDecimal notional,
      BigDecimal maxNotional,
      String lastGroup,
      long lastStartMicros,
      boolean isEnforced) {
    private static final Comparator<Total> BY_LAST_GROUP =
        Comparator.comparingLong(Total::lastStartMicros).thenComparing(Total::lastGroup);

    private Total addTotal(Total other) {
      Total last = BY_LAST_GROUP.compare(this, other) >= 0 ? this : other;
      return new Total(
          notional.add(other.notional),
          maxNotional,
          last.lastGroup,
          last.lastStartMicros,
          last.isEnforced);
    }
  }

  static CreditTotals createEmpty() {
    return new CreditTotals(new HashMap<>());
  }

  public void addTotal(String name, Total total) {
    totalsByName.merge(name, total, Total::addTotal);
  }

  /** Returns the highest ratio of a total to its limit. */
  public double computeMaxUtilization() {
    return totalsByName.values().stream()
        .mapToDouble(total -> total.notional.doubleValue() / total.maxNotional.doubleValue())
        .reduce(0, Math::max);
  }

  void merge(CreditTotals other) {
    other.totalsByName.forEach(this::addTotal);
  }

  List<Violation> listViolations() {
    return totalsByName.entrySet().stream()
        .filter(entry -> entry.getValue().isEnforced)
        .filter(entry -> entry.getValue().notional.compareTo(entry.getValue().maxNotional) > 0)
        .sorted(Map.Entry.comparingByKey())
        .map(
            entry ->
                new Violation(
                    Rule.CREDIT_EXCEEDED,
                    entry.getValue().lastGroup,
                    "the credit limit %s has an executed notional of %s, but maxNotional is %s"
                        .formatted(
                            entry.getKey(),
                            entry.getValue().notional.toPlainString(),
                            entry.getValue().maxNotional.toPlainString()),
                    List.of()))
        .toList();
  }
}
