package io.leglock.protocol.access;

import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * What the holder of a token may do.
 *
 * @param name identifies the holder in errors and logs
 * @param admin whether the holder may use the kill switch and read cluster-wide state
 * @param gateway whether the holder is a gateway process. It reads for every account, but trades
 *     and halts only for a caller whose token it presents.
 */
public record Grant(String name, List<AccountRange> accounts, boolean admin, boolean gateway) {
  /** Starts the name of each token with which a node or a gateway acts for its callers. */
  public static final String SERVICE_NAME_PREFIX = "service-";

  /** Follows the name of a token that a rotation has replaced, and precedes the revision. */
  public static final String RETIRED_SUFFIX = "-retired-";

  /** Marks a token that was in a replaced file, but had another name than that file's token. */
  public static final String FILE_SUFFIX = "-file";

  private static final Pattern RETIRED_NAME =
      Pattern.compile("(admin|service-[CG]\\d+)(" + FILE_SUFFIX + ")?" + RETIRED_SUFFIX + "\\d+");

  public Grant(String name, List<AccountRange> accounts, boolean admin) {
    this(name, accounts, admin, /* gateway= */ false);
  }

  public static boolean isRetiredName(String name) {
    return RETIRED_NAME.matcher(name).matches();
  }

  /** Returns {@code name} without the suffix of a retired token. */
  public static String getOriginalName(String name) {
    Matcher matcher = RETIRED_NAME.matcher(name);
    return matcher.matches() ? matcher.group(1) : name;
  }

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

  /** Returns whether the holder may send requests under the name of another token. */
  public boolean mayForward() {
    return admin || gateway;
  }

  /** Returns the detail of the error for a request that needs an admin token. */
  public String describeMissingAdminRight() {
    return "token \"" + name + "\" is not an admin token";
  }

  /** Returns the detail of the error for a submission that names a token. */
  public String describeForbiddenName() {
    return "token \"" + name + "\" may not submit on behalf of another token";
  }

  /** Returns whether the holder may read the name and the outcomes of {@code account}. */
  public boolean mayRead(int account) {
    return gateway || allowsAccount(account);
  }

  public boolean allowsAccount(int account) {
    for (int index = 0; index < accounts.size(); index++) {
      if (accounts.get(index).contains(account)) {
        return true;
      }
    }
    return false;
  }
}
