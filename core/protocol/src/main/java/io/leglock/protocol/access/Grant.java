package io.leglock.protocol.access;

import java.util.List;

/**
 * What the holder of a token may do.
 *
 * @param name identifies the holder in errors and logs
 * @param admin whether the holder may use the kill switch and read cluster-wide state
 */
public record Grant(String name, List<AccountRange> accounts, boolean admin) {
  /** Starts the name of each token with which the gateways of a node act for their callers. */
  public static final String SERVICE_NAME_PREFIX = "service-";

  /**
   * Returns the author to record. Only a service token replaces its own name by {@code
   * claimedName}.
   */
  public String resolveAuthor(String claimedName) {
    if (claimedName.isEmpty() || claimedName.equals(name)) {
      return name;
    }
    return name.startsWith(SERVICE_NAME_PREFIX) ? claimedName : name + " for " + claimedName;
  }

  public boolean allowsAccount(int account) {
    for (AccountRange range : accounts) {
      if (range.contains(account)) {
        return true;
      }
    }
    return false;
  }
}
