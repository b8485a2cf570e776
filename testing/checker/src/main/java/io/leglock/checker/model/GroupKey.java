package io.leglock.checker.model;

import java.time.LocalDate;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/**
 * Identifies a group: the index of its account, the client's ID, and its optional trade date. The
 * ID of a named account starts with the name and a tab, which no ID contains.
 */
public record GroupKey(int account, String id, @Nullable LocalDate tradeDate) {
  private static final int NAMED_ACCOUNT = 1 << 20;

  public GroupKey(int account, String id) {
    this(account, id, null);
  }

  public static GroupKey of(String accountName, String id) {
    String name = accountName.toUpperCase(Locale.ROOT);
    int account = Names.findIndex(name, Names::formatAccount);
    return account >= 0 ? new GroupKey(account, id) : new GroupKey(NAMED_ACCOUNT, name + '\t' + id);
  }

  public GroupKey withTradeDate(@Nullable LocalDate newTradeDate) {
    return new GroupKey(account, id, newTradeDate);
  }

  public String getAccountName() {
    return account == NAMED_ACCOUNT
        ? id.substring(0, Math.max(0, id.indexOf('\t')))
        : Names.formatAccount(account);
  }

  public String getClientId() {
    return id.substring(id.indexOf('\t') + 1);
  }

  @Override
  public String toString() {
    return getAccountName() + "/" + getClientId() + (tradeDate == null ? "" : " of " + tradeDate);
  }
}
