package io.leglock.checker.model;

import java.util.List;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** Everything that clients and venues recorded about one group, in no particular order. */
public record GroupRecords(GroupKey key, List<Request> requests, List<VenueEvent> events) {
  /** Returns the matching request with the least {@code time}, or null. */
  public @Nullable Request findEarliestRequest(
      Predicate<Request> filter, ToLongFunction<Request> time) {
    Request earliest = null;
    for (Request request : requests) {
      if (filter.test(request)
          && (earliest == null || time.applyAsLong(request) < time.applyAsLong(earliest))) {
        earliest = request;
      }
    }
    return earliest;
  }

  public @Nullable Request findFirstOutcome() {
    return findEarliestRequest(Request::hasOutcome, Request::answeredMicros);
  }

  /** Like {@link #findFirstOutcome}, without the stream events. */
  public @Nullable Request findFirstOutcomeReply() {
    return findEarliestRequest(
        request -> request.hasOutcome() && !request.isStreamEvent(), Request::answeredMicros);
  }

  /**
   * Returns when a venue or a client first saw that the group had begun, or {@link Fault#NEVER}.
   */
  public long findFirstObservedMicros() {
    Request answer = findEarliestRequest(Request::showsStart, Request::answeredMicros);
    long micros = answer == null ? Fault.NEVER : answer.answeredMicros();
    for (VenueEvent event : events) {
      micros = Math.min(micros, event.hostMicros());
    }
    return micros;
  }

  /** Returns the group's shard, or -1 if no record states it. */
  public int findShard() {
    int shard = -1;
    for (Request request : requests) {
      shard = Math.max(shard, request.shard());
    }
    for (VenueEvent event : events) {
      shard = Math.max(shard, event.shard());
    }
    return shard;
  }
}
