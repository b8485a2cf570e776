package io.leglock.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.leglock.client.ClientSettings;
import io.leglock.client.LeglockClient;
import io.leglock.operations.AdminClient;
import io.leglock.protocol.cluster.Endpoint;
import io.leglock.protocol.message.client.Halt;
import io.leglock.runtime.config.ClusterDirectory;
import io.leglock.runtime.config.ProcessConfig;
import io.leglock.runtime.fault.FaultRequest;
import io.leglock.server.ClusterClients;
import java.io.IOException;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The kill switch fails closed. */
class KillSwitchEndToEndTest {
  private static final String PATH = "/v1/kill-switch";
  private static final String GROUP =
      """
    {"id": "%s", "account": "A0001", "timeoutMs": 30000, "legs": [
      {"venue": "V00", "symbol": "S0001", "side": "BUY", "quantity": 10, "limitPrice": "100.25"},
      {"venue": "V01", "symbol": "S0002", "side": "SELL", "quantity": 10, "limitPrice": "99.75"}]}
    """;

  private static CliCluster cluster;

  @BeforeAll
  static void startCluster(@TempDir Path root) {
    cluster = new CliCluster(root);
    cluster.runCommand("cluster up --fault-control --shards 1 " + CliCluster.SIZE_OPTIONS);
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  @AfterEach
  void resumeTrading() {
    cluster.runStatus("--wait");
    cluster.runCommand("kill-switch off");
  }

  @Test
  void libraryRetryOfAnEarlierOffDoesNotUndoALaterOn() throws Exception {
    // The client's only seed, a follower, drops its messages until the later "on" is confirmed.
    AdminClient admin = new AdminClient(cluster.directory);
    List<Endpoint> seeds = List.of(cluster.directory.readConfig().getProcess("C2").getEndpoint());
    admin.injectFault("C2", FaultRequest.blockLinks(List.of(), List.of(FaultRequest.CLIENTS)));
    try (LeglockClient client =
        LeglockClient.connect(
            seeds,
            ClientSettings.of(cluster.directory.readAdminToken())
                .withResultTimeout(CliCluster.TIMEOUT),
            null)) {
      CompletableFuture<Void> earlierOff = client.setHalted(LeglockClient.ALL_ACCOUNTS, false);
      cluster.runCommand("kill-switch on");
      admin.injectFault("C2", FaultRequest.blockLinks(List.of(), List.of()));
      assertThatThrownBy(earlierOff::join).hasMessageContaining("CONFLICT");
    }
    assertHalted("library");
  }

  @Test
  void deleteAtAPausedGatewayDoesNotUndoALaterOn() throws Exception {
    String delete = formatDelete(putHalt());
    long pid = cluster.fetchStatus().at("/processes/2/pid").asLong();
    CliProcess.sendSignal("STOP", pid);
    try (Socket earlierOff = sendText("C2", delete)) {
      cluster.runCommand("kill-switch on");
      CliProcess.sendSignal("CONT", pid);
      String response = readToEnd(earlierOff);
      if (response.contains("NO_QUORUM")) {
        // The pause outlasted the node's config lease, so the caller repeats the request.
        cluster.runStatus("--wait");
        try (Socket retry = sendText("C2", delete)) {
          response = readToEnd(retry);
        }
      }
      assertThat(response).contains("CONFLICT");
    } finally {
      CliProcess.sendSignal("CONT", pid);
    }
    assertHalted("paused");
  }

  @Test
  void resentPutWithAnIdempotencyKeyDoesNotRestoreALiftedHalt() throws IOException {
    String put = formatRequest("PUT", PATH, "").replaceFirst("\r\n", "\r\nIdempotency-Key: a\r\n");
    long haltId = putHalt(put);
    assertThat(putHalt(put)).isEqualTo(haltId);
    assertThat(exchangeText(formatDelete(haltId))).startsWith("HTTP/1.1 200");
    assertThat(exchangeText(put)).contains("CONFLICT", "stays off");
    assertThat(exchangeText(formatRequest("GET", PATH, ""))).contains("{\"halts\":[]}");
  }

  @Test
  void concurrentHaltsGetDistinctIds() {
    try (LeglockClient client =
        ClusterClients.connectClient(
            cluster.directory,
            cluster.directory.readConfig(),
            cluster.directory.readAdminToken())) {
      List<CompletableFuture<Halt>> halts =
          Stream.generate(() -> client.haltTrading(LeglockClient.ALL_ACCOUNTS)).limit(30).toList();
      assertThat(halts).map(CompletableFuture::join).doesNotHaveDuplicates();
    }
  }

  @Test
  void resentDeleteDoesNotUndoALaterOn() throws IOException {
    String delete = formatDelete(putHalt());
    assertThat(exchangeText(delete)).startsWith("HTTP/1.1 200");
    assertThat(exchangeText(delete)).startsWith("HTTP/1.1 200");
    long haltId = putHalt();
    assertThat(exchangeText(delete)).contains("CONFLICT");
    assertThat(exchangeText(formatDelete(haltId + 1))).contains("CONFLICT");
    assertThat(exchangeText(formatRequest("DELETE", PATH, "")))
        .contains("INVALID", "haltId is missing");
    assertThat(exchangeText(formatRequest("DELETE", PATH + "?haltId=noon", "")))
        .contains("INVALID", "noon");
    assertHalted("retried");
    assertThat(exchangeText(formatRequest("GET", PATH, "")))
        .containsPattern(
            "\\[\\{\"account\":null,\"halted\":true,\"haltId\":"
                + haltId
                + ",\"role\":\"admin\",\"author\":\"admin\",\"changedAt\":\"[^\"]+Z\"}]");
    assertThat(exchangeText(formatDelete(haltId) + formatRequest("GET", PATH, "")))
        .contains("{\"halts\":[]}");
  }

  @Test
  void takesEffectUnconfirmedWithNoVenueReachable() throws IOException {
    cluster.killProcesses("V00", "V01");
    try {
      assertThat(exchangeText(formatRequest("PUT", PATH, "")))
          .startsWith("HTTP/1.1 202")
          .contains("\"halted\":true", "haltId");
      assertHalted("no-venue");
      cluster.assertCommandError("kill-switch on", "but unconfirmed");
    } finally {
      cluster.runCommand("cluster up");
    }
  }

  @Test
  void submissionPipelinedBehindPutIsRefused() throws IOException {
    assertThat(exchangeText(formatRequest("PUT", PATH, "") + formatSubmission("pipelined")))
        .startsWith("HTTP/1.1 200")
        .contains("HALTED");
  }

  @Test
  void turnsOnDespiteAnInvalidConfig() throws IOException {
    Path configFile = cluster.directory.configFile();
    String validText = Files.readString(configFile);
    try {
      for (String typo : List.of("limts: []", "\t[")) {
        Files.writeString(configFile, validText + typo);
        cluster.runCommand("kill-switch on");
      }
      assertThat(cluster.runCommand("token create during-edit --accounts A0001")).isNotBlank();
      assertThat(cluster.directory.getFallbackConfigFile()).content().contains("during-edit");
      assertThat(configFile).content().startsWith(validText);
    } finally {
      Files.writeString(configFile, validText);
    }
    assertHalted("typo");
  }

  @Test
  void operatorCommandsUseTheTokenOfTheEnvironment() {
    String operator = cluster.runCommand("token create alice --accounts all --admin").strip();
    String trader = cluster.runCommand("token create bob --accounts A0001").strip();

    for (String command :
        List.of("cluster status --wait", "kill-switch on", "limit set A0002 --max-quantity 0.5")) {
      CliProcess.Result forbidden = runWithToken(trader, command);
      assertThat(forbidden.exitCode()).isEqualTo(2);
      assertThat(forbidden.stderr()).contains("admin");
      CliProcess.Result allowed = runWithToken(operator, command);
      assertThat(allowed.exitCode()).as(allowed.stderr()).isZero();
    }
    assertThat(cluster.runCommand("cluster history"))
        .contains("\talice\tkill switch for all accounts: on")
        .containsPattern("\talice\tlimits.A0002.*0\\.5");
  }

  @Test
  void onlyAServiceTokenReplacesItsNameInTheHistory() {
    ClusterDirectory directory = cluster.directory;
    for (String token : List.of(directory.readAdminToken(), directory.readServiceToken("C0"))) {
      try (LeglockClient client =
          ClusterClients.connectClient(directory, directory.readConfig(), token)) {
        client.haltTradingOnBehalfOf("carol", LeglockClient.ALL_ACCOUNTS).join();
      }
      cluster.runCommand("kill-switch off");
    }

    assertThat(cluster.runCommand("cluster history"))
        .containsSubsequence("\tadmin for carol\tkill switch", "\tcarol\tkill switch");
  }

  @Test
  void statusIsHealthyWhileClientsSubmitIntoTheSwitch() throws IOException {
    cluster.runCommand("kill-switch on");
    for (int index = 0; index < 100; index++) {
      assertHalted("refused-" + index);
    }

    assertThat(cluster.runCommand("cluster status"))
        .contains("Kill switch for all accounts: set by admin at ", "The cluster is healthy.");
  }

  @Test
  void statusWaitsOutTheRefusalsFromBeforeTheClusterWasReady() throws IOException {
    cluster.runCommand("cluster down --only V00");
    for (int index = 0; index < 10; index++) {
      String group = GROUP.formatted("unavailable-" + index).replace("30000", "50");
      assertThat(exchangeText(formatRequest("POST", "/v1/groups", group)))
          .doesNotContain("COMMITTED");
    }
    cluster.runCommand("kill-switch on");
    cluster.runCommand("cluster up");

    assertThat(cluster.runCommand("cluster status --wait")).contains("The cluster is healthy.");
  }

  private static CliProcess.Result runWithToken(String token, String command) {
    ProcessBuilder builder = CliProcess.createBuilder(List.of(command.split(" ")));
    builder.environment().put("LEGLOCK_TOKEN", token);
    builder.environment().put("LEGLOCK_DIR", cluster.directory.root().toString());
    return CliProcess.runProcess(builder);
  }

  private static long putHalt() throws IOException {
    return putHalt(formatRequest("PUT", PATH, ""));
  }

  private static long putHalt(String request) throws IOException {
    String response = exchangeText(request);
    assertThat(response).startsWith("HTTP/1.1 200");
    return CliCluster.JSON
        .readTree(response.substring(response.indexOf('{')))
        .get("haltId")
        .asLong();
  }

  private static String formatDelete(long haltId) {
    return formatRequest("DELETE", PATH + "?haltId=" + haltId, "");
  }

  private static void assertHalted(String id) throws IOException {
    assertThat(exchangeText(formatSubmission(id))).contains("HALTED");
  }

  private static String formatSubmission(String id) {
    return formatRequest("POST", "/v1/groups", GROUP.formatted(id));
  }

  private static String formatRequest(String method, String path, String body) {
    return "%s %s HTTP/1.1\r\nAuthorization: Bearer %s\r\nContent-Length: %d\r\n\r\n%s"
        .formatted(method, path, cluster.directory.readAdminToken(), body.length(), body);
  }

  private static String exchangeText(String requests) throws IOException {
    try (Socket socket = sendText("C0", requests)) {
      return readToEnd(socket);
    }
  }

  private static Socket sendText(String name, String requests) throws IOException {
    ProcessConfig node = cluster.directory.readConfig().getProcess(name);
    Socket socket = new Socket(node.host(), node.httpPort());
    socket.setSoTimeout((int) CliCluster.TIMEOUT.toMillis());
    socket.getOutputStream().write(requests.getBytes(UTF_8));
    socket.shutdownOutput();
    return socket;
  }

  private static String readToEnd(Socket socket) throws IOException {
    return new String(socket.getInputStream().readAllBytes(), UTF_8);
  }
}
