package io.leglock.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.assertj.core.api.AutoCloseableSoftAssertions;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.openqa.selenium.By;

/** The operator page in a real browser, with scripted responses in place of a cluster. */
class OperatorPageTest {
  private static final String CLUSTER =
      """
      {"placement": [], "venueNames": {"V00": "V00"},
       "processes": [
         {"name": "C0", "role": "coordinator", "status": {"shards": [], "uptimeMs": 1, "metrics": [
           {"name": "groups_refused", "labels": {"reason": "NO_QUORUM"}, "value": 9}]}},
         {"name": "V00", "role": "venue", "status": %s}],
       "diagnosis": {"alerts": [], "failingVenues": [], "closedVenues": [], "delays": [], "stages": [], "halts": [
           {"account": null, "unhaltedShards": [1, 2], "unavailableShards": [3]},
           {"account": "A0007", "unhaltedShards": [], "unavailableShards": [], "author": "first",
            "changedAt": "1970-01-01T00:00:00Z"}],
         "overdueLocks": [{"venue": "V00", "account": "A0007", "groupId": "a", "state": "IN_DOUBT",
           "overdueAt": "1970-01-01T00:01:00Z", "nextStep": "Wait."}]}}
      """;
  private static final String RESTARTED_VENUE =
      """
      {"ready": true, "uptimeMs": 5000, "metrics": [
        {"name": "clock_timestamp_seconds", "labels": {}, "value": 90},
        {"name": "locks_in_doubt", "labels": {}, "value": 1},
        {"name": "oldest_in_doubt_ms", "labels": {}, "value": 5000}]}
      """;

  private final Map<String, String> responsesByPath = new ConcurrentHashMap<>();
  private HttpServer server;

  @BeforeEach
  void startServer() throws IOException {
    responsesByPath.put("/v1/cluster", CLUSTER.formatted(RESTARTED_VENUE));
    server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.createContext("/", this::sendResponse);
    server.start();
  }

  @AfterEach
  void stopServer() {
    server.stop(0);
  }

  @Test
  void showsEveryDigitOfAQuantity() {
    responsesByPath.put(
        "/v1/groups",
        """
        {"id": "a", "account": "A0007", "status": "COMMITTED", "legs": [
          {"venue": "V00", "symbol": "X", "side": "BUY", "quantity": 123456789012345679,
           "limitPrice": "1", "fills": [{"quantity": 0.0000005, "price": "1"}]}]}
        """);
    try (HeadlessBrowser browser = new HeadlessBrowser()) {
      openPage(browser);
      browser.typeText("[name=account]", "A0007");
      browser.typeText("[name=id]", "a\n");
      browser.waitForText("#lookup-result", "COMMITTED");

      assertThat(readText(browser, "lookup-result")).contains("123456789012345679", "0.0000005");
    }
  }

  @Test
  void showsATagAsTextAndTheAmountsOfAnAbort() {
    responsesByPath.put(
        "/v1/groups",
        """
        {"id": "a", "account": "A0007", "status": "ABORTED", "availableQuantity": 0.00000001,
         "quotedNetCost": "-12.50", "tag": "<b>x</b> &amp;", "legs": []}
        """);
    try (HeadlessBrowser browser = new HeadlessBrowser()) {
      openPage(browser);
      browser.typeText("[name=account]", "A0007");
      browser.typeText("[name=id]", "a\n");
      browser.waitForText("#lookup-result", "ABORTED");

      assertThat(readText(browser, "lookup-result"))
          .contains("Available quantity 0.00000001", "Quoted net cost -12.50", "<b>x</b> &amp;");
    }
  }

  @Test
  void numbersTheLegsAndKeepsLongValuesInTheirCard() throws IOException {
    String leg =
        """
        {"venue": "NASDAQ", "symbol": "BTCUSD-PERP", "side": "SELL_SHORT", "quantity": 123456789012345678.123456789,
         "limitPrice": "123456789012345.00000001",
         "fills": [{"quantity": 123456789012345678.123456789, "price": "123456789012345.00000001"}]}
        """;
    responsesByPath.put(
        "/v1/groups",
        "{\"id\": \"a\", \"account\": \"A0007\", \"status\": \"COMMITTED\", \"legs\": [%s, %s]}"
            .formatted(leg, leg));
    try (HeadlessBrowser browser = new HeadlessBrowser()) {
      openPage(browser);
      browser.typeText("[name=account]", "A0007");
      browser.typeText("[name=id]", "a\n");
      browser.waitForText("#lookup-result", "COMMITTED");
      browser.saveScreenshot("long-values");
      assertThat(readText(browser, "lookup-result")).contains("0 NASDAQ", "1 NASDAQ");
    }
  }

