package io.leglock.protocol.access;

/** Pre-trade limits that apply to each account in {@code accounts} separately. */
public record AccountLimits(
    AccountRange accounts,
    long maxLegQuantity,
    long maxGroupNotionalTicks,
    long maxGroupsPerSecond) {
  public static final AccountLimits UNLIMITED =
      new AccountLimits(AccountRange.ALL, Long.MAX_VALUE, Long.MAX_VALUE, Long.MAX_VALUE);
}
