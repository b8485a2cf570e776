package io.leglock.protocol.access;

import java.util.List;

/**
 * What the holder of a token may do.
 *
 * @param name identifies the holder in errors and logs
 * @param admin whether the holder may use the kill switch and read cluster-wide state
 */
public record Grant(String name, List<AccountRange> accounts, boolean admin) {
  public boolean allowsAccount(int account) {
    for (AccountRange range : accounts) {
      if (range.contains(account)) {
        return true;
      }
    }
    return false;
  }
}
