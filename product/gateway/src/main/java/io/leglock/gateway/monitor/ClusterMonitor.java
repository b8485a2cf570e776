package io.leglock.gateway.monitor;

import io.leglock.protocol.group.NameFormat;
import io.leglock.protocol.market.Markets;
import io.leglock.runtime.config.ProcessConfig;
import io.leglock.runtime.monitor.ClusterMembers;
import io.leglock.runtime.monitor.NodeStatus;
import io.leglock.runtime.monitor.StatusJson;
import io.leglock.transport.AuthorityFiles;
import io.leglock.transport.TlsErrors;
import java.net.ConnectException;
import java.net.URI;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.net.http.HttpTimeoutException;
import java.time.Duration;
import java.time.Instant;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Supplier;
import javax.net.ssl.SSLException;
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
      String name, String role, URI httpUrl, @Nullable NodeStatus status, @Nullable String error) {}

  record Overview(
      List<ProcessStatus> processes,
      List<List<String>> placement,
      Map<String, String> venueNames,
      Diagnosis diagnosis) {}

  private final Supplier<ClusterMembers> members;
  private final Supplier<Markets> markets;
  private final ProcessHttpClient http;
  private final Executor workers;

  private @Nullable CompletableFuture<byte[]> latestRound;
  private long latestRoundNs;
  private volatile List<LockReport> previousLocks = List.of();

  public ClusterMonitor(
      Supplier<ClusterMembers> members,
      Supplier<Markets> markets,
      @Nullable AuthorityFiles authorities,
      Executor workers) {
    this.members = members;
    this.markets = markets;
    this.http = new ProcessHttpClient(authorities);
    this.workers = workers;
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
    ClusterMembers current = members.get();
    Instant startTime = Instant.now();
    List<CompletableFuture<ProcessStatus>> statuses =
        current.processes().stream().map(member -> fetchProcess(member, adminToken)).toList();
    return CompletableFuture.allOf(statuses.toArray(CompletableFuture<?>[]::new))
        .thenApply(unused -> statuses.stream().map(CompletableFuture::join).toList())
        .thenApplyAsync(
            processes -> StatusJson.encodeValue(createOverview(processes, current, startTime)),
            workers);
  }

  private Overview createOverview(
      List<ProcessStatus> processes, ClusterMembers current, Instant startTime) {
    Markets names = markets.get();
    Map<String, NodeStatus> statuses = new LinkedHashMap<>();
    Map<String, String> venueNames = new LinkedHashMap<>();
    for (ProcessStatus process : processes) {
      if (process.status != null) {
        statuses.put(process.name, process.status);
      }
      if (process.role.equals("venue")) {
        venueNames.put(process.name, names.formatVenue(NameFormat.VENUE.parse(process.name)));
      }
    }
    Set<String> unreachableVenues = new HashSet<>(venueNames.values());
    statuses.keySet().forEach(name -> unreachableVenues.remove(venueNames.get(name)));
    Diagnosis diagnosis =
        Diagnosis.analyzeStatuses(
                statuses, current.placement().size(), names, startTime, Instant.now())
            .withLastKnownLocks(previousLocks, unreachableVenues);
    previousLocks = diagnosis.overdueLocks();
    return new Overview(processes, current.placement(), venueNames, diagnosis);
  }

  private CompletableFuture<ProcessStatus> fetchProcess(
      ClusterMembers.Member member, String adminToken) {
    String name = member.name();
    URI url = member.httpUrl();
    String role = ProcessConfig.getRoleOf(name);
    HttpRequest.Builder request = HttpRequest.newBuilder(url.resolve(NodeStatus.PATH));
    // A venue is another party, so it never sees a token that can trade.
    String token = role.equals("venue") ? member.statusToken() : adminToken;
    if (token != null) {
      request.header("Authorization", "Bearer " + token);
    }
    CompletableFuture<HttpResponse<byte[]>> response = http.sendRequest(name, request.build());
    // HttpRequest.timeout ends with the headers, so it would miss a pause during the body.
    return response
        .thenApply(ClusterMonitor::decodeResponse)
        .orTimeout(NODE_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS)
        .handle(
            (status, failure) -> {
              if (failure == null) {
                return new ProcessStatus(name, role, url, status, null);
              }
              response.cancel(true);
              return new ProcessStatus(name, role, url, null, describeFailure(failure));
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
    if (cause instanceof SSLException) {
      return TlsErrors.describeFailure(cause);
    }
    return cause instanceof ConnectException
        ? "cannot connect"
        : Objects.requireNonNullElse(cause.getMessage(), cause.toString());
  }
}
