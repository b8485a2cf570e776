package io.leglock.runtime.monitor;

import io.leglock.protocol.access.PolicySource;
import io.leglock.protocol.group.NameFormat;
import io.leglock.transport.AuthorityFiles;
import java.net.ConnectException;
import java.net.URI;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.net.http.HttpTimeoutException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Reads the status of every process for the operator page. It works only on demand, and all viewers
 * share each round of requests.
 */
public final class ClusterMonitor {
  private static final Duration NODE_TIMEOUT = Duration.ofSeconds(1);
  private static final long MAX_AGE_NS = TimeUnit.MILLISECONDS.toNanos(500);

  /** Has either a {@code status} or an {@code error}. */
  record ProcessStatus(
      String name,
      String role,
      @Nullable String venue,
      @Nullable NodeStatus status,
      @Nullable String error) {}

  private final Supplier<Map<String, URI>> httpUrls;
  private final ProcessHttpClient http;
  private final PolicySource policy;
  private final Executor workers;

  private @Nullable CompletableFuture<byte[]> latestRound;
  private long latestRoundNs;

  public ClusterMonitor(
      Supplier<Map<String, URI>> httpUrls,
      PolicySource policy,
      @Nullable AuthorityFiles authorities,
      Executor workers) {
    this.httpUrls = httpUrls;
    this.http = new ProcessHttpClient(authorities);
    this.workers = workers;
    this.policy = policy;
  }

  public synchronized CompletableFuture<byte[]> fetchClusterJson(String adminToken) {
    long nowNs = System.nanoTime();
    if (latestRound == null || (latestRound.isDone() && nowNs - latestRoundNs > MAX_AGE_NS)) {
      latestRoundNs = nowNs;
      latestRound =
          CompletableFuture.completedFuture(adminToken)
              .thenComposeAsync(this::fetchAllProcesses, workers);
    }
    return latestRound;
  }

  private CompletableFuture<byte[]> fetchAllProcesses(String adminToken) {
    List<CompletableFuture<ProcessStatus>> statuses = new ArrayList<>();
    httpUrls.get().forEach((name, url) -> statuses.add(fetchProcess(name, url, adminToken)));
    return CompletableFuture.allOf(statuses.toArray(CompletableFuture<?>[]::new))
        .thenApply(unused -> statuses.stream().map(CompletableFuture::join).toList())
        .thenApplyAsync(
            processes -> StatusJson.encodeValue(Map.of("processes", processes)), workers);
  }

  private CompletableFuture<ProcessStatus> fetchProcess(String name, URI url, String adminToken) {
    boolean isCoordinator = name.startsWith("C");
    String role = isCoordinator ? "coordinator" : "venue";
    String venue =
        isCoordinator ? null : policy.getMarkets().formatVenue(NameFormat.VENUE.parse(name));
    HttpRequest.Builder request = HttpRequest.newBuilder(url.resolve(NodeStatus.PATH));
    // A venue is another party, so it never sees a token that can trade.
    if (isCoordinator) {
      request.header("Authorization", "Bearer " + adminToken);
    }
    CompletableFuture<HttpResponse<byte[]>> response =
        http.sendRequest(isCoordinator, request.build());
    // HttpRequest.timeout ends with the headers, so it would miss a pause during the body.
    return response
        .thenApply(ClusterMonitor::decodeResponse)
        .orTimeout(NODE_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS)
        .handle(
            (status, failure) -> {
              if (failure == null) {
                return new ProcessStatus(name, role, venue, status, null);
              }
              response.cancel(true);
              return new ProcessStatus(name, role, venue, null, describeFailure(failure));
            });
  }

  private static NodeStatus decodeResponse(HttpResponse<byte[]> response) {
    if (response.statusCode() != 200) {
      throw new IllegalStateException("HTTP status " + response.statusCode());
    }
    return StatusJson.decodeStatus(response.body());
  }

  private static String describeFailure(Throwable failure) {
    Throwable cause = Objects.requireNonNullElse(failure.getCause(), failure);
    if (cause instanceof TimeoutException || cause instanceof HttpTimeoutException) {
      return "no response within " + NODE_TIMEOUT.toMillis() + " ms";
    }
    return cause instanceof ConnectException
        ? "cannot connect"
        : Objects.requireNonNullElse(cause.getMessage(), cause.toString());
  }
}
