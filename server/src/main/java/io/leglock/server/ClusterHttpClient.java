package io.leglock.server;

import io.leglock.server.config.ClusterDirectory;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.ConnectException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Supplier;
import javax.net.ssl.SSLContext;
import org.jspecify.annotations.Nullable;

/** Sends authenticated HTTP requests to the processes of a cluster. It is thread-safe. */
public final class ClusterHttpClient {
  private static final Duration QUERY_TIMEOUT = Duration.ofSeconds(3);
  private static final Duration COMMAND_TIMEOUT = Duration.ofSeconds(30);

  private final HttpClient client;
  private final Supplier<String> token;

  /** {@code token} is called only for paths under {@code /v1}; the others need no token. */
  public ClusterHttpClient(ClusterDirectory directory, boolean tls, Supplier<String> token) {
    HttpClient.Builder builder =
        HttpClient.newBuilder()
            .version(HttpClient.Version.HTTP_1_1)
            .proxy(HttpClient.Builder.NO_PROXY);
    client = (tls ? builder.sslContext(createSslContext(directory.getCaFile())) : builder).build();
    this.token = token;
  }

  public byte[] sendQuery(String baseUrl, String path) throws IOException {
    return sendRequest(baseUrl, path, null, QUERY_TIMEOUT);
  }

  public byte[] sendCommand(String baseUrl, String path, String body) throws IOException {
    return sendRequest(baseUrl, path, body, COMMAND_TIMEOUT);
  }

  /** Returns the value of each Prometheus series, keyed like {@code name{label="value"}}. */
  public Map<String, Double> fetchMetrics(String baseUrl) throws IOException {
    Map<String, Double> values = new TreeMap<>();
    for (String line :
        new String(sendQuery(baseUrl, "/metrics"), StandardCharsets.UTF_8).lines().toList()) {
      int separator = line.lastIndexOf(' ');
      if (!line.startsWith("#") && separator > 0) {
        values.put(line.substring(0, separator), Double.valueOf(line.substring(separator + 1)));
      }
    }
    return values;
  }

  public long fetchConfigRevision(String baseUrl) throws IOException {
    return fetchMetrics(baseUrl).getOrDefault("leglock_config_revision", 0.0).longValue();
  }

  /**
   * Sends a POST, or a GET if {@code body} is null, and returns the response body.
   *
   * @throws IOException if there is no 2xx response within {@code timeout}
   */
  private byte[] sendRequest(String baseUrl, String path, @Nullable String body, Duration timeout)
      throws IOException {
    HttpRequest.Builder request = HttpRequest.newBuilder(URI.create(baseUrl + path));
    if (path.startsWith("/v1/")) {
      request.header("Authorization", "Bearer " + token.get());
    }
    if (body != null) {
      request.POST(HttpRequest.BodyPublishers.ofString(body));
    }
    Future<HttpResponse<byte[]>> pendingResponse =
        client.sendAsync(request.build(), HttpResponse.BodyHandlers.ofByteArray());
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
      throw new IOException(baseUrl + path + " answered " + response.statusCode() + ": " + text);
    }
    return response.body();
  }

  private static SSLContext createSslContext(Path caFile) {
    try {
      SslContextBuilder builder = SslContextBuilder.forClient().sslProvider(SslProvider.JDK);
      return ((JdkSslContext) builder.trustManager(caFile.toFile()).build()).context();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
