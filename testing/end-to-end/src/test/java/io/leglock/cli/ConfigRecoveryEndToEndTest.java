package io.leglock.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.leglock.operations.LocalCluster;
import io.leglock.operations.Polling;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.agrona.IoUtil;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The coordinators' hosts return to a copy from before some config changes. */
class ConfigRecoveryEndToEndTest {
  private static final String MARKETS =
      """
      venues:
        - name: NYSE
          instruments:
            - {symbol: IBM, tickSize: 0.01, currency: USD, referencePrice: 100}
      %s
        - name: ARCA
          instruments:
            - {symbol: SPY, tickSize: 0.01, currency: USD, referencePrice: 100}
      accounts: [%s]
      """;
  private static final String GROUP =
      """
      {"id": "%s", "account": "%s", "legs": [
        {"venue": "NYSE", "symbol": "%s", "side": "BUY", "quantity": "10", "limitPrice": "110"},
        {"venue": "ARCA", "symbol": "SPY", "side": "SELL", "quantity": "10", "limitPrice": "90"}]}
      """;
  private static final List<String> NODE_DATA = List.of("data/C0", "data/C1", "data/C2");
  private static final List<String> HOST_FILES =
      List.of("cluster.yaml", "cluster.yaml.last-valid", "config.committed", "markets");

  @TempDir private Path root;
  private CliCluster cluster;

  @BeforeEach
  void startClusterAndCopyIt() throws IOException {
    cluster = new CliCluster(root.resolve("cluster"));
    cluster.runCommand(
        "cluster up --lanes 1 --shards 1 --lock-ttl-ms 10000 --markets " + writeMarkets("", "bob"));
    cluster.runCommand("token create trader --accounts bob");
  }

  @AfterEach
  void stopCluster() {
    cluster.close();
  }

  @Test
  void rolledBackDataDirectoriesKeepNamesRevocationsAndHistory() throws IOException {
    String token = cluster.runCommand("token create leaked --accounts bob");
    copyCluster();
    cluster.runCommand("markets apply " + writeMarkets("GME", "bob"));
    cluster.runCommand("token revoke leaked");
    String history = cluster.runCommand("cluster history");
    rollBack(NODE_DATA);

    assertThat(submitGroup(token, "revoked", "bob", "IBM").statusCode()).isEqualTo(401);
    assertThat(cluster.runCommand("cluster history")).isEqualTo(history);
    cluster.runCommand("markets apply " + writeMarkets("KO", "bob"));
    assertLedgerHas("KO", "bob");
  }

  @Test
  void rolledBackHostsStopUntilTheBackupIsReinstated() throws IOException {
    String token = cluster.runCommand("token create leaked --accounts bob");
    copyCluster();
    cluster.runCommand("markets apply " + writeMarkets("GME", "bob, zoe, amy"));
    assertLedgerHas("GME", "zoe");
    cluster.runCommand("token revoke leaked");
    cluster.runCommand("limit set bob --max-quantity 5");
    String history = cluster.runCommand("cluster history");
    Path backup = root.resolve("backup");
    cluster.runCommand("backup " + backup);
    rollBack(Stream.concat(NODE_DATA.stream(), HOST_FILES.stream()).toList());

    assertStopped(token);
    cluster.runCommand("cluster down --only V00,V01");
    cluster.assertCommandError("recover", "a revoked token may work again");
    cluster.runCommand("recover --backup " + backup);
    cluster.runCommand("recover --backup " + backup);
    resumeTrading();

    assertThat(cluster.runCommand("cluster history"))
        .startsWith(history)
        .containsOnlyOnce("(recover)");
    assertThat(submitGroup(token, "revoked", "bob", "IBM").statusCode()).isEqualTo(401);
    assertThat(submitGroup(readAdminToken(), "large", "bob", "IBM").body().toString())
        .contains("LIMIT_EXCEEDED");
    cluster.runCommand("markets apply " + writeMarkets("KO", "bob, amy, zoe"));
    assertGroupBelongsToZoe();
    assertLedgerHas("KO", "zoe");
  }

  @Test
  void outcomesStopAnOlderConfigAndKeepTheirNamesWithoutABackup() throws IOException {
    copyCluster();
    cluster.runCommand("markets apply " + writeMarkets("GME", "bob, zoe, amy"));
    assertLedgerHas("GME", "zoe");
    List<String> configFiles = new ArrayList<>(HOST_FILES);
    NODE_DATA.forEach(data -> configFiles.addAll(List.of(data + "/config", data + "/config-log")));
    configFiles.addAll(List.of("data/V00/config", "data/V01/config"));
    rollBack(configFiles);

    assertStopped(readAdminToken());
    cluster.runCommand("cluster down --only V00,V01");
    cluster.runCommand("recover --accept-incomplete config");
    resumeTrading();

    cluster.runCommand("markets apply " + writeMarkets("GME", "amy, bob, zoe"));
    assertGroupBelongsToZoe();
  }

