package io.leglock.gateway.http;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.leglock.client.FakeCoordinator;
import io.leglock.client.LeglockClient;
import io.leglock.gateway.TestMarkets;
import io.leglock.gateway.stream.PollingShardClient;
import io.leglock.protocol.access.AccessPolicy;
import io.leglock.protocol.access.AccountRange;
import io.leglock.protocol.access.Grant;
import io.leglock.protocol.access.PolicySource;
import io.leglock.protocol.cluster.Endpoint;
import io.leglock.protocol.cluster.ShardStatus;
import io.leglock.protocol.market.Markets;
import io.leglock.protocol.metrics.Metrics;
import io.leglock.runtime.http.HttpServer;
import io.leglock.runtime.http.HttpSettings;
import io.leglock.runtime.monitor.ClusterMembers;
import io.leglock.runtime.monitor.NodeInfo;
import io.leglock.runtime.monitor.ProcessMonitor;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListMap;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Timeout;

/** A gateway and a real client in front of a {@link FakeCoordinator}. */
@Timeout(60)
abstract class GatewayFixture {
  static final String ADMIN = "admin-token";

  /** Covers account A0007 only. */
  static final String TRADER = "trader-token";

  private static final HttpClient HTTP =
      HttpClient.newBuilder().proxy(HttpClient.Builder.NO_PROXY).build();
  private static final AccessPolicy POLICY =
      new AccessPolicy(
          Map.of(
              AccessPolicy.hashToken(ADMIN), new Grant("admin", List.of(AccountRange.ALL), true),
              AccessPolicy.hashToken(TRADER),
                  new Grant("trader", List.of(new AccountRange(7, 7)), false)),
          List.of());

  final Metrics metrics = new Metrics();
  final ProcessMonitor monitor = new ProcessMonitor(metrics);
  final Map<String, URI> httpUrls = new ConcurrentSkipListMap<>();
  volatile AccessPolicy policy = POLICY;
  volatile boolean hasLease = true;
  volatile Markets markets = TestMarkets.NUMBERED;
  volatile String waitReason;
  FakeCoordinator coordinator;
  HttpServer gateway;
  private LeglockClient client;

  @BeforeEach
  void startServers() throws IOException {
    coordinator = new FakeCoordinator(TestMarkets.SECOND.getCatalog());
    client = LeglockClient.connect(coordinator.topology.coordinators(), FakeCoordinator.TOKEN);
    client.getTopology().join();
    startGateway(Duration.ofMinutes(1));
  }

  @AfterEach
  void stopServers() {
    gateway.close();
    closeClient();
    coordinator.close();
    monitor.close();
  }

  void closeClient() {
    client.close();
  }

  void startGateway(Duration idleTimeout) {
    gateway =
        HttpGateway.startCoordinator(
            new HttpSettings(new Endpoint("127.0.0.1", 0), null, null, idleTimeout),
            createNodeInfo("C0"),
            client,
            PollingShardClient.createHub(client, coordinator.topology.shards().size()),
            id -> CompletableFuture.completedFuture(coordinator.groups.containsKey(id)),
            () ->
                List.of(
                    new ShardStatus(0, 0, 0, 3, 42, List.of(0), null, List.of(), null, List.of())));
    httpUrls.put("C0", URI.create("http://127.0.0.1:" + gateway.getPort()));
  }

  NodeInfo createNodeInfo(String name) {
    NodeInfo.AdminHandler echoBody =
        (token, body) -> {
          if (body.length == 0) {
            throw new IllegalArgumentException("the body is empty");
          }
          return body;
        };
    return new NodeInfo(
        name,
        metrics,
        new PolicySource() {
          @Override
          public AccessPolicy getPolicy() {
            return new AccessPolicy(policy.grantsByTokenHash(), policy.limits(), markets);
          }

          @Override
          public boolean hasLease() {
            return hasLease;
          }
        },
        monitor,
        () ->
            new ClusterMembers(
                httpUrls.entrySet().stream()
                    .map(url -> new ClusterMembers.Member(url.getKey(), url.getValue(), null))
                    .toList(),
                List.of(List.of("C0"))),
        () -> Optional.ofNullable(waitReason),
        Map.of("/v1/echo", echoBody));
  }

  HttpResponse<String> sendRequest(String method, String path, String token, String body) {
    HttpRequest request =
        HttpRequest.newBuilder(URI.create(httpUrls.get("C0") + path))
            .header("Authorization", "Bearer " + token)
            .method(method, HttpRequest.BodyPublishers.ofString(body))
            .build();
    return HTTP.sendAsync(request, HttpResponse.BodyHandlers.ofString()).join();
  }

  HttpResponse<String> sendGet(String path, String token) {
    return sendRequest("GET", path, token, "");
  }

  HttpResponse<String> submitGroup(String token, String account, String id) {
    return sendRequest("POST", "/v1/groups", token, formatGroup(account, id));
  }

  static String formatGroup(String account, String id) {
    return """
        {"id": "%s", "account": "%s", "legs": [
          {"venue": "V00", "symbol": "S0001", "side": "BUY", "quantity": 10, "limitPrice": "100.20"},
          {"venue": "V03", "symbol": "S0002", "side": "SELL", "quantity": 5, "limitPrice": "99.75"}]}
        """
        .formatted(id, account);
  }

  static JsonNode parseJson(String text) throws IOException {
    return new ObjectMapper().readTree(text);
  }
}
