package io.leglock.coordinator.leader;

import io.leglock.protocol.group.AbortCode;
import io.leglock.protocol.group.AbortReason;
import java.util.concurrent.TimeUnit;
import org.agrona.collections.Int2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Limits the rate of an account whose groups mostly abort with NO_LIQUIDITY, because their other
 * legs lock liquidity and use session budget that other accounts need. No other abort code counts:
 * the others are not caused by the account's own prices and quantities.
 */
final class AbortThrottle {
  /** An abort adds 1 to an account's score, and a commit subtracts 1. */
  private static final int THROTTLED_SCORE = 32;

  private static final int MAX_SCORE = 48;
  private static final long THROTTLED_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(10);
  private static final long HISTORY_NS = TimeUnit.SECONDS.toNanos(1);

  private static final class AbortHistory {
    int score;
    long expiryNs;
    long nextAdmissionNs = Long.MIN_VALUE;
  }

  /** Holds at most one entry for each account of the catalog. */
  private final Int2ObjectHashMap<AbortHistory> historyByAccount = new Int2ObjectHashMap<>();

  private int lastAccount = -1;

  /** Until this time, the shard counts as used by more than one account. */
  private long sharedUntilNs = Long.MIN_VALUE;

  boolean isThrottled(int account, long nowNs) {
    AbortHistory history = historyByAccount.get(account);
    return history != null && nowNs < history.nextAdmissionNs && nowNs < sharedUntilNs;
  }

  void onAdmitted(int account, long nowNs) {
    if (account != lastAccount && lastAccount >= 0) {
      sharedUntilNs = nowNs + HISTORY_NS;
    }
    lastAccount = account;
    AbortHistory history = historyByAccount.get(account);
    if (history != null && nowNs >= history.expiryNs) {
      historyByAccount.remove(account);
    } else if (history != null && history.score >= THROTTLED_SCORE) {
      history.nextAdmissionNs = nowNs + THROTTLED_INTERVAL_NS;
    }
  }

  /** Scores an outcome. {@code reason} is null for a commit. */
  void onOutcome(int account, @Nullable AbortReason reason, long nowNs) {
    if (reason == null) {
      AbortHistory history = historyByAccount.get(account);
      if (history != null && --history.score == 0) {
        historyByAccount.remove(account);
      }
    } else if (reason.code() == AbortCode.NO_LIQUIDITY) {
      AbortHistory history =
          historyByAccount.computeIfAbsent(account, unused -> new AbortHistory());
      history.score = Math.min(MAX_SCORE, history.score + 1);
      history.expiryNs = nowNs + HISTORY_NS;
    }
  }
}
