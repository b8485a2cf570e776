package io.leglock.runtime.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.leglock.protocol.access.AccessPolicy;
import io.leglock.protocol.access.PolicySource;
import io.leglock.protocol.cluster.Endpoint;
import io.leglock.protocol.metrics.Metrics;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class SlowReaderTest {
  private static final int CHUNK_BYTES = 512 << 10;
  private static final int CHUNK_COUNT = 48;

  @Test
  @Timeout(120)
  void readingAResponseForLongerThanTheIdleTimeoutIsProgress() throws Exception {
    HttpSettings settings =
        new HttpSettings(new Endpoint("127.0.0.1", 0), null, null, Duration.ofSeconds(3));
    Route route =
        Route.ofConstant(
            "/", ApiResponse.ofBytes("text/plain", new byte[CHUNK_BYTES * CHUNK_COUNT]));
    AccessPolicy policy = new AccessPolicy(Map.of(), List.of());
    try (HttpServer server = new HttpServer(1);
        Socket socket = new Socket()) {
      server.bindPort(settings, new PolicySource.Fixed(policy), new Metrics(), List.of(route));
      socket.setReceiveBufferSize(1 << 17);
      socket.connect(new InetSocketAddress(InetAddress.getLoopbackAddress(), server.getPort()));
      socket.getOutputStream().write("GET / HTTP/1.1\r\n\r\n".getBytes(UTF_8));
      for (int index = 0; index < CHUNK_COUNT; index++) {
        assertThat(socket.getInputStream().readNBytes(CHUNK_BYTES).length).isEqualTo(CHUNK_BYTES);
        Thread.sleep(125);
      }
    }
  }
}
