package io.leglock.protocol.access;

import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The tokens and pre-trade limits of a cluster. It holds only the SHA-256 hash of each token. */
public record AccessPolicy(Map<String, Grant> grantsByTokenHash, List<AccountLimits> limits) {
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
    try {
      MessageDigest digest = MessageDigest.getInstance("SHA-256");
      return HexFormat.of().formatHex(digest.digest(token.getBytes(StandardCharsets.UTF_8)));
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException("the JDK has no SHA-256 provider", e);
    }
  }
}
