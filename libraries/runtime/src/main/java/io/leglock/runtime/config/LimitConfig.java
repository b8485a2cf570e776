package io.leglock.runtime.config;

import static io.leglock.protocol.validation.FieldChecks.requirePresent;
import static io.leglock.protocol.validation.FieldChecks.requireRange;

import io.leglock.protocol.access.AccountLimits;
import io.leglock.protocol.access.AccountRange;
import io.leglock.protocol.group.Prices;
import java.math.BigDecimal;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Pre-trade limits for each account of a range. An absent field is inherited from the narrowest
 * enclosing range that has it, and otherwise means no limit.
 *
 * @param accounts a range in the syntax of {@link AccountRanges}
 * @param maxGroupNotional bounds the sum of quantity times limit price, in whole currency units
 */
public record LimitConfig(
    String accounts,
    @Nullable Long maxLegQuantity,
    @Nullable Long maxGroupNotional,
    @Nullable Long maxGroupsPerSecond) {
  private static final long TICKS_PER_UNIT = Prices.toTicks(BigDecimal.ONE);

  public LimitConfig {
    requirePresent("accounts", accounts);
    AccountRanges.parseRange(accounts);
    validateLimit("maxLegQuantity", maxLegQuantity);
    validateLimit("maxGroupNotional", maxGroupNotional);
    validateLimit("maxGroupsPerSecond", maxGroupsPerSecond);
  }

  /** Returns these limits, with each absent one taken from {@code defaults}. */
  public LimitConfig withDefaults(LimitConfig defaults) {
    return new LimitConfig(
        accounts,
        maxLegQuantity == null ? defaults.maxLegQuantity : maxLegQuantity,
        maxGroupNotional == null ? defaults.maxGroupNotional : maxGroupNotional,
        maxGroupsPerSecond == null ? defaults.maxGroupsPerSecond : maxGroupsPerSecond);
  }

  public AccountRange getRange() {
    return AccountRanges.parseRange(accounts);
  }

  /** Throws unless every two ranges are disjoint or one is strictly inside the other. */
  static void validateNesting(List<LimitConfig> limits) {
    resolveLimits(limits);
  }

  /**
   * Returns the limits with inherited fields filled in, each range before those that enclose it.
   */
  static List<AccountLimits> resolveLimits(List<LimitConfig> limits) {
    Comparator<AccountRange> outerFirst =
        Comparator.comparingInt(AccountRange::first).thenComparingInt(range -> -range.last());
    Deque<LimitConfig> enclosing = new ArrayDeque<>();
    Deque<AccountLimits> resolved = new ArrayDeque<>();
    for (LimitConfig limit :
        limits.stream().sorted(Comparator.comparing(LimitConfig::getRange, outerFirst)).toList()) {
      AccountRange range = limit.getRange();
      enclosing.removeIf(outer -> outer.getRange().last() < range.first());
      LimitConfig outer = enclosing.peek();
      if (outer != null
          && (outer.getRange().equals(range) || outer.getRange().last() < range.last())) {
        throw new IllegalArgumentException(
            "limits for %s and %s overlap: expected one range to be strictly inside the other"
                .formatted(outer.accounts, limit.accounts));
      }
      enclosing.push(outer == null ? limit : limit.withDefaults(outer));
      resolved.push(enclosing.getFirst().toLimits());
    }
    return List.copyOf(resolved);
  }

  private AccountLimits toLimits() {
    return new AccountLimits(
        getRange(),
        maxLegQuantity == null ? Long.MAX_VALUE : maxLegQuantity,
        maxGroupNotional == null ? Long.MAX_VALUE : maxGroupNotional * TICKS_PER_UNIT,
        maxGroupsPerSecond == null ? Long.MAX_VALUE : maxGroupsPerSecond);
  }

  private static void validateLimit(String field, @Nullable Long value) {
    if (value != null) {
      requireRange(field, value, 1, Long.MAX_VALUE / TICKS_PER_UNIT);
    }
  }
}
