package io.leglock.protocol.access;

import io.leglock.protocol.codec.Sha256;
import io.leglock.protocol.credit.CreditLimit;
import io.leglock.protocol.market.Markets;
import io.leglock.protocol.market.TradingStatus;
import io.leglock.protocol.market.VenueSchedule;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The tokens, pre-trade limits, markets and schedules of a cluster. It holds only the SHA-256 hash
 * of each token.
 */
public record AccessPolicy(
    Map<String, Grant> grantsByTokenHash,
    List<AccountLimits> limits,
    Markets markets,
    Map<Integer, VenueSchedule> schedulesByVenue,
    List<CreditLimit> creditLimits) {
  public AccessPolicy(
      Map<String, Grant> grantsByTokenHash,
      List<AccountLimits> limits,
      Markets markets,
      Map<Integer, VenueSchedule> schedulesByVenue) {
    this(grantsByTokenHash, limits, markets, schedulesByVenue, List.of());
  }

  public AccessPolicy(
      Map<String, Grant> grantsByTokenHash, List<AccountLimits> limits, Markets markets) {
    this(grantsByTokenHash, limits, markets, Map.of());
  }

  public AccessPolicy(Map<String, Grant> grantsByTokenHash, List<AccountLimits> limits) {
    this(grantsByTokenHash, limits, Markets.NUMBERED);
  }

  public AccessPolicy withCreditLimits(List<CreditLimit> newLimits) {
    return new AccessPolicy(grantsByTokenHash, limits, markets, schedulesByVenue, newLimits);
  }

  public @Nullable Grant findGrant(String token) {
    return grantsByTokenHash.get(hashToken(token));
  }

  /** Returns whether {@code token} is that of an admin or of a gateway. */
  public boolean mayForward(String token) {
    Grant grant = findGrant(token);
    return grant != null && grant.mayForward();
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

  /** A retired venue counts as closed for good. */
  public VenueSchedule getSchedule(int venue) {
    return markets.getVenueStatus(venue) == TradingStatus.RETIRED
        ? VenueSchedule.ALWAYS_CLOSED
        : schedulesByVenue.getOrDefault(venue, VenueSchedule.ALWAYS_OPEN);
  }

  public static String hashToken(String token) {
    return Sha256.computeHex(token.getBytes(StandardCharsets.UTF_8));
  }
}
