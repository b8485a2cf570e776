package io.leglock.gateway.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.leglock.protocol.access.AccessPolicy;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.Socket;
import java.net.SocketException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class HttpConnectionTest extends GatewayFixture {
  private static final String AUTHORIZATION = "Authorization: bearer " + TRADER + "\r\n";
  private static final String POST_HEAD = "POST /v1/groups HTTP/1.1\r\n" + AUTHORIZATION;

  @Test
  void pipelinedSubmissionsRunConcurrentlyAndReadsSeeEarlierOutcomes() throws Exception {
    try (Socket socket = openSocket()) {
      String statusRequest =
          "GET /v1/groups/hold?account=A0007 HTTP/1.1\r\n" + AUTHORIZATION + "\r\n";
      writeText(socket, formatPost("hold") + statusRequest + formatPost("later"));
      socket.shutdownOutput();
      coordinator.submissions.acquire(2);
      assertThat(socket.getInputStream().available()).isZero();
      coordinator.finishHeldGroups();
      assertThat(listCommittedIds(readToEnd(socket))).containsExactly("hold", "hold", "later");
    }
  }

  @Test
  void answersAPipelineLongerThanTheLimitInOrder() throws Exception {
    List<String> ids = IntStream.range(0, 5_000).mapToObj(index -> "id-" + index).toList();
    try (Socket socket = openSocket()) {
      var responses = CompletableFuture.supplyAsync(() -> readToEnd(socket));
      writeText(
          socket, ids.stream().map(HttpConnectionTest::formatPost).collect(Collectors.joining()));
      socket.shutdownOutput();
      assertThat(listCommittedIds(responses.get())).isEqualTo(ids);
    }
  }

  /** Most requests wait in the two sockets' buffers, because "hold" blocks every response. */
  @Test
  void timeUnderBackPressureCountsTowardTheStartTimeout() throws Exception {
    int openCount = 1_024;
    String requests =
        IntStream.range(0, 300)
            .mapToObj(index -> formatPost("late-" + index, 500))
            .collect(Collectors.joining());
    try (Socket socket = openSocket()) {
      socket.setSendBufferSize(4 << 20);
      writeText(socket, formatPost("hold"));
      for (int index = 1; index < openCount; index++) {
        writeText(socket, formatPost("open-" + index));
      }
      coordinator.submissions.acquire(openCount);
      writeText(socket, requests);
      socket.shutdownOutput();
      Thread.sleep(1_000);
      coordinator.timelyIds.clear();
      coordinator.finishHeldGroups();

      assertThat(readToEnd(socket).split("HTTP/1.1 ", -1)).hasSize(1 + openCount + 300);
      assertThat(coordinator.timelyIds).noneMatch(id -> id.startsWith("late-"));
    }
  }

  @Test
  void submissionDoesNotWaitForEarlierReads() throws Exception {
    try (Socket socket = openSocket()) {
      writeText(socket, formatPost("hold") + "GET /health HTTP/1.1\r\n\r\n".repeat(2));
      coordinator.submissions.acquire();
      writeText(socket, formatPost("later"));
      while (coordinator.groups.size() < 2) {
        Thread.sleep(10);
      }
      assertThat(socket.getInputStream().available()).isZero();
    }
  }

  /** The buffers of all these requests together would exceed a token's memory limit. */
  @Test
  void releasesTheMemoryQuotaOfAnsweredRequests() throws IOException {
    String request = "GET /health HTTP/1.1\r\n\r\n";
    int expectedBytes = 100 * exchangeText(request).length();
    try (Socket socket = openSocket()) {
      for (int batch = 0; batch < 500; batch++) {
        writeText(socket, request.repeat(100));
        assertThat(socket.getInputStream().readNBytes(expectedBytes).length)
            .as("response bytes of batch %d", batch)
            .isEqualTo(expectedBytes);
      }
    }
  }

  @Test
  void checksTheTokenAgainWhenADelayedBodyArrives() throws IOException {
    assertThat(submitWithDelayedBody(() -> hasLease = false)).contains("HTTP/1.1 503");
    hasLease = true;
    assertThat(submitWithDelayedBody(() -> policy = new AccessPolicy(Map.of(), List.of())))
        .contains("HTTP/1.1 401");
    assertThat(coordinator.submissions.availablePermits()).isZero();
  }

  @Test
  void sendsContinueAndReadsAChunkedBody() throws IOException {
    String body = formatGroup("A0007", "chunked");
    try (Socket socket = openSocket()) {
      writeText(
          socket,
          POST_HEAD
              + "Expect: 100-continue\r\nTransfer-Encoding: chunked\r\nConnection: close\r\n\r\n");
      assertThat(socket.getInputStream().readNBytes(12)).asString(UTF_8).isEqualTo("HTTP/1.1 100");
      writeText(socket, Integer.toHexString(body.length()) + "\r\n" + body + "\r\n0\r\n\r\n");
      assertThat(listCommittedIds(readToEnd(socket))).containsExactly("chunked");
    }
  }

  @Test
  void startsNothingAfterAnOversizedOrMalformedRequest() throws IOException {
    String chunk = "20000\r\n" + " ".repeat(0x20000) + "\r\n0\r\n\r\n";
    assertThat(
            exchangeText(
                POST_HEAD + "Transfer-Encoding: chunked\r\n\r\n" + chunk + formatPost("id")))
        .startsWith("HTTP/1.1 413");
    assertThat(exchangeText(POST_HEAD + "Content-Length: ten\r\n\r\n" + formatPost("id")))
        .startsWith("HTTP/1.1 400");
    assertThat(exchangeText("GET /" + "x".repeat(5_000) + " HTTP/1.1\r\n\r\n"))
        .startsWith("HTTP/1.1 400");
    assertThat(exchangeText(POST_HEAD + "a: b\r\n".repeat(100) + "\r\n"))
        .contains("more than 100 headers");
    assertThat(exchangeText("GET /v1/groups/%zz HTTP/1.1\r\n\r\n")).contains("malformed URL");
    assertThat(exchangeText(formatPost("truncated").stripTrailing())).doesNotContain("200 OK");
    assertThat(coordinator.groups).isEmpty();
  }

  @Test
  void headResponseHasNoBody() throws IOException {
    assertThat(exchangeText("HEAD /health HTTP/1.1\r\n\r\n"))
        .contains("content-length: 3")
        .endsWith("\r\n\r\n");
  }

  @Test
  void closesSilentSlowAndNonReadingClients() throws IOException {
    gateway.close();
    startGateway(Duration.ofMillis(200));
    try (Socket silent = openSocket()) {
      assertThat(readToEnd(silent)).isEmpty();
    }
    assertRepeatedWriteFails("G");
    assertRepeatedWriteFails("GET /openapi.yaml HTTP/1.1\r\n\r\n".repeat(1_000));
    assertThat(metrics.getCounter("events", "event", "http_idle_timeout")).hasValue(3);
  }

  private void assertRepeatedWriteFails(String text) throws IOException {
    try (Socket socket = openSocket()) {
      assertThatThrownBy(
              () -> {
                while (true) {
                  writeText(socket, text);
                  Thread.sleep(10);
                }
              })
          .isInstanceOf(SocketException.class);
    }
  }

  private String submitWithDelayedBody(Runnable afterHead) throws IOException {
    String[] parts = formatPost("delayed", 200).split("\r\n\r\n", 2);
    try (Socket socket = openSocket()) {
      writeText(socket, parts[0] + "\r\nExpect: 100-continue\r\nConnection: close\r\n\r\n");
      assertThat(socket.getInputStream().readNBytes(12)).asString(UTF_8).isEqualTo("HTTP/1.1 100");
      afterHead.run();
      writeText(socket, parts[1]);
      return readToEnd(socket);
    }
  }

  private Socket openSocket() throws IOException {
    Socket socket = new Socket(InetAddress.getLoopbackAddress(), gateway.getPort());
    socket.setSoTimeout(30_000);
    return socket;
  }

  private String exchangeText(String requests) throws IOException {
    try (Socket socket = openSocket()) {
      writeText(socket, requests);
      socket.shutdownOutput();
      return readToEnd(socket);
    }
  }

  private static String formatPost(String id) {
    return formatPost(id, 30_000);
  }

  private static String formatPost(String id, int timeoutMs) {
    String body =
        formatGroup("A0007", id).replace("\"legs\"", "\"timeoutMs\": " + timeoutMs + ", \"legs\"");
    return POST_HEAD + "Content-Length: " + body.length() + "\r\n\r\n" + body;
  }

  private static void writeText(Socket socket, String text) throws IOException {
    socket.getOutputStream().write(text.getBytes(UTF_8));
  }

  private static String readToEnd(Socket socket) {
    try {
      return new String(socket.getInputStream().readAllBytes(), UTF_8);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static List<String> listCommittedIds(String responses) {
    return Pattern.compile("\"id\":\"([^\"]+)\".*COMMITTED")
        .matcher(responses)
        .results()
        .map(match -> match.group(1))
        .toList();
  }
}
