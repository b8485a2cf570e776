package io.leglock.runtime.config;

import io.leglock.protocol.access.AccountRange;
import io.leglock.protocol.group.NameFormat;
import java.util.Locale;

/** Parses account ranges: {@code A0007}, {@code A0100-A0199} or {@code all}. */
public final class AccountRanges {
  public static final String ALL = "all";

  private AccountRanges() {}

  /** Throws if the range {@code text} names an account that the cluster does not have. */
  public static void requireKnown(String text, int accountCount) {
    AccountRange range = parseRange(text);
    if (!range.equals(AccountRange.ALL) && range.last() >= accountCount) {
      throw new IllegalArgumentException(
          "accounts \"%s\" is outside A0000 to %s"
              .formatted(text, NameFormat.ACCOUNT.format(accountCount - 1)));
    }
  }

  public static AccountRange parseRange(String text) {
    if (text.strip().equalsIgnoreCase(ALL)) {
      return AccountRange.ALL;
    }
    String[] bounds = text.toUpperCase(Locale.ROOT).split("-", 2);
    int first = NameFormat.ACCOUNT.parse(bounds[0].strip());
    int last = NameFormat.ACCOUNT.parse(bounds[bounds.length - 1].strip());
    if (first > last) {
      throw new IllegalArgumentException("accounts \"" + text + "\" is an empty range");
    }
    return new AccountRange(first, last);
  }
}
