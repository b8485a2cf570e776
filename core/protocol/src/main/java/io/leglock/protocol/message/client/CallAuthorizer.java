package io.leglock.protocol.message.client;

import io.leglock.protocol.access.Grant;
import io.leglock.protocol.access.Permission;
import io.leglock.protocol.market.Markets;
import org.jspecify.annotations.Nullable;

/** Maps each binary request other than a submission to the permission that it needs. */
public final class CallAuthorizer {
  private CallAuthorizer() {}

  /** Returns null if {@code grant} may send {@code request}. An unlisted type needs an admin. */
  public static @Nullable String findDenial(Grant grant, ClientRequest request, Markets markets) {
    if (request instanceof StatusQuery query) {
      return grant.findDenial(Permission.READ, query.id().account(), markets);
    } else if (request instanceof HaltRequest halt && !halt.action().isRead()) {
      return grant.findDenial(Permission.HALT, halt.halt().account(), markets);
    } else if (request instanceof RefusalQuery query && query.account() != Grant.ALL_ACCOUNTS) {
      return grant.findDenial(Permission.READ, query.account(), markets);
    } else if (request instanceof CreditQuery query) {
      return grant.findDenial(Permission.READ, query.account(), markets);
    } else if (request instanceof FeedTailQuery
        || request instanceof VenueStateQuery
        || request instanceof PositionQuery
        || request instanceof IdLookup) {
      return grant.findDenial(Permission.READ, Grant.ALL_ACCOUNTS, markets);
    }
    // Each of these replies has only what the grant may read.
    boolean isFilteredRead =
        request instanceof HaltRequest
            || request instanceof RefusalQuery
            || request instanceof FeedQuery
            || request instanceof MarketTableQuery
            || (request instanceof TradeDateRequest dates && dates.change() == null);
    return isFilteredRead
        ? null
        : grant.findDenial(Permission.ADMINISTER, Grant.ALL_ACCOUNTS, markets);
  }
}
