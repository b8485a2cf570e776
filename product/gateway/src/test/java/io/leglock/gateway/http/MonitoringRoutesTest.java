package io.leglock.gateway.http;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.leglock.protocol.cluster.Endpoint;
import io.leglock.runtime.http.HttpServer;
import io.leglock.runtime.http.HttpSettings;
import io.leglock.runtime.monitor.MonitoringRoutes;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import org.junit.jupiter.api.Test;

class MonitoringRoutesTest extends GatewayFixture {
  @Test
  void readinessGivesTheWaitReasonWhileHealthStaysUp() {
    assertThat(sendGet("/ready", "").statusCode()).isEqualTo(200);
    waitReason = "shard 0 has no leader";
    assertThat(sendGet("/ready", "").statusCode()).isEqualTo(503);
    assertThat(sendGet("/ready", "").body()).contains(waitReason);
    assertThat(sendGet("/health", "").statusCode()).isEqualTo(200);
  }

  @Test
  void exposesCountersGaugesAndACumulativeHistogram() {
    metrics.getCounter("groups_aborted", "reason", "a\"b").set(3);
    metrics.getGauge("locked_lots").set(7);
    metrics.getCounter("commit_latency_ms_bucket", "le", "100").set(2);
    metrics.getCounter("commit_latency_ms_bucket", "le", "20").set(5);
    metrics.getCounter("commit_latency_ms_bucket", "le", "+Inf").set(1);
    assertThat(sendGet("/metrics", "").body().lines())
        .contains(
            "leglock_groups_aborted_total{reason=\"a\\\"b\"} 3.0",
            "leglock_locked_lots 7.0",
            "# TYPE leglock_commit_latency_ms histogram",
            "leglock_commit_latency_ms_bucket{le=\"100.0\"} 7",
            "leglock_commit_latency_ms_bucket{le=\"+Inf\"} 8");
  }

  @Test
  void clusterStatusReportsASilentVenueAndSendsItNoToken() throws IOException {
    HttpSettings settings = new HttpSettings(new Endpoint("127.0.0.1", 0), null, null);
    try (HttpServer venue = MonitoringRoutes.startVenueServer(settings, createNodeInfo("V00"));
        ServerSocket silentVenue = new ServerSocket(0, 50, InetAddress.getLoopbackAddress())) {
      httpUrls.put("V00", URI.create("http://127.0.0.1:" + venue.getPort()));
      httpUrls.put("V01", URI.create("http://127.0.0.1:" + silentVenue.getLocalPort()));
      JsonNode processes;
      // On a loaded host, class loading can make the first round time out.
      do {
        processes = parseJson(sendGet("/v1/cluster", ADMIN).body()).get("processes");
      } while (processes.findValues("uptimeMs").size() < 2
          && !Thread.currentThread().isInterrupted());

      assertThat(processes.at("/0/status/shards/0/appliedIndex").asInt()).isEqualTo(42);
      assertThat(processes.at("/1/status/name").asText()).isEqualTo("V00");
      assertThat(processes.at("/2/error").asText()).isEqualTo("no response within 1000 ms");
      try (Socket socket = silentVenue.accept()) {
        socket.setSoTimeout(30_000);
        assertThat(socket.getInputStream())
            .asString(StandardCharsets.UTF_8)
            .startsWith("GET /v1/node")
            .doesNotContain(ADMIN);
      }
    }
  }

  @Test
  void adminRouteTakesALargeBodyAndReportsABadArgument() {
    assertThat(sendRequest("POST", "/v1/echo", ADMIN, "1".repeat(1_000_000)).body().length())
        .isEqualTo(1_000_000);
    assertThat(sendRequest("POST", "/v1/echo", ADMIN, "").statusCode()).isEqualTo(400);
  }

  @Test
  void everyOperationInTheOpenApiDocumentExists() {
    String path = "";
    List<String> responses = new ArrayList<>();
    for (String line : sendGet("/openapi.yaml", "").body().lines().toList()) {
      String key = line.strip().replace(":", "");
      if (line.startsWith("  /")) {
        path = key.replace("{id}", "id");
      } else if (line.matches(" {4}(get|put|post|delete):")) {
        responses.add(sendRequest(key.toUpperCase(Locale.ROOT), path, "", "").body());
      }
    }
    assertThat(responses)
        .hasSize(19)
        .noneMatch(body -> body.contains("UNKNOWN_PATH") || body.contains("METHOD_NOT_ALLOWED"));
  }
}
