package io.leglock.gateway.monitor;

import io.leglock.runtime.config.ProcessConfig;
import io.leglock.transport.AuthorityFiles;
import java.io.IOException;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManager;
import org.jspecify.annotations.Nullable;

/**
 * Sends HTTP requests to the processes of a cluster. It verifies each by its name and the CA of its
 * role, and bounds each response, since a venue is another party. It is thread-safe.
 */
public final class ProcessHttpClient {
  private static final int MAX_COORDINATOR_RESPONSE_BYTES = 64 << 20;
  private static final int MAX_VENUE_RESPONSE_BYTES = 4 << 20;

  private final Map<Boolean, HttpClient> clientsByRole = new ConcurrentHashMap<>();
  private final Map<String, Integer> portsByName = new ConcurrentHashMap<>();
  private final @Nullable AuthorityFiles authorities;

  /** {@code authorities} is null in a cluster without TLS. */
  public ProcessHttpClient(@Nullable AuthorityFiles authorities) {
    this.authorities = authorities;
  }

  public CompletableFuture<HttpResponse<byte[]>> sendRequest(
      String processName, HttpRequest request) {
    // A gateway belongs to the firm, and has a certificate from the nodes' CA.
    boolean isCoordinator = !ProcessConfig.getRoleOf(processName).equals("venue");
    portsByName.put(processName, request.uri().getPort());
    int maxBytes = isCoordinator ? MAX_COORDINATOR_RESPONSE_BYTES : MAX_VENUE_RESPONSE_BYTES;
    return clientsByRole
        .computeIfAbsent(isCoordinator, this::createClient)
        .sendAsync(
            request,
            head -> {
              // Without Transfer-Encoding, the client reads exactly Content-Length bytes.
              long byteCount = head.headers().firstValueAsLong("Content-Length").orElse(-1);
              if (byteCount < 0
                  || byteCount > maxBytes
                  || head.headers().firstValue("Transfer-Encoding").isPresent()) {
                throw new IllegalStateException(
                    "the response has Content-Length "
                        + byteCount
                        + ": expected 0 to "
                        + maxBytes
                        + ", and no Transfer-Encoding");
              }
              return HttpResponse.BodySubscribers.ofByteArray();
            });
  }

  private HttpClient createClient(boolean isCoordinator) {
    HttpClient.Builder builder =
        HttpClient.newBuilder()
            .version(HttpClient.Version.HTTP_1_1)
            .proxy(HttpClient.Builder.NO_PROXY);
    if (authorities != null) {
      Path caFile = authorities.getCaFile(isCoordinator);
      try {
        SSLContext context = SSLContext.getInstance("TLS");
        context.init(null, new TrustManager[] {new ProcessTrustManager(caFile, portsByName)}, null);
        builder.sslContext(context);
      } catch (IOException | GeneralSecurityException e) {
        throw new IllegalArgumentException("cannot set up TLS with caFile " + caFile + ": " + e, e);
      }
    }
    return builder.connectTimeout(Duration.ofSeconds(3)).build();
  }
}
