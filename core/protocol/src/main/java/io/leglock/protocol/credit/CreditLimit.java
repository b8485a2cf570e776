package io.leglock.protocol.credit;

import com.dynatrace.hash4j.hashing.Hashing;
import io.leglock.protocol.feed.AccountSet;
import java.math.BigDecimal;

/**
 * A limit on the gross notional that commits in one currency on each date. Amounts are counted in
 * units of 10^-{@link #SCALE} of the currency.
 *
 * @param perAccount whether each of {@code accounts} has the limit separately, or all share it
 * @param sinceMs when the limit was created. It counts no earlier group.
 * @param loweredAtMs when {@code maxAmount} was last lowered, or 0
 */
public record CreditLimit(
    String name,
    AccountSet accounts,
    boolean perAccount,
    String currency,
    long maxAmount,
    long sinceMs,
    long loweredAtMs) {
  public static final int SCALE = 4;

  /** A sum of 90 such amounts fits a long. */
  public static final long MAX_AMOUNT = 100_000_000_000_000_000L;

  /** A limited account can use the dates that are at most this far from the leader's UTC day. */
  public static final int MAX_DATE_DISTANCE_DAYS = 4;

  public static BigDecimal toNotional(long amount) {
    BigDecimal notional = BigDecimal.valueOf(amount, SCALE).stripTrailingZeros();
    return notional.setScale(Math.max(0, notional.scale()));
  }

  /**
   * Returns the stored identity of this limit, which a change of its amount or accounts keeps. It
   * has 62 bits, so that no counter ID overflows.
   */
  public long computeId() {
    return Hashing.komihash5_0()
            .hashCharsToLong(name + "/" + currency + "/" + perAccount + "/" + sinceMs)
        >>> 2;
  }

  /** Returns the identity of the counter to which a group of {@code account} adds. */
  public long computeCounterId(int account, int epochDay) {
    return computeId() + ((long) epochDay << Integer.SIZE) + (perAccount ? account : 0);
  }

  /** Returns what {@code shard} may commit before any transfer. The shares add up to the limit. */
  public long computeShare(int shard, int shardCount) {
    return maxAmount / shardCount + (shard < maxAmount % shardCount ? 1 : 0);
  }

  public String formatAmount(long amount) {
    return toNotional(amount).toPlainString() + " " + currency;
  }
}
