package io.leglock.gateway.fix;

import java.time.Instant;
import java.util.List;

/**
 * All that is retained of an order message until it is answered.
 *
 * @param isResent whether its flags say that an earlier copy may have reached a gateway
 * @param clientOrderIds one for each leg
 */
record OrderSummary(
    boolean isResent, Instant sendingTime, List<String> clientOrderIds, GroupReports reports) {}
