package io.leglock.coordinator;

import io.leglock.protocol.access.AccessPolicy;
import io.leglock.protocol.access.Grant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The valid tokens that one connection has forwarded, under whose names it may then submit. */
final class ForwardedTokens {
  private record Caller(String tokenHash, Grant grant) {}

  private final Map<String, Caller> callersByName = new HashMap<>();
  private final AllowedTokenCache allowedTokens = new AllowedTokenCache();

  /** Adds {@code token} and returns its grant, or returns null if {@code policy} lacks it. */
  @Nullable Grant addToken(String token, AccessPolicy policy) {
    return addTokenHash(AccessPolicy.hashToken(token), policy);
  }

  @Nullable Grant findGrant(String tokenName) {
    Caller caller = callersByName.get(tokenName);
    return caller == null ? null : caller.grant();
  }

  boolean mayTrade(String tokenName, int account) {
    if (allowedTokens.containsToken(tokenName, account)) {
      return true;
    }
    Grant grant = findGrant(tokenName);
    boolean isAllowed = grant != null && grant.mayTrade(account);
    if (isAllowed) {
      allowedTokens.addToken(tokenName, account);
    }
    return isAllowed;
  }

  /** Replaces each grant with that of {@code policy}, and removes the tokens that it lacks. */
  void applyPolicy(AccessPolicy policy) {
    List<Caller> previous = List.copyOf(callersByName.values());
    callersByName.clear();
    allowedTokens.clear();
    previous.forEach(caller -> addTokenHash(caller.tokenHash(), policy));
  }

  private @Nullable Grant addTokenHash(String tokenHash, AccessPolicy policy) {
    Grant grant = policy.grantsByTokenHash().get(tokenHash);
    if (grant != null) {
      callersByName.put(grant.name(), new Caller(tokenHash, grant));
    }
    return grant;
  }
}
