package io.leglock.gateway.fix;

import java.time.Instant;
import java.util.List;

/**
 * What the replies to a NewOrderList repeat, and so all that is retained while the list is open.
 *
 * @param isResent whether an earlier copy of the list may have reached a gateway
 */
record ListSummary(
    String listId,
    boolean isResent,
    Instant sendingTime,
    List<String> clientOrderIds,
    List<Order> orders) {
  record Order(String symbol, char side, String quantity) {}
}