  @Test
  void recoversMarketTablesThatOnlyTheVenuesHave() {
    cluster.runCommand("cluster down");
    NODE_DATA.forEach(data -> deletePath(data + "/markets"));
    deletePath("markets");
    try (LocalCluster nodes = LocalCluster.openDetached(cluster.directory)) {
      List<String> names = List.of("C0", "C1", "C2");
      names.forEach(nodes::start);
      nodes.awaitListening(names);
    }
    Polling.waitUntilClear(
        CliCluster.TIMEOUT,
        () -> {
          String text = cluster.sendRequest("C0", null, "/ready", null).body().toString();
          return text.matches(".*market table.*leglock recover.*") ? null : text;
        });
    cluster.runCommand("recover");
    resumeTrading();
    assertLedgerHas("IBM", "bob");
  }

  private void deletePath(String name) {
    IoUtil.delete(cluster.directory.root().resolve(name).toFile(), false);
  }

  private void resumeTrading() {
    cluster.runCommand("cluster up");
    cluster.runStatus("--wait");
    cluster.runCommand("reconcile");
    cluster.runCommand("kill-switch off");
  }

  private void assertGroupBelongsToZoe() {
    CliCluster.Response replay = submitGroup(readAdminToken(), "group-GME", "zoe", "GME");
    assertThat(replay.isReplayed()).as("%s", replay).isTrue();
    assertThat(
            cluster
                .sendUntilAnswered("C0", readAdminToken(), "/v1/groups/group-GME?account=amy", null)
                .statusCode())
        .isEqualTo(404);
  }

  private void assertStopped(String token) throws IOException {
    Polling.waitUntilClear(
        CliCluster.TIMEOUT,
        () -> {
          CliProcess.Result status = cluster.tryCommand("cluster status");
          String text = status.stdout() + status.stderr();
          assertThat(text).contains("The cluster is not healthy");
          return text.contains("the config was rolled back") ? null : text;
        });
    String body = GROUP.formatted("stopped", "bob", "IBM");
    assertThat(cluster.sendRequest("C1", token, "/v1/groups", body).statusCode()).isEqualTo(503);
    cluster.assertCommandError("token revoke trader --timeout 1", "the config was rolled back");
  }

  private void assertLedgerHas(String symbol, String account) {
    cluster.runStatus("--wait");
    assertThat(submitGroup(readAdminToken(), "group-" + symbol, account, symbol).body().toString())
        .contains("COMMITTED", symbol);
    Polling.waitUntilClear(
        CliCluster.TIMEOUT,
        () ->
            cluster.runCommand("ledger export").contains("\"" + symbol + "\"")
                ? null
                : "no ledger has " + symbol);
  }

  private CliCluster.Response submitGroup(String token, String id, String account, String symbol) {
    return cluster.sendUntilAnswered(
        "C0", token, "/v1/groups", GROUP.formatted(id, account, symbol));
  }

  private String readAdminToken() {
    return cluster.directory.readAdminToken();
  }

  private Path writeMarkets(String symbol, String accounts) throws IOException {
    String instrument =
        symbol.isEmpty()
            ? ""
            : "      - {symbol: %s, tickSize: 0.01, currency: USD, referencePrice: 100}"
                .formatted(symbol);
    return Files.writeString(root.resolve("markets.yaml"), MARKETS.formatted(instrument, accounts));
  }

  private void copyCluster() {
    cluster.runCommand("cluster down");
    copyPath(cluster.directory.root(), root.resolve("copy"));
    cluster.runCommand("cluster up");
  }

  private void rollBack(List<String> names) {
    cluster.runCommand("cluster down");
    for (String name : names) {
      copyPath(root.resolve("copy").resolve(name), cluster.directory.root().resolve(name));
    }
    cluster.tryCommand("cluster up");
  }

  private static void copyPath(Path source, Path target) {
    IoUtil.delete(target.toFile(), false);
    if (Files.exists(source)) {
      ProcessBuilder copy = new ProcessBuilder("cp", "-a", source.toString(), target.toString());
      assertThat(CliProcess.runProcess(copy).exitCode()).isZero();
    }
  }
}
