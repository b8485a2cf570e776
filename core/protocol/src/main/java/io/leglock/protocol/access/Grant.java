package io.leglock.protocol.access;

import io.leglock.protocol.market.Markets;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * What the holder of a token may do.
 *
 * @param name identifies the holder in errors and logs
 */
public record Grant(String name, List<AccountRange> accounts, Role role) {
  /** The {@code account} of an operation on every account. */
  public static final int ALL_ACCOUNTS = -1;

  /** Starts the name of each token with which a node or a gateway acts for its callers. */
  public static final String SERVICE_NAME_PREFIX = "service-";

  /** Follows the name of a token that a rotation has replaced, and precedes the revision. */
  public static final String RETIRED_SUFFIX = "-retired-";

  /** Marks a token that was in a replaced file, but had another name than that file's token. */
  public static final String FILE_SUFFIX = "-file";

  private static final Pattern RETIRED_NAME =
      Pattern.compile("(admin|service-[CG]\\d+)(" + FILE_SUFFIX + ")?" + RETIRED_SUFFIX + "\\d+");

  public Grant(String name, List<AccountRange> accounts, boolean admin) {
    this(name, accounts, admin ? Role.ADMIN : Role.TRADER);
  }

  public boolean admin() {
    return role == Role.ADMIN;
  }

  public boolean gateway() {
    return role == Role.GATEWAY;
  }

  /** The one authorization rule, for every interface, at the gateways and at the leaders. */
  public boolean isAllowed(Permission permission, int account) {
    return switch (permission) {
      case READ -> gateway() || allowsAccount(account);
      case TRADE -> hasTradingRole() && allowsAccount(account);
      case HALT ->
          admin()
              || (role == Role.RISK && allowsAccount(account))
              || (role == Role.TRADER && account != ALL_ACCOUNTS && allowsAccount(account));
      case ADMINISTER -> admin();
    };
  }

  /** Returns null if {@link #isAllowed}, and else the detail of the FORBIDDEN error. */
  public @Nullable String findDenial(Permission permission, int account, Markets markets) {
    return isAllowed(permission, account) ? null : describeDenial(permission, account, markets);
  }

  private String describeDenial(Permission permission, int account, Markets markets) {
    if (permission == Permission.ADMINISTER) {
      return describeMissingAdminRight();
    } else if (permission == Permission.TRADE && !hasTradingRole()) {
      return describeRole("trade");
    } else if (permission == Permission.HALT && role != Role.TRADER && role != Role.RISK) {
      return describeRole("change a kill switch");
    } else if (permission == Permission.HALT && role == Role.TRADER && account == ALL_ACCOUNTS) {
      return describeRole(
          "change the kill switch for all accounts: name an account, or use a risk or admin token");
    }
    return "token \"%s\" does not cover %s"
        .formatted(
            name,
            account == ALL_ACCOUNTS
                ? "every account"
                : "account " + markets.formatAccount(account));
  }

  /** Returns the detail of the error for an {@code action} that the role excludes. */
  public String describeRole(String action) {
    return "token \"%s\" has the role %s, which may not %s"
        .formatted(name, role.formatName(), action);
  }

  private boolean hasTradingRole() {
    return role == Role.TRADER || admin();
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
    return admin() || gateway();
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
    return isAllowed(Permission.READ, account);
  }

  public boolean mayTrade(int account) {
    return isAllowed(Permission.TRADE, account);
  }

  /** Returns whether the holder may see the kill switch of {@code account}, and its history. */
  public boolean mayReadHalt(int account) {
    return account == ALL_ACCOUNTS || admin() || mayRead(account);
  }

  private boolean allowsAccount(int account) {
    if (account == ALL_ACCOUNTS) {
      return accounts.contains(AccountRange.ALL);
    }
    for (int index = 0; index < accounts.size(); index++) {
      if (accounts.get(index).contains(account)) {
        return true;
      }
    }
    return false;
  }
}
