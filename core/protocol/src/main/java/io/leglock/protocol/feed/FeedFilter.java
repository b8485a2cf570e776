package io.leglock.protocol.feed;

import io.leglock.protocol.codec.Decoder;
import io.leglock.protocol.codec.Encodable;
import io.leglock.protocol.codec.Encoder;
import io.leglock.protocol.group.TradeDates;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Selects outcomes of the feed.
 *
 * @param sinceMs omits the outcomes that were decided before this Unix time
 * @param epochDay the only trade date to read, or {@code TradeDates.NONE} for all outcomes
 */
public record FeedFilter(AccountSet accounts, long sinceMs, int epochDay) implements Encodable {
  public static final FeedFilter ALL = new FeedFilter(AccountSet.ALL, 0, TradeDates.NONE);

  private static final int MAX_SELECTIVE_ACCOUNT_COUNT = 1_024;

  /** Returns a filter for all accounts. A null argument excludes nothing. */
  public static FeedFilter of(@Nullable Instant since, @Nullable LocalDate tradeDate) {
    long sinceMs =
        since == null
            ? 0
            : Math.max(1, TimeUnit.MILLISECONDS.convert(Duration.between(Instant.EPOCH, since)));
    return new FeedFilter(AccountSet.ALL, sinceMs, TradeDates.toEpochDay(tradeDate));
  }

  public FeedFilter withAccounts(AccountSet newAccounts) {
    return new FeedFilter(newAccounts, sinceMs, epochDay);
  }

  /** Returns this filter without the accounts that are not in {@code allowedAccounts}. */
  public FeedFilter restrictAccounts(AccountSet allowedAccounts) {
    return withAccounts(accounts.intersect(allowedAccounts));
  }

  /** Returns whether there are few enough accounts to look each up in an archive's index. */
  public boolean isSelective() {
    return accounts.countAccounts() <= MAX_SELECTIVE_ACCOUNT_COUNT;
  }

  /** Tests {@code entry} against all but {@code accounts}, which a caller can test faster. */
  public boolean acceptsTimeAndDate(FeedEntry entry) {
    return (epochDay == TradeDates.NONE || entry.decodeEpochDay() == epochDay)
        && (sinceMs == 0 || entry.decodeDecidedAtMs() >= sinceMs);
  }

  @Override
  public void encode(Encoder out) {
    out.write(accounts).writeLong(sinceMs).writeInt(epochDay);
  }

  public static FeedFilter decode(Decoder in) {
    return new FeedFilter(AccountSet.decode(in), in.readLong(), TradeDates.decodeEpochDay(in));
  }
}
