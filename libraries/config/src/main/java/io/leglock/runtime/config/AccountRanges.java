package io.leglock.runtime.config;

import io.leglock.protocol.access.AccountRange;
import io.leglock.protocol.group.NameFormat;
import io.leglock.protocol.market.MarketTable;
import io.leglock.protocol.market.Markets;
import java.util.Locale;
import java.util.Optional;

/** Parses account ranges: an account's name, {@code A0100-A0199} or {@code all}. */
public final class AccountRanges {
  public static final String ALL = "all";

  private AccountRanges() {}

  /** Throws if {@code text} names an account that {@code markets} does not have. */
  public static AccountRange parseRange(String text, Markets markets) {
    if (text.strip().equalsIgnoreCase(ALL)) {
      return AccountRange.ALL;
    }
    int numberedCount = markets.getCatalog().accountCount();
    if (numberedCount == 0 || markets.getAccounts().findIndex(text.strip()) >= 0) {
      int account = markets.parseAccount(text.strip());
      return new AccountRange(account, account);
    }
    String[] bounds = text.toUpperCase(Locale.ROOT).split("-", 2);
    int first = NameFormat.ACCOUNT.findIndex(bounds[0].strip());
    int last = NameFormat.ACCOUNT.findIndex(bounds[bounds.length - 1].strip());
    if (first < 0 || last < 0) {
      throw new IllegalArgumentException(
          "account \""
              + text
              + "\" is unknown: expected a name, a range such as A0100-A0199, or all");
    }
    if (first > last) {
      throw new IllegalArgumentException("accounts \"" + text + "\" is an empty range");
    }
    if (last >= numberedCount) {
      throw new IllegalArgumentException(
          "accounts \"%s\" is outside A0000 to %s"
              .formatted(text, NameFormat.ACCOUNT.format(numberedCount - 1)));
    }
    return new AccountRange(first, last);
  }

  /** Returns the same text for every spelling of one range. */
  public static String normalizeRange(String text) {
    return findRange(text, Markets.NUMBERED)
        .map(AccountRange::toString)
        .orElse(MarketTable.toKey(text.strip()));
  }

  /** A process can have a config before it has fetched the accounts that the config names. */
  static Optional<AccountRange> findRange(String text, Markets markets) {
    try {
      return Optional.of(parseRange(text, markets));
    } catch (IllegalArgumentException e) {
      return Optional.empty();
    }
  }
}
