package io.leglock.coordinator.leader;

import io.leglock.protocol.access.Grant;
import io.leglock.protocol.message.client.ErrorCode;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Limits one kind of request for each token, so that no caller can occupy a leader with it. */
final class TokenRateLimit {
  private final String requestKind;
  private final int maxRequestsPerSecond;
  private final Map<String, Integer> requestCountByTokenName = new HashMap<>();
  private long windowEndNs = Long.MIN_VALUE;

  TokenRateLimit(String requestKind, int maxRequestsPerSecond) {
    this.requestKind = requestKind;
    this.maxRequestsPerSecond = maxRequestsPerSecond;
  }

  /** Counts a request, and returns null if it is within the limit. */
  @Nullable Refusal countRequest(Grant grant, long nowNs) {
    if (nowNs >= windowEndNs) {
      windowEndNs = nowNs + TimeUnit.SECONDS.toNanos(1);
      requestCountByTokenName.clear();
    }
    return requestCountByTokenName.merge(grant.name(), 1, Integer::sum) <= maxRequestsPerSecond
        ? null
        : new Refusal(
            ErrorCode.RATE_LIMITED,
            "token \"%s\" exceeds %d %s a second"
                .formatted(grant.name(), maxRequestsPerSecond, requestKind));
  }
}
