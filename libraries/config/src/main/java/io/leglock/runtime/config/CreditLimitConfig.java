package io.leglock.runtime.config;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.leglock.protocol.credit.CreditLimit;
import io.leglock.protocol.feed.AccountSet;
import io.leglock.protocol.market.InstrumentField;
import io.leglock.protocol.market.Markets;
import io.leglock.protocol.validation.FieldChecks;
import java.math.BigDecimal;
import java.time.Instant;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * One {@link CreditLimit}.
 *
 * @param accounts ranges in the syntax of {@link AccountRanges}
 * @param currency USD if absent
 * @param since when the limit was created; absent if it has existed since the cluster's first start
 * @param loweredAt when {@code maxNotional} was last lowered
 */
public record CreditLimitConfig(
    String name,
    List<String> accounts,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean perAccount,
    BigDecimal maxNotional,
    @Nullable String currency,
    @Nullable String since,
    @Nullable String loweredAt) {
  /** A leader searches all limits once for each account and date. */
  static final int MAX_LIMIT_COUNT = 10_000;

  public CreditLimitConfig {
    TokenConfig.validateName(name);
    FieldChecks.requirePresent("accounts", accounts);
    FieldChecks.requireRange("size of accounts", accounts.size(), 1, Integer.MAX_VALUE);
    accounts.forEach(range -> FieldChecks.requirePresent("an element of accounts", range));
    FieldChecks.requirePresent("maxNotional", maxNotional);
    maxNotional = LimitConfig.normalizeLimit("maxNotional", maxNotional);
    BigDecimal maxValue = CreditLimit.toNotional(CreditLimit.MAX_AMOUNT);
    if (maxNotional.scale() > CreditLimit.SCALE || maxNotional.compareTo(maxValue) > 0) {
      throw new IllegalArgumentException(
          "maxNotional is %s: expected at most %s, with at most %d decimal places"
              .formatted(maxNotional.toPlainString(), maxValue.toPlainString(), CreditLimit.SCALE));
    }
    currency =
        currency == null
            ? LimitConfig.DEFAULT_CURRENCY
            : InstrumentField.CURRENCY.normalizeValue(currency);
    parseTimeMs("since", since);
    parseTimeMs("loweredAt", loweredAt);
  }

  /**
   * Returns this limit with the fields that are not null changed. It keeps its use, and a lower
   * {@code newMaxNotional} makes the shards divide it again.
   */
  public CreditLimitConfig withChanges(
      @Nullable List<String> newAccounts, @Nullable BigDecimal newMaxNotional, Instant time) {
    boolean isLowered = newMaxNotional != null && newMaxNotional.compareTo(maxNotional) < 0;
    long loweredAtMs = Math.max(time.toEpochMilli(), parseTimeMs("loweredAt", loweredAt) + 1);
    return new CreditLimitConfig(
        name,
        Objects.requireNonNullElse(newAccounts, accounts),
        perAccount,
        Objects.requireNonNullElse(newMaxNotional, maxNotional),
        currency,
        since,
        isLowered ? Instant.ofEpochMilli(loweredAtMs).toString() : loweredAt);
  }

  /** Omits the accounts that {@code markets} lacks. */
  public CreditLimit toLimit(Markets markets) {
    return new CreditLimit(
        name,
        AccountSet.of(
            accounts.stream()
                .flatMap(text -> AccountRanges.findRange(text, markets).stream())
                .toList()),
        perAccount,
        Objects.requireNonNull(currency),
        maxNotional.movePointRight(CreditLimit.SCALE).longValueExact(),
        parseTimeMs("since", since),
        parseTimeMs("loweredAt", loweredAt));
  }

  private static long parseTimeMs(String field, @Nullable String text) {
    return text == null ? 0 : FieldChecks.parseTime(field, text).toEpochMilli();
  }
}
