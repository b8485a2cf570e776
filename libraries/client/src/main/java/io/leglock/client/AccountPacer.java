package io.leglock.client;

import io.leglock.protocol.message.client.IntakeNotice;
import java.util.concurrent.TimeUnit;
import org.agrona.collections.Long2LongHashMap;

/** One token bucket for each account, all with the rate that a shard's leader has granted. */
final class AccountPacer {
  private static final int MIN_BURST_SIZE = 4;
  private static final long MIN_BURST_NS = TimeUnit.MILLISECONDS.toNanos(20);

  /** A leader repeats its notice, so the limit of a former one ends after this time. */
  private static final long NOTICE_LIFETIME_NS = TimeUnit.MILLISECONDS.toNanos(300);

  /** Keeps the arithmetic on a faulty leader's interval from overflowing. */
  private static final long MAX_INTERVAL_NS = TimeUnit.MINUTES.toNanos(1);

  /** For each account, the time up to which its tokens are used. */
  private final Long2LongHashMap usedUntilNs = new Long2LongHashMap(Long.MIN_VALUE);

  private long intervalNs = IntakeNotice.UNLIMITED;
  private long expiryNs;

  void applyNotice(IntakeNotice notice, long nowNs) {
    intervalNs = Math.min(notice.accountIntervalNs(), MAX_INTERVAL_NS);
    expiryNs = nowNs + NOTICE_LIFETIME_NS;
    if (!isLimited(nowNs)) {
      usedUntilNs.clear();
    }
  }

  boolean isLimited(long nowNs) {
    return intervalNs > IntakeNotice.UNLIMITED && nowNs < expiryNs;
  }

  boolean tryTakeToken(int account, long nowNs) {
    long burstNs = Math.max(MIN_BURST_NS, MIN_BURST_SIZE * intervalNs);
    long nextUsedUntilNs = Math.max(usedUntilNs.get(account), nowNs - burstNs) + intervalNs;
    if (nextUsedUntilNs > nowNs) {
      return false;
    }
    usedUntilNs.put(account, nextUsedUntilNs);
    return true;
  }
}
