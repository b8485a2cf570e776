package io.leglock.operations;

import io.leglock.gateway.monitor.ProcessHttpClient;
import io.leglock.runtime.config.ClusterConfig;
import io.leglock.runtime.config.ClusterDirectory;
import io.leglock.runtime.config.ProcessConfig;
import io.leglock.transport.TlsErrors;
import java.io.IOException;
import java.net.ConnectException;
import java.net.HttpURLConnection;
import java.net.URI;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;

/**
 * Sends authenticated HTTP requests to the processes of a cluster. A venue receives only its own
 * token, which no other process accepts. It is thread-safe.
 */
public final class ClusterHttpClient {
  private static final Duration QUERY_TIMEOUT = Duration.ofSeconds(3);
  private static final Duration COMMAND_TIMEOUT = Duration.ofSeconds(30);
  private static final Duration RETRY_TIMEOUT = Duration.ofSeconds(15);
  private static final Duration RETRY_INTERVAL = Duration.ofMillis(100);

  private final ProcessHttpClient client;
  private final ClusterDirectory directory;
  private final ClusterConfig config;
  private final Supplier<String> coordinatorToken;

  /**
   * {@code coordinatorToken} is called only for a node's or a gateway's paths under {@code /v1}.
   */
  public ClusterHttpClient(
      ClusterDirectory directory, ClusterConfig config, Supplier<String> coordinatorToken) {
    this.client = new ProcessHttpClient(config.usesTls() ? directory.getAuthorityFiles() : null);
    this.directory = directory;
    this.config = config;
    this.coordinatorToken = coordinatorToken;
  }

  public byte[] sendQuery(ProcessConfig process, String path) throws IOException {
    return sendRequest(process, path, null, QUERY_TIMEOUT);
  }

  public byte[] sendCommand(ProcessConfig process, String path, String body) throws IOException {
    return sendRequest(process, path, body, COMMAND_TIMEOUT);
  }

  /** Repeats a command that gets status 503, as it does until a started node reaches a quorum. */
  public byte[] sendCommandWithRetry(ProcessConfig process, String path, String body)
      throws IOException {
    long startNs = System.nanoTime();
    while (true) {
      try {
        return sendCommand(process, path, body);
      } catch (HttpStatusException e) {
        if (e.getStatusCode() != HttpURLConnection.HTTP_UNAVAILABLE
            || System.nanoTime() - startNs > RETRY_TIMEOUT.toNanos()) {
          throw e;
        }
        LockSupport.parkNanos(RETRY_INTERVAL.toNanos());
      }
    }
  }

  public Map<String, Double> fetchMetrics(ProcessConfig process) throws IOException {
    return parseMetrics(sendQuery(process, "/metrics"));
  }

  /** Returns the value of each Prometheus series, keyed like {@code name{label="value"}}. */
  public static Map<String, Double> parseMetrics(byte[] text) {
    Map<String, Double> values = new TreeMap<>();
    for (String line : new String(text, StandardCharsets.UTF_8).lines().toList()) {
      int separator = line.lastIndexOf(' ');
      if (!line.startsWith("#") && separator > 0) {
        values.put(line.substring(0, separator), Double.valueOf(line.substring(separator + 1)));
      }
    }
    return values;
  }

  public long fetchConfigRevision(ProcessConfig process) throws IOException {
    return fetchMetrics(process).getOrDefault("leglock_config_revision", 0.0).longValue();
  }

  /**
   * Sends a POST, or a GET if {@code body} is null, and returns the response body.
   *
   * @throws IOException if there is no 2xx response within {@code timeout}
   */
  private byte[] sendRequest(
      ProcessConfig process, String path, @Nullable String body, Duration timeout)
      throws IOException {
    String baseUrl = config.getHttpUrl(process);
    HttpRequest.Builder request = HttpRequest.newBuilder(URI.create(baseUrl + path));
    if (!process.isVenue() && path.startsWith("/v1/")) {
      request.header("Authorization", "Bearer " + coordinatorToken.get());
    } else if (path.startsWith("/v1/")) {
      String token =
          body == null
              ? directory.findStatusToken(process.name())
              : directory.readVenueToken(process.name());
      if (token != null) {
        request.header("Authorization", "Bearer " + token);
      }
    }
    if (body != null) {
      request.POST(HttpRequest.BodyPublishers.ofString(body));
    }
    Future<HttpResponse<byte[]>> pendingResponse =
        client.sendRequest(process.name(), request.build());
    HttpResponse<byte[]> response;
    try {
      // HttpRequest.timeout ends with the headers, so a peer that dies later would block forever.
      response = pendingResponse.get(timeout.toNanos(), TimeUnit.NANOSECONDS);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new IOException("the request to " + baseUrl + " was interrupted", e);
    } catch (TimeoutException e) {
      throw new IOException(baseUrl + " did not answer within " + timeout.toSeconds() + " s", e);
    } catch (ExecutionException e) {
      if (e.getCause() instanceof SSLException) {
        throw new IOException(
            "TLS with " + baseUrl + " failed: " + TlsErrors.describeFailure(e), e.getCause());
      }
      throw new IOException(
          e.getCause() instanceof ConnectException
              ? "cannot connect to " + baseUrl
              : baseUrl + " is unreachable: " + e.getCause(),
          e.getCause());
    } finally {
      pendingResponse.cancel(true);
    }
    if (response.statusCode() / 100 != 2) {
      String text = new String(response.body(), StandardCharsets.UTF_8).strip();
      throw new HttpStatusException(baseUrl + path, response.statusCode(), text);
    }
    return response.body();
  }
}
