package io.leglock.cli;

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
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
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
              InetAddress.getLoopbackAddress(), PortAllocator.findFreePorts(2, Set.of()));
      ProcessBuilder builder =
          CliProcess.createBuilder(
              List.of(
                  "gateway",
                  "--http-port=" + address.getPort(),
                  "--fix-port=" + (address.getPort() + 1),
                  "--dir=" + root));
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
        floodFixSessions(new InetSocketAddress(address.getAddress(), address.getPort() + 1), token);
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

  /** Fills 16 resend stores of 8 MiB, then their queues behind a gap, then many frame decoders. */
  private void floodFixSessions(InetSocketAddress address, String token) throws IOException {
    for (int session = 0; session < 16; session++) {
      SocketChannel channel = openChannels(address, 1).get(0);
      String header = "|49=S" + session + "|34=";
      exchangeFixMessage(channel, "35=A" + header + "1|98=0|108=300|141=Y|554=" + token);
      for (int sequence = 2; sequence < 560; sequence++) {
        assertThat(
                exchangeFixMessage(
                    channel, "35=M" + header + sequence + "|66=" + "x".repeat(15_000)))
            .hasSizeGreaterThan(15_000);
      }
      StringBuilder afterGap = new StringBuilder();
      for (int sequence = 1_000; sequence < 1_060; sequence++) {
        afterGap.append(
            formatFixMessage(
                "35=E"
                    + header
                    + sequence
                    + "|66=a|394=3|68=2|73=800"
                    + "|11=a|67=1|55=a|54=1".repeat(800)));
      }
      sendWithoutReading(List.of(channel), 1, afterGap.toString());
    }
    sendWithoutReading(
        openChannels(address, 2_000), 1, "8=FIX.4.4\0019=16384\001" + "x".repeat(16_000));
  }

  private static String exchangeFixMessage(SocketChannel channel, String fields)
      throws IOException {
    channel.write(UTF_8.encode(formatFixMessage(fields)));
    ByteBuffer buffer = ByteBuffer.allocate(32_768);
    String reply = "";
    while (!reply.startsWith("\00110=", reply.length() - 8)) {
      assertThat(channel.read(buffer)).as("the bytes read after %s", reply).isPositive();
      reply = new String(buffer.array(), buffer.arrayOffset(), buffer.position(), UTF_8);
    }
    return reply;
  }

  private static String formatFixMessage(String fields) {
    String time =
        DateTimeFormatter.ofPattern("yyyyMMdd-HH:mm:ss").format(LocalDateTime.now(ZoneOffset.UTC));
    String body = fields.replaceFirst("\\|", "|56=LEGLOCK|52=" + time + "|") + "|";
    String text = ("8=FIX.4.4|9=" + body.length() + "|" + body).replace('|', '\001');
    return text + "10=%03d\001".formatted(text.chars().sum() % 256);
  }

  private List<SocketChannel> openChannels(InetSocketAddress address, int count)
      throws IOException {
    for (int index = 0; index < count; index++) {
      channels.add(SocketChannel.open(address));
    }
    return List.copyOf(channels.subList(channels.size() - count, channels.size()));
  }

  /**
   * Writes {@code text} repeatedly to each of {@code targets}, until none accepts a byte for 1 s.
   */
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
      } while (writableCount > 0 && selector.keys().stream().anyMatch(SelectionKey::isValid));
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
