package io.leglock.cli;
import java.nio.file.Files;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.leglock.operations.Polling;
import io.leglock.operations.PortAllocator;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.ByteBuffer;
import java.nio.channels.SelectionKey;
import java.nio.channels.Selector;
import java.nio.channels.SocketChannel;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.agrona.CloseHelper;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** One token sends to a gateway with a small heap, and reads nothing. */
class ClientMemoryEndToEndTest {
  private static final String GROUP =
      """
    {"id": "large", "account": "A0001", "timeoutMs": 30000, "legs": [
      {"venue": "V00", "symbol": "S0001", "side": "BUY", "quantity": 10, "limitPrice": "100.25"},
      {"venue": "V01", "symbol": "S0002", "side": "SELL", "quantity": 10, "limitPrice": "99.75"}]}
    """;

  private final List<SocketChannel> channels = new ArrayList<>();

  @Test
  void survivesLargePipelinedAndIncompleteRequests(@TempDir Path root) throws Exception {
    try (CliCluster cluster = new CliCluster(root)) {
      cluster.runCommand("cluster up --nodes 1 --shards 1 " + CliCluster.SIZE_OPTIONS);
      String token = cluster.runCommand("token create desk --accounts A0001");
      InetSocketAddress address =
          new InetSocketAddress(
              InetAddress.getLoopbackAddress(), PortAllocator.findFreePorts(1, Set.of()));
      ProcessBuilder builder =
          CliProcess.createBuilder(
              List.of("gateway", "--http-port=" + address.getPort(), "--dir=" + root));
      builder.command().add(1, "-Xmx96m");
      Path logFile = root.resolve("gateway.log");
      Process gateway = builder.redirectErrorStream(true).redirectOutput(logFile.toFile()).start();
      try {
        waitUntilCommitted(gateway, address, token);
        String head =
            "POST /v1/groups HTTP/1.1\r\nAuthorization: Bearer "
                + token
                + "\r\nContent-Length: 64000\r\n\r\n";
        sendWithoutReading(
openChannels(address, 64),
            200,
            head + "%-64000s".formatted(GROUP.replace("BUY", "x".repeat(60_000))));
        sendWithoutReading(openChannels(address, 1_500), 1, head + " ".repeat(63_999));
        waitUntilCommitted(gateway, address, cluster.directory.readAdminToken());
        // After a pause, one iteration of each event loop reads all of its connections.
        List<SocketChannel> accepted = openChannels(address, 3_000);
        waitUntilCommitted(gateway, address, cluster.directory.readAdminToken());
        CliProcess.sendSignal("STOP", gateway.pid());
        sendWithoutReading(accepted, 1, head + " ".repeat(63_999));
        CliProcess.sendSignal("CONT", gateway.pid());
        waitUntilCommitted(gateway, address, cluster.directory.readAdminToken());
      } catch (AssertionError e) {
        throw new AssertionError(gateway + " logged: " + Files.readString(logFile), e);
      } finally {
        gateway.destroyForcibly().onExit().join();
        CloseHelper.closeAll(channels);
        assertThat(logFile).content().doesNotContain("OutOfMemoryError");
      }
    }
  }

  private List<SocketChannel> openChannels(InetSocketAddress address, int count) throws IOException {
    for (int index = 0; index < count; index++) {
      channels.add(SocketChannel.open(address));
    }
    return List.copyOf(channels.subList(channels.size() - count, channels.size()));
  }

  /** Writes {@code text} repeatedly to each of {@code targets}, until none accepts a byte for 1 s. */
  private static void sendWithoutReading(List<SocketChannel> targets, int repeatCount, String text)
      throws IOException {
    byte[] requests = text.repeat(repeatCount).getBytes(UTF_8);
    try (Selector selector = Selector.open()) {
      for (SocketChannel channel : targets) {
        channel
            .configureBlocking(false)
            .register(selector, SelectionKey.OP_WRITE, ByteBuffer.wrap(requests));
      }
      int writableCount;
      do {
        writableCount = selector.select(ClientMemoryEndToEndTest::writeRequests, 1_000);
      } while (writableCount > 0);
    }
  }

  private static void writeRequests(SelectionKey key) {
    ByteBuffer requests = (ByteBuffer) key.attachment();
    try {
      int byteCount =
          ((SocketChannel) key.channel())
              .write(requests.slice(requests.position(), Math.min(requests.remaining(), 1 << 16)));
      if (!requests.position(requests.position() + byteCount).hasRemaining()) {
        key.cancel();
      }
    } catch (IOException e) {
      key.cancel(); // The gateway may close this token's connections.
    }
  }

  private static void waitUntilCommitted(Process gateway, InetSocketAddress address, String token) {
    HttpClient http = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
    HttpRequest request =
        HttpRequest.newBuilder(URI.create("http://127.0.0.1:" + address.getPort() + "/v1/groups"))
            .timeout(CliCluster.TIMEOUT)
            .header("Authorization", "Bearer " + token)
            .POST(HttpRequest.BodyPublishers.ofString(GROUP))
            .build();
    Polling.waitUntilClear(
        CliCluster.TIMEOUT,
        () -> {
          assertThat(gateway.isAlive()).as("the gateway is running").isTrue();
          String result =
              http.sendAsync(request, HttpResponse.BodyHandlers.ofString())
                  .thenApply(HttpResponse::body)
                  .exceptionally(Throwable::toString)
                  .join();
          return result.contains("COMMITTED") ? null : result;
        });
  }
}
