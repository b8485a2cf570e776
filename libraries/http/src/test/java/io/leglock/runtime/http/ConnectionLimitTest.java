package io.leglock.runtime.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.leglock.protocol.access.AccessPolicy;
import io.leglock.protocol.access.Grant;
import io.leglock.protocol.access.PolicySource;
import io.leglock.protocol.cluster.Endpoint;
import io.leglock.protocol.metrics.Metrics;
import io.netty.handler.codec.http.HttpMethod;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The listener has 4 sockets: 3 may have a token, and 2 the same one. */
class ConnectionLimitTest {
  private static final String BODY = "served}";

  private final HttpServer server = new HttpServer(1);
  private final List<Socket> sockets = new ArrayList<>();

  @BeforeEach
  void startServer() {
    AccessPolicy policy =
        new AccessPolicy(
            Stream.of("large", "small", "third")
                .collect(
                    Collectors.toMap(
                        AccessPolicy::hashToken, name -> new Grant(name, List.of(), false))),
            List.of());
    Route route =
        new Route(
            HttpMethod.GET,
            "/",
            Route.Access.TOKEN,
            request ->
                CompletableFuture.completedFuture(
                    ApiResponse.ofBytes("text/plain", BODY.getBytes(UTF_8))));
    server.bindPort(
        new HttpSettings(new Endpoint("127.0.0.1", 0), null, null, Duration.ofMinutes(5)),
        new PolicySource.Fixed(policy),
        new Metrics(),
        List.of(route),
        /* maxConnections= */ 4);
  }

  @AfterEach
  void stopServer() throws IOException {
    for (Socket socket : sockets) {
      socket.close();
    }
    server.close();
  }

  @Test
  void refusesTheNewcomerAndKeepsTheConnectionsThatWork() throws IOException {
    Socket first = openServedSocket("large");
    Socket second = openServedSocket("large");
    assertThat(sendRequest(openSocket(), "large"))
        .contains("OVERLOADED", "has its limit of 2 HTTP connections");
    Socket small = openServedSocket("small");

    Socket anonymous = openSocket();
    Socket refused = openSocket();
    assertThat(sendRequest(refused, "third"))
        .contains("OVERLOADED", "the process has its limit of 3 HTTP connections");
    assertThat(refused.getInputStream().readAllBytes()).asString().isBlank();
    assertThat(anonymous.getInputStream().read()).isEqualTo(-1);

    assertThat(sendRequest(first, "large")).endsWith(BODY);
    assertThat(sendRequest(second, "large")).endsWith(BODY);
    assertThat(sendRequest(small, "small")).endsWith(BODY);
  }

  private Socket openServedSocket(String token) throws IOException {
    Socket socket = openSocket();
    assertThat(sendRequest(socket, token)).endsWith(BODY);
    return socket;
  }

  private Socket openSocket() throws IOException {
    Socket socket = new Socket(InetAddress.getLoopbackAddress(), server.getPort());
    socket.setSoTimeout(60_000);
    sockets.add(socket);
    return socket;
  }

  /** Returns the response up to its first closing brace. */
  private static String sendRequest(Socket socket, String token) throws IOException {
    String request = "GET / HTTP/1.1\r\nAuthorization: Bearer " + token + "\r\n\r\n";
    socket.getOutputStream().write(request.getBytes(UTF_8));
    StringBuilder response = new StringBuilder();
    for (int next = 0; next != '}' && next != -1; response.append((char) next)) {
      next = socket.getInputStream().read();
    }
    return response.toString();
  }
}
