package io.leglock.protocol.access;

import io.leglock.protocol.codec.Sha256;
import io.leglock.protocol.market.Markets;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The tokens, pre-trade limits and markets of a cluster. It holds only the SHA-256 hash of each
 * token.
 */
public record AccessPolicy(
    Map<String, Grant> grantsByTokenHash, List<AccountLimits> limits, Markets markets) {
  public AccessPolicy(Map<String, Grant> grantsByTokenHash, List<AccountLimits> limits) {
    this(grantsByTokenHash, limits, Markets.NUMBERED);
  }

  public @Nullable Grant findGrant(String token) {
    return grantsByTokenHash.get(hashToken(token));
  }

  public boolean isAdmin(String token) {
    Grant grant = findGrant(token);
    return grant != null && grant.admin();
  }

  /** Returns the first entry of {@code limits} that covers {@code account}. */
  public AccountLimits getLimits(int account) {
    for (AccountLimits entry : limits) {
      if (entry.accounts().contains(account)) {
        return entry;
      }
    }
    return AccountLimits.UNLIMITED;
  }

  public static String hashToken(String token) {
    return Sha256.computeHex(token.getBytes(StandardCharsets.UTF_8));
  }
}
