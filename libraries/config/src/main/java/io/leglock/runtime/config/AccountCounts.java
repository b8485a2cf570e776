package io.leglock.runtime.config;

import io.leglock.protocol.group.NameFormat;
import io.leglock.protocol.market.MarketEntry;
import io.leglock.protocol.market.MarketTable;

/** Checks a change of {@code accountCount} against the named accounts. */
public final class AccountCounts {
  private AccountCounts() {}

  /** Throws {@link IllegalArgumentException} if a named account would also get a numbered index. */
  public static void requireDistinctNames(MarketTable accounts, int storedCount, int accountCount) {
    for (MarketEntry account : accounts.listEntries()) {
      int index = NameFormat.ACCOUNT.findIndex(MarketTable.toKey(account.name()));
      if (index >= storedCount && index < accountCount) {
        throw new IllegalArgumentException(
            "accountCount is %d: expected at most %d, since \"%s\" is a named account"
                .formatted(accountCount, index, account.name()));
      }
    }
  }
}
