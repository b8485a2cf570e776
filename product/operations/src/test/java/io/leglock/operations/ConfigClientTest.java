package io.leglock.operations;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.leglock.configlog.ConfigRoutes;
import io.leglock.runtime.config.ClusterConfig;
import io.leglock.runtime.config.ClusterDirectory;
import io.leglock.runtime.config.ProcessConfig;
import io.leglock.runtime.config.replication.ConfigRecord;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A config command against nodes with scripted answers. */
class ConfigClientTest {
  private static final String FOLLOWER_REASON = "any text of a follower";

  private final List<HttpServer> servers = new ArrayList<>();
  private ClusterConfig config;
  private ConfigClient client;

  @BeforeEach
  void createClient(@TempDir Path root) throws IOException {
    ClusterDirectory directory = new ClusterDirectory(root);
    config =
        Provisioner.provisionLocal(directory, new ClusterSpec().setNodeCount(3).setVenueCount(1));
    client = new ConfigClient(directory, Duration.ZERO, line -> {});
  }

  @AfterEach
  void stopServers() {
    servers.forEach(server -> server.stop(0));
  }

  @Test
  void reportsEveryReasonButThatOfAFollower() throws IOException {
    startNode("C0", "NO_QUORUM", "venue SECOND has not reported");
    startNode("C1", "NO_QUORUM", "no lease");
    startNode("C2", ConfigRoutes.NOT_LEADER_CODE, FOLLOWER_REASON);

    assertThatThrownBy(() -> client.changeConfig(current -> current))
        .hasMessageContainingAll("venue SECOND has not reported", "no lease")
        .hasMessageNotContaining(FOLLOWER_REASON);
  }

  @Test
  void waitsOnlyOnceForAPausedNode() throws IOException {
    startNode("C0", ConfigRoutes.NOT_LEADER_CODE, FOLLOWER_REASON);
    AtomicInteger requestCount = new AtomicInteger();
    startServer("C1").createContext("/", exchange -> requestCount.incrementAndGet());

    assertThatThrownBy(() -> client.changeConfig(current -> current))
        .hasMessageContaining(FOLLOWER_REASON);
    assertThat(requestCount).hasValue(1);
  }

  /** Starts a node that serves its config, and refuses a change with {@code reason}. */
  private void startNode(String name, String code, String reason) throws IOException {
    ObjectMapper json = new ObjectMapper();
    String record = json.writeValueAsString(ConfigRecord.ofFile(config).formatText());
    String problem = json.writeValueAsString(Map.of("code", code, "detail", reason));
    HttpServer server = startServer(name);
    server.createContext(
        "/metrics", exchange -> sendResponse(exchange, 200, "leglock_config_revision 1"));
    server.createContext(ConfigRoutes.PULL_PATH, exchange -> sendResponse(exchange, 200, record));
    server.createContext("/", exchange -> sendResponse(exchange, 503, problem));
  }

  private HttpServer startServer(String name) throws IOException {
    ProcessConfig process = config.getProcess(name);
    HttpServer server =
        HttpServer.create(new InetSocketAddress(process.host(), process.httpPort()), 0);
    servers.add(server);
    server.start();
    return server;
  }

  private static void sendResponse(HttpExchange exchange, int statusCode, String text)
      throws IOException {
    exchange.getRequestBody().readAllBytes();
    byte[] body = text.getBytes(StandardCharsets.UTF_8);
    exchange.sendResponseHeaders(statusCode, body.length);
    exchange.getResponseBody().write(body);
    exchange.close();
  }
}
