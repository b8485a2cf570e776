package io.leglock.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.leglock.operations.HostBundles;
import io.leglock.operations.Polling;
import io.leglock.runtime.config.ClusterDirectory;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An edit of {@code cluster.yaml} is committed or reported, and never dropped. */
class ConfigFileEndToEndTest {
  @TempDir private Path root;
  private CliCluster cluster;

  @BeforeEach
  void startCluster() {
    cluster = new CliCluster(root.resolve("host"));
    cluster.runCommand("cluster up --nodes 1 --shards 1 " + CliCluster.SIZE_OPTIONS);
  }

  @AfterEach
  void stopCluster() {
    cluster.close();
  }

  @Test
  void applyReportsAnEditThatAnotherChangeHasOutdated() throws IOException {
    String limits = "limits: [{accounts: all, maxLegQuantity: 5}]";
    editFile("limits: []", limits);

    assertThat(cluster.tryCommand("token create desk --accounts A0001").stderr())
        .contains("has an edit of an earlier revision");
    cluster.assertCommandError("cluster apply", "has revision 1, but the cluster has 2");

    cluster.runCommand("cluster pull");
    editFile("limits: []", limits);
    assertThat(cluster.tryCommand("cluster apply").stderr()).contains("limits.all: none -> ");
    assertThat(cluster.directory.configFile()).content().contains("revision: 3");
  }

  @Test
  void applyChangesTheTtlOfAVenueAndRefusesADisprovedDelay() throws IOException {
    editFile("- name: V01\n", "- name: V01\n  settings: {minOneWayDelayMs: 1000}\n");
    cluster.assertCommandError(
        "cluster apply",
        "settings of V01: minOneWayDelayMs is 1000.0, but C0 measured a round trip");

    editFile("minOneWayDelayMs: 1000", "lockTtlMs: 20000");
    cluster.runCommand("cluster apply");
    Polling.waitUntilClear(
        CliCluster.TIMEOUT,
        () -> {
          cluster.runCommand(
              "submit --timeout-ms 60000 --account A0001 --leg V00:S0001:BUY:1:101 --leg V01:S0001:BUY:1:101 --id "
                  + UUID.randomUUID());
          List<String> lines =
              cluster
                  .runCommand("ledger export")
                  .lines()
                  .filter(line -> line.contains("\"ttlMs\":20000"))
                  .toList();
          assertThat(lines).allMatch(line -> line.contains("\"V01\"") && line.contains("RESERVED"));
          return lines.isEmpty() ? "no lock has the venue's TTL" : null;
        });
  }

  @Test
  void restartCommitsAnEditedSettingAndRenewalKeepsIt() throws IOException {
    CliCluster operator = createOperator();
    cluster.runCommand("cluster down");
    editFile("accountCount: 3000", "accountCount: 5000");
    cluster.runCommand("cluster up");

    // The config log answers only once it has committed the edit.
    assertThat(operator.runCommand("cluster history")).contains("accountCount: 3000 -> 5000");
    operator.runCommand("cluster renew");

    ClusterDirectory bundle =
        new ClusterDirectory(HostBundles.getBundlePath(operator.directory, "127.0.0.1"));
    assertThat(bundle.readConfig().accountCount()).isEqualTo(5_000);
  }

  @Test
  void renewalRevertsNoUncommittedSettingAndCanEnableTls() throws IOException {
    CliCluster operator = createOperator();
    cluster.runCommand("cluster down");
    editFile("- name: C0\n", "- name: C0\n  zone: east\n");
    cluster.runCommand("cluster up");

    operator.assertCommandError("cluster renew", "a node runs with settings that");

    editFile("faultControl: false", "faultControl: false\ntls: true");
    cluster.runCommand("cluster renew");
    assertThat(cluster.directory.getCaFile()).exists();
  }

  /** With the edit of a process, no restart commits the file. */
  @ParameterizedTest
  @ValueSource(strings = {"", "  zone: east\n"})
  void runningGatewayAcceptsTheAccountsThatARestartAdds(String processEdit) throws Exception {
    int port;
    try (ServerSocket socket = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      port = socket.getLocalPort();
    }
    Process gateway =
        CliProcess.createBuilder(
                List.of("gateway", "--http-port=" + port, "--dir=" + cluster.directory.root()))
            .redirectErrorStream(true)
            .redirectOutput(root.resolve("gateway.log").toFile())
            .start();
    try {
      awaitUnknownId(port, "A0001");
      cluster.runCommand("cluster down --only C0");
      editFile("accountCount: 3000", "accountCount: 4000");
      editFile("- name: C0\n", "- name: C0\n" + processEdit);
      cluster.runCommand("cluster up");

      awaitUnknownId(port, "A3500");
    } finally {
      gateway.destroyForcibly().waitFor();
    }
  }

  private void awaitUnknownId(int port, String account) {
    HttpClient http = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
    HttpRequest request =
        HttpRequest.newBuilder(
                URI.create("http://127.0.0.1:%d/v1/groups/x?account=%s".formatted(port, account)))
            .header("Authorization", "Bearer " + cluster.directory.readAdminToken())
            .build();
    Polling.waitUntilClear(
        CliCluster.TIMEOUT,
        () ->
            http.sendAsync(request, HttpResponse.BodyHandlers.ofString())
                .thenApply(response -> response.statusCode() == 404 ? null : response.body())
                .exceptionally(Throwable::toString)
                .join());
  }

  @Test
  void refusesToLeaveItsDataAfterACopyOfTheHostBundle() throws IOException {
    CliCluster operator = createOperator();
    cluster.runCommand("cluster down");
    Files.move(root.resolve("host/data/C0"), root.resolve("host/large-disk"));
    editFile("- name: C0\n", "- name: C0\n  dataDirectory: large-disk\n");
    cluster.runCommand("cluster up --only C0");
    cluster.runCommand("cluster down");

    cluster.directory.writeConfig(operator.directory.readConfig());

    cluster.assertCommandError("cluster up --only C0", "C0 last ran with its data in");
  }

  @Test
  void processThatMissedTheMoveOfItsDataContinuesOnThatData() throws IOException {
    cluster.runCommand("cluster down --only V01");
    try (CliCluster venueHost = new CliCluster(root.resolve("venue"))) {
      venueHost.directory.writeConfig(cluster.directory.readConfig().withoutPolicy());
      Path movedPath = Files.move(root.resolve("host/data/V01"), root.resolve("large-disk"));
      editFile("- name: V01\n", "- name: V01\n  dataDirectory: " + movedPath + "\n");
      cluster.runCommand("cluster apply");
      // The data of another process makes this no first start, which would create a class archive.
      Files.createDirectories(root.resolve("venue/data/V00"));

      venueHost.runCommand("cluster up --only V01");
      cluster.runCommand("cluster status --wait");

      assertThat(movedPath.resolve("config")).content().contains("revision: 2");
    }
  }

  private CliCluster createOperator() throws IOException {
    CliCluster operator = new CliCluster(root.resolve("operator"));
    operator.directory.writeConfig(cluster.directory.readConfig());
    Files.copy(cluster.directory.getAdminTokenFile(), operator.directory.getAdminTokenFile());
    return operator;
  }

  private void editFile(String text, String replacement) throws IOException {
    Path file = cluster.directory.configFile();
    Files.writeString(file, Files.readString(file).replace(text, replacement));
  }
}
