package io.leglock.protocol.access;

import java.math.BigDecimal;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Pre-trade limits that apply to each account in {@code accounts} separately.
 *
 * @param maxNotionalByCurrency empty for no limit. Otherwise an absent currency has the limit 0.
 * @param priceCollarPercent how far a limit price may be from the reference price
 */
public record AccountLimits(
    AccountRange accounts,
    @Nullable BigDecimal maxLegQuantity,
    Map<String, BigDecimal> maxNotionalByCurrency,
    @Nullable BigDecimal priceCollarPercent,
    long maxGroupsPerSecond) {
  public static final AccountLimits UNLIMITED =
      new AccountLimits(AccountRange.ALL, null, Map.of(), null, Long.MAX_VALUE);
}
