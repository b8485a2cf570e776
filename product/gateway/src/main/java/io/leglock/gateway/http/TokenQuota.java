package io.leglock.gateway.http;

import io.leglock.protocol.access.Grant;
import io.leglock.protocol.message.client.ErrorCode;
import io.leglock.runtime.http.ProblemException;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.function.Function;
import java.util.function.Supplier;

/** Limits each token's open requests, so that one caller cannot fill the gateway's client. */
final class TokenQuota {
  private final Map<String, Semaphore> permitsByGrantName = new ConcurrentHashMap<>();
  private final String requestKind;
  private final int maxOpenCount;

  TokenQuota(String requestKind, int maxOpenCount) {
    this.requestKind = requestKind;
    this.maxOpenCount = maxOpenCount;
  }

  <T> CompletableFuture<T> runRequest(Grant grant, Supplier<CompletableFuture<T>> request) {
    return runRequest(
        grant,
        request,
        detail -> {
          throw new ProblemException(ErrorCode.RATE_LIMITED, detail);
        });
  }

  /** Over the limit, returns what {@code refusalFactory} makes of the refusal's detail. */
  <T> CompletableFuture<T> runRequest(
      Grant grant,
      Supplier<CompletableFuture<T>> request,
      Function<String, CompletableFuture<T>> refusalFactory) {
    Semaphore permits =
        permitsByGrantName.computeIfAbsent(grant.name(), name -> new Semaphore(maxOpenCount));
    if (!permits.tryAcquire()) {
      return refusalFactory.apply(
          "token \""
              + grant.name()
              + "\" has "
              + maxOpenCount
              + " open "
              + requestKind
              + " on this node");
    }
    try {
      return request.get().whenComplete((result, failure) -> permits.release());
    } catch (RuntimeException e) {
      permits.release();
      throw e;
    }
  }
}
