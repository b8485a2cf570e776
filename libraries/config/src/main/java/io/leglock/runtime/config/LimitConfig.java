package io.leglock.runtime.config;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.leglock.protocol.access.AccountLimits;
import io.leglock.protocol.access.AccountRange;
import io.leglock.protocol.group.Decimals;
import io.leglock.protocol.market.Contract;
import io.leglock.protocol.market.Instrument;
import io.leglock.protocol.market.Markets;
import io.leglock.protocol.validation.FieldChecks;
import java.math.BigDecimal;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Pre-trade limits for each account of a range. An absent field is inherited from the narrowest
 * enclosing range that has it, and otherwise means no limit.
 *
 * @param accounts a range in the syntax of {@link AccountRanges}
 * @param maxGroupNotional bounds the sum of quantity x multiplier x |price|, in USD
 * @param maxGroupNotionalByCurrency the same for other currencies
 */
public record LimitConfig(
    String accounts,
    @Nullable BigDecimal maxLegQuantity,
    @Nullable BigDecimal maxGroupNotional,
    @Nullable Long maxGroupsPerSecond,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) Map<String, BigDecimal> maxGroupNotionalByCurrency,
    @Nullable BigDecimal priceCollarPercent) {
  public static final String DEFAULT_CURRENCY = Instrument.NUMBERED.contract().currency();

  private static final long MAX_RATE = Long.MAX_VALUE / 100;

  /** The YAML reader passes a fraction through a double, which keeps this many digits exactly. */
  private static final int MAX_FRACTION_PRECISION = 15;

  public LimitConfig {
    FieldChecks.requirePresent("accounts", accounts);
    if (maxLegQuantity != null) {
      maxLegQuantity = normalizeLimit("maxLegQuantity", maxLegQuantity);
    }
    if (maxGroupNotional != null) {
      maxGroupNotional = normalizeLimit("maxGroupNotional", maxGroupNotional);
    }
    if (maxGroupsPerSecond != null) {
      FieldChecks.requireRange("maxGroupsPerSecond", maxGroupsPerSecond, 1, MAX_RATE);
    }
    maxGroupNotionalByCurrency =
        new LinkedHashMap<>(Objects.requireNonNullElse(maxGroupNotionalByCurrency, Map.of()));
    maxGroupNotionalByCurrency.replaceAll(LimitConfig::normalizeCurrencyLimit);
    if (priceCollarPercent != null) {
      FieldChecks.requireRange(
          "priceCollarPercent", priceCollarPercent.doubleValue(), 0.001, 1_000);
      priceCollarPercent = Decimals.normalize("priceCollarPercent", priceCollarPercent);
    }
  }

  /** Returns these limits, with each absent one taken from {@code defaults}. */
  public LimitConfig withDefaults(LimitConfig defaults) {
    Map<String, BigDecimal> notionals = new TreeMap<>(defaults.maxGroupNotionalByCurrency);
    notionals.putAll(maxGroupNotionalByCurrency);
    return new LimitConfig(
        accounts,
        maxLegQuantity == null ? defaults.maxLegQuantity : maxLegQuantity,
        maxGroupNotional == null ? defaults.maxGroupNotional : maxGroupNotional,
        maxGroupsPerSecond == null ? defaults.maxGroupsPerSecond : maxGroupsPerSecond,
        notionals,
        priceCollarPercent == null ? defaults.priceCollarPercent : priceCollarPercent);
  }

  /**
   * Returns the limits with inherited fields filled in, each range before those that enclose it.
   * Throws unless every two ranges are disjoint or one is strictly inside the other.
   */
  static List<AccountLimits> resolveLimits(List<LimitConfig> limits, Markets markets) {
    record RangeLimit(AccountRange range, LimitConfig config) {}
    List<RangeLimit> outerFirst = new ArrayList<>();
    for (LimitConfig limit : limits) {
      AccountRanges.findRange(limit.accounts, markets)
          .ifPresent(range -> outerFirst.add(new RangeLimit(range, limit)));
    }
    outerFirst.sort(
        Comparator.comparing(
            RangeLimit::range,
            Comparator.comparingInt(AccountRange::first).thenComparingInt(range -> -range.last())));
    Deque<RangeLimit> enclosing = new ArrayDeque<>();
    Deque<AccountLimits> resolved = new ArrayDeque<>();
    for (RangeLimit limit : outerFirst) {
      AccountRange range = limit.range;
      enclosing.removeIf(outer -> outer.range.last() < range.first());
      RangeLimit outer = enclosing.peek();
      if (outer != null && (outer.range.equals(range) || outer.range.last() < range.last())) {
        throw new IllegalArgumentException(
            "limits for %s and %s overlap: expected one range to be strictly inside the other"
                .formatted(outer.config.accounts, limit.config.accounts));
      }
      LimitConfig inherited =
          outer == null ? limit.config : limit.config.withDefaults(outer.config);
      enclosing.push(new RangeLimit(range, inherited));
      resolved.push(inherited.toLimits(range));
    }
    return List.copyOf(resolved);
  }

  private AccountLimits toLimits(AccountRange range) {
    Map<String, BigDecimal> notionals = new HashMap<>(maxGroupNotionalByCurrency);
    if (maxGroupNotional != null) {
      notionals.put(DEFAULT_CURRENCY, maxGroupNotional);
    }
    return new AccountLimits(
        range,
        maxLegQuantity,
        Map.copyOf(notionals),
        priceCollarPercent,
        maxGroupsPerSecond == null ? Long.MAX_VALUE : maxGroupsPerSecond);
  }

  private static BigDecimal normalizeCurrencyLimit(String currency, BigDecimal limit) {
    if (!currency.matches(Contract.CURRENCY_REGEX) || currency.equals(DEFAULT_CURRENCY)) {
      throw new IllegalArgumentException(
          "maxGroupNotionalByCurrency has \"%s\": expected an uppercase code other than %s, which maxGroupNotional limits"
              .formatted(currency, DEFAULT_CURRENCY));
    }
    return normalizeLimit("maxGroupNotionalByCurrency." + currency, limit);
  }

  static BigDecimal normalizeLimit(String field, BigDecimal value) {
    BigDecimal limit = Decimals.normalizePositive(field, value);
    if (limit.scale() > 0 && limit.precision() > MAX_FRACTION_PRECISION) {
      throw new IllegalArgumentException(
          "%s is %s: expected a whole number or at most %d significant digits"
              .formatted(field, Decimals.format(value), MAX_FRACTION_PRECISION));
    }
    return limit;
  }
}
