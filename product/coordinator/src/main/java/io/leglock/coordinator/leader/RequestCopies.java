package io.leglock.coordinator.leader;

import io.leglock.coordinator.state.ShardState;
import io.leglock.protocol.actor.Address;
import io.leglock.protocol.message.commit.GroupMessage;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/**
 * Recognizes the copies of a request that a venue sends through every replica. Each answer occupies
 * session budget, so only the first copy gets one.
 */
final class RequestCopies {
  /** Shorter than a venue's retransmission interval. */
  private static final long MAX_COPY_DELAY_NS = TimeUnit.MILLISECONDS.toNanos(150);

  private static final int MAX_REQUEST_COUNT = ShardState.MAX_OPEN_GROUPS;

  private record Request(int venue, GroupMessage message) {}

  private record Arrivals(long firstNs, List<Address> routes) {}

  private final Map<Request, Arrivals> arrivalsByRequest = new LinkedHashMap<>();

  /** Returns false for a copy. A second arrival through the same {@code route} is a new request. */
  boolean tryAddRequest(int venue, Address route, GroupMessage message, long nowNs) {
    removeOldRequests(nowNs);
    Request request = new Request(venue, message);
    Arrivals arrivals = arrivalsByRequest.get(request);
    if (arrivals != null && !arrivals.routes().contains(route)) {
      arrivals.routes().add(route);
      return false;
    }
    arrivalsByRequest.remove(request);
    arrivalsByRequest.put(request, new Arrivals(nowNs, new ArrayList<>(List.of(route))));
    return true;
  }

  private void removeOldRequests(long nowNs) {
    Iterator<Arrivals> oldestFirst = arrivalsByRequest.values().iterator();
    while (oldestFirst.hasNext()
        && (nowNs - oldestFirst.next().firstNs() > MAX_COPY_DELAY_NS
            || arrivalsByRequest.size() >= MAX_REQUEST_COUNT)) {
      oldestFirst.remove();
    }
  }
}
