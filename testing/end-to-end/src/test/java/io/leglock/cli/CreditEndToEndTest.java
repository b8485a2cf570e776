package io.leglock.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.leglock.client.GroupResult;
import io.leglock.client.LeglockClient;
import io.leglock.operations.Polling;
import io.leglock.protocol.group.Fill;
import io.leglock.protocol.group.Group;
import io.leglock.protocol.group.GroupId;
import io.leglock.protocol.group.Leg;
import io.leglock.protocol.group.Side;
import io.leglock.protocol.message.client.ErrorCode;
import io.leglock.server.ClusterClients;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Two accounts share a credit limit on three shards. */
class CreditEndToEndTest {
  private static final List<String> NODES = List.of("C0", "C1", "C2");
  private final LocalDate tradeDate = LocalDate.now(ZoneOffset.UTC);
  @TempDir private Path root;
  private CliCluster cluster;
  private BigDecimal committedNotional = BigDecimal.ZERO;
  private int groupCount;

  @AfterEach
  void stopCluster() {
    cluster.close();
  }

  @Test
  void holdsThroughALowerLimitACrashAndARecoveryFromTheLedgers() throws IOException {
    cluster = new CliCluster(root.resolve("cluster"));
    cluster.runCommand("cluster up --shards 3 " + CliCluster.SIZE_OPTIONS);
    cluster.assertCommandError("credit set desk --max-notional 5", "expected --accounts");
    cluster.runCommand("credit set desk --accounts A0007,A0008 --max-notional 30000");
    String token = cluster.runCommand("token create own --accounts A0007").strip();

    try (LeglockClient client = connectClient()) {
      assertThat(tryTrade(client, 80)).as("a group above a shard's share").isTrue();
      Path edited = root.resolve("edited.yaml");
      Files.writeString(
          edited,
          Files.readString(cluster.directory.configFile())
              .replace("maxNotional: 30000", "maxNotional: 21000"));
      cluster.assertCommandError("cluster apply " + edited, "changes creditLimits");
      cluster.runCommand("credit set desk --max-notional 21000");
      cluster.killProcesses("C1");
      tradeUntilRefused(client);
    }
    assertThat(committedNotional).isBetween(new BigDecimal(19_950), new BigDecimal(21_000));
    String path = "/v1/credit?tradeDate=" + tradeDate + "&account=";
    assertUse(cluster.sendUntilAnswered("C0", token, path + "A0007", null).body().at("/limits/0"));
    assertThat(cluster.sendUntilAnswered("C0", token, path + "A0008", null).statusCode())
        .isEqualTo(403);

    cluster.runCommand("credit set desk --max-notional 26000");
    cluster.runCommand("cluster down");
    for (String node : NODES) {
      Files.move(root.resolve("cluster/data").resolve(node), root.resolve(node));
    }
    cluster.tryCommand("cluster up --only " + String.join(",", NODES));
    cluster.runCommand("recover --accept-incomplete config");
    cluster.runCommand("cluster up");
    cluster.runCommand("kill-switch off");

    assertUse(CliCluster.JSON.readTree(cluster.runCommand("credit use --trade-date " + tradeDate)));
    try (LeglockClient client = connectClient()) {
      tradeUntilRefused(client);
    }
    assertThat(committedNotional).isBetween(new BigDecimal(24_700), new BigDecimal(26_000));
  }

  private void assertUse(JsonNode use) {
    assertThat(use.path("name").asText()).isEqualTo("desk");
    assertThat(new BigDecimal(use.path("usedNotional").asText()))
        .isEqualByComparingTo(committedNotional);
  }

  private LeglockClient connectClient() throws IOException {
    return ClusterClients.connectClient(
        cluster.directory, cluster.directory.readConfig(), cluster.directory.readAdminToken());
  }

  private void tradeUntilRefused(LeglockClient client) {
    while (tryTrade(client, 4)) {
      assertThat(committedNotional).isLessThanOrEqualTo(new BigDecimal(30_000));
    }
  }

  /** Returns false if the limit refuses a group of {@code lots} on each leg. */
  private boolean tryTrade(LeglockClient client, long lots) {
    List<Leg> legs =
        List.of(new Leg(0, 1, Side.BUY, lots, 10_100), new Leg(1, 2, Side.BUY, lots, 10_100));
    AtomicBoolean isCommitted = new AtomicBoolean();
    Polling.waitUntilClear(
        CliCluster.TIMEOUT,
        () -> {
          GroupId id = new GroupId(7 + groupCount % 2, "group-" + groupCount);
          GroupResult result =
              client
                  .submit(new Group(id, legs).withTradeDate(tradeDate), CliCluster.TIMEOUT)
                  .join();
          if (result.outcome() != null) {
            groupCount++;
            isCommitted.set(result.outcome().isCommitted());
            committedNotional =
                result.outcome().fills().stream()
                    .map(Fill::computeValue)
                    .reduce(committedNotional, BigDecimal::add);
          }
          return isCommitted.get() || result.errorCode() == ErrorCode.LIMIT_EXCEEDED
              ? null
              : result.toString();
        });
    return isCommitted.get();
  }
}