  @Test
  void showsAReplacedHaltWithinAFewRefreshes() {
    try (HeadlessBrowser browser = new HeadlessBrowser()) {
      openPage(browser);
      browser.waitForText(
          "#halted-accounts",
          "(?s)Not halted: shards 1, 2\nUnknown, may still trade: shard 3.*A0007 first");
      assertThat(readText(browser, "halted-accounts")).contains("9:00:00", "GMT+9");
      assertThat(readText(browser, "updated")).contains("GMT+9");
      responsesByPath.put(
          "/v1/cluster", CLUSTER.formatted(RESTARTED_VENUE).replace("first", "second"));
      browser.waitForText("#halted-accounts", "A0007 second");
    }
  }

  @Test
  void claimsNoMoreThanTheMetricsShow() {
    try (HeadlessBrowser browser = new HeadlessBrowser();
        AutoCloseableSoftAssertions softly = new AutoCloseableSoftAssertions()) {
      openPage(browser);
      softly.assertThat(readText(browser, "reasons")).containsIgnoringCase("Attempts/s");
      softly.assertThat(readText(browser, "locks")).contains("30,000 ms");

      responsesByPath.put("/v1/cluster", CLUSTER.formatted("null"));
      browser.waitForText("#venues", "unreachable");

      softly.assertThat(readText(browser, "totals")).endsWith("Locks in doubt\n–");
    }
  }

  @Test
  void showsEachGatewayAndCountsItsRefusals() {
    String gateways =
        """
        {"name": "G0", "role": "gateway", "status": {"ready": true, "uptimeMs": 1, "metrics": [
          {"name": "gateway_client_connections", "labels": {}, "value": 750},
          {"name": "groups_refused", "labels": {"reason": "OVERLOADED"}, "value": 4}]}},
        {"name": "G1", "role": "gateway", "error": "cannot connect"},
        """;
    responsesByPath.put(
        "/v1/cluster",
        CLUSTER
            .formatted(RESTARTED_VENUE)
            .replace("\"processes\": [", "\"processes\": [" + gateways));
    try (HeadlessBrowser browser = new HeadlessBrowser()) {
      openPage(browser);

      assertThat(readText(browser, "gateways"))
          .containsPattern("(?s)G0.*ready.*750.*G1.*unreachable");
      assertThat(readText(browser, "reasons")).contains("OVERLOADED");
      assertThat(readText(browser, "alerts")).contains("Unreachable (cannot connect): G1");
    }
  }

  private void openPage(HeadlessBrowser browser) {
    browser.driver.executeCdpCommand(
        "Emulation.setTimezoneOverride", Map.of("timezoneId", "Asia/Tokyo"));
    browser.driver.get("http://127.0.0.1:" + server.getAddress().getPort() + "/operator.html");
    browser.typeText("#token", "token\n");
    browser.waitForText("#reasons", "NO_QUORUM");
  }

  private static String readText(HeadlessBrowser browser, String elementId) {
    return browser.driver.findElement(By.id(elementId)).getText();
  }

  private void sendResponse(HttpExchange exchange) throws IOException {
    String path = exchange.getRequestURI().getPath();
    try (exchange;
        InputStream resource = getClass().getResourceAsStream("/io/leglock/gateway/http" + path)) {
      byte[] body =
          resource == null
              ? responsesByPath.getOrDefault(path, "{}").getBytes(StandardCharsets.UTF_8)
              : resource.readAllBytes();
      String type =
          resource == null ? "plain" : path.replaceAll(".*\\.", "").replace("js", "javascript");
      exchange.getResponseHeaders().set("Content-Type", "text/" + type + "; charset=utf-8");
      exchange.sendResponseHeaders(200, body.length);
      exchange.getResponseBody().write(body);
    }
  }
}
