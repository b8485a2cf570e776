package io.leglock.operations;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpServer;
import io.leglock.runtime.config.ClusterDirectory;
import io.leglock.runtime.config.ProcessConfig;
import io.leglock.runtime.config.TestConfigs;
import io.netty.util.NetUtil;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

class ClusterHttpClientTest {
  @TempDir Path path;

  @Test
  void reportsARefusedConnection() throws IOException {
    try (Socket nonListeningSocket = new Socket()) {
      nonListeningSocket.bind(new InetSocketAddress(NetUtil.LOCALHOST4, 0));
      assertThatThrownBy(() -> fetchMetrics(nonListeningSocket.getLocalPort()))
          .hasMessageStartingWith("cannot connect");
    }
  }

  @Test
  @Timeout(20)
  void timesOutWhenAPeerStopsWithinTheResponseBody() throws IOException {
    HttpServer server = HttpServer.create(new InetSocketAddress(NetUtil.LOCALHOST4, 0), 0);
    server.createContext(
        "/metrics",
        exchange -> {
          exchange.sendResponseHeaders(200, 100);
          exchange.getResponseBody().write('#');
          exchange.getResponseBody().flush();
        });
    server.start();
    try {
      assertThatThrownBy(() -> fetchMetrics(server.getAddress().getPort()))
          .isInstanceOf(IOException.class)
          .hasMessageContaining("within 3 s");
    } finally {
      server.stop(0);
    }
  }

  @Test
  void refusesAnOversizedOrUnboundedVenueResponse() throws IOException {
    for (long contentLength : new long[] {1L << 30, 0}) {
      HttpServer server = HttpServer.create(new InetSocketAddress(NetUtil.LOCALHOST4, 0), 0);
      server.createContext(
          "/metrics",
          exchange -> {
            exchange.sendResponseHeaders(200, contentLength);
            exchange.getResponseBody().flush();
          });
      server.start();
      try {
        assertThatThrownBy(() -> fetchMetrics(server.getAddress().getPort()))
            .hasMessageContaining("Content-Length");
      } finally {
        server.stop(0);
      }
    }
  }

  private void fetchMetrics(int port) throws IOException {
    ClusterDirectory directory = ClusterDirectory.ofConfigFile(path.resolve("cluster.yaml"));
    new ClusterHttpClient(directory, TestConfigs.parseConfig(TestConfigs.TEXT), () -> "")
        .fetchMetrics(
            new ProcessConfig("V00", "127.0.0.1", 1, port, 0, null, false, null, Map.of()));
  }
}
