package io.leglock.gateway.fix;

import io.leglock.client.GroupResult;
import io.leglock.protocol.group.GroupId;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the status of a list from going back. Results reach an event loop in any order, so a
 * request that an outcome has overtaken reports that outcome too. It is thread-safe.
 */
final class OpenRequests {
  private final Map<GroupId, Entry> entriesById = new HashMap<>();

  private static final class Entry {
    int requestCount;
    @Nullable GroupResult finalResult;
  }

  /** Counts a request for {@code id} as open until its replies are built. */
  <T> CompletableFuture<T> trackRequest(GroupId id, Supplier<CompletableFuture<T>> request) {
    changeRequestCount(id, 1);
    return CompletableFuture.completedFuture(request)
        .thenCompose(Supplier::get)
        .whenComplete((replies, failure) -> changeRequestCount(id, -1));
  }

  /** Returns what an open request must report, in the task that sends its replies. */
  synchronized GroupResult resolveResult(GroupResult result) {
    Entry entry = Objects.requireNonNull(entriesById.get(result.id()));
    if (result.outcome() != null) {
      entry.finalResult = result;
    }
    return Objects.requireNonNullElse(entry.finalResult, result);
  }

  private synchronized void changeRequestCount(GroupId id, int change) {
    Entry entry = entriesById.computeIfAbsent(id, unused -> new Entry());
    entry.requestCount += change;
    if (entry.requestCount == 0) {
      entriesById.remove(id);
    }
  }
}
