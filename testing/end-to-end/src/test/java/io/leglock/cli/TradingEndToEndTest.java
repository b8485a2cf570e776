package io.leglock.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.leglock.client.GroupResult;
import io.leglock.client.GroupStatus;
import io.leglock.client.LeglockClient;
import io.leglock.operations.Polling;
import io.leglock.protocol.group.Group;
import io.leglock.protocol.group.GroupId;
import io.leglock.protocol.message.client.ErrorCode;
import io.leglock.runtime.config.ClusterConfig;
import io.leglock.runtime.config.ProcessConfig;
import io.leglock.server.ClusterClients;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Drives a real cluster through the trading commands, the Java client and the examples. */
class TradingEndToEndTest extends TradingFixture {
  private static final String CSV_HEADER = "id,account,venue,symbol,side,quantity,limitPrice\n";

  @TempDir Path workDirectory;

  @Test
  void submitsArgumentsOnceAndReadsStatus() {
    String command =
        "submit --account A0007 --id @arguments --leg V00:S0001:BUY:10:100.25 --leg v01:s0002:sell:10:99.75";
    String outcome = runUntilAdmitted(() -> cluster.tryCommand(command)).stdout();

    assertThat(outcome).contains("\"status\":\"COMMITTED\"");
    assertThat(cluster.runCommand(command)).isEqualTo("{\"replayed\":true," + outcome.substring(1));
    assertThat(cluster.runCommand("status --account A0007 @arguments")).isEqualTo(outcome);
    CliProcess.Result changed =
        runUntilAdmitted(() -> cluster.tryCommand(command.replace(":10:", ":11:")));
    assertThat(changed.stdout()).as(changed.stderr()).contains("\"reasonCode\":\"CONFLICT\"");
    assertThat(changed.exitCode()).isEqualTo(2);
    assertExecutedOnce(createGroup(OWN_ACCOUNT, "@arguments"));
  }

  @Test
  void submitsNothingFromFileWithSplitGroup() throws IOException {
    Path file = writeCsv("A0007", List.of("split", "whole", "split"));

    cluster.assertCommandError("submit " + file, "line 6: group \"split\" also has earlier rows");
    CliProcess.Result status = cluster.tryCommand("status --account A0007 split");
    assertThat(status.stdout()).contains("\"status\":\"NOT_FOUND\"");
    assertThat(status.exitCode()).isOne();
  }

  @Test
  void resumesFeedWithoutGapOrDuplicate() throws IOException {
    Path tokenFile =
        Files.writeString(
            workDirectory.resolve("token"),
            cluster.runCommand("token create feed --accounts A0020"));
    String feedCommand =
        "feed --token-file " + tokenFile + " --cursor-file " + workDirectory.resolve("cursor");
    Path foreignFile = writeCsv("A0021", List.of("foreign"));
    runUntilAdmitted(() -> cluster.tryCommand("submit " + foreignFile));
    for (String batch : List.of("first-", "second-")) {
      Path file =
          writeCsv("A0020", IntStream.range(0, 40).mapToObj(index -> batch + index).toList());
      List<String> outcomes =
          runUntilAdmitted(() -> cluster.tryCommand("submit " + file)).stdout().lines().toList();

      List<String> feed = new ArrayList<>();
      Polling.waitUntilClear(
          CliCluster.TIMEOUT,
          () -> {
            feed.addAll(cluster.runCommand(feedCommand).lines().toList());
            return feed.size() < outcomes.size() ? "the feed has " + feed.size() + " groups" : null;
          });
      assertThat(feed).hasSize(40).containsExactlyInAnyOrderElementsOf(outcomes);
    }
  }

  @Test
  void isolatesAccountsInJavaClient() {
    Group group = createGroup(OWN_ACCOUNT, "private");
    ClusterConfig config = cluster.directory.readConfig();
    try (LeglockClient own = ClusterClients.connectClient(cluster.directory, config, ownToken);
        LeglockClient other = ClusterClients.connectClient(cluster.directory, config, otherToken)) {
      assertThat(other.submit(group, CliCluster.TIMEOUT).join().errorCode())
          .isEqualTo(ErrorCode.FORBIDDEN);
      for (int account : new int[] {OWN_ACCOUNT, LeglockClient.ALL_ACCOUNTS}) {
        assertThatThrownBy(() -> other.setHalted(account, true).join())
            .hasMessageContaining("FORBIDDEN");
      }
      awaitStatus(
          other,
          new Group(new GroupId(OTHER_ACCOUNT, "private"), List.of(BUY_LEG, UNFILLABLE_LEG)),
          GroupStatus.ABORTED);
      awaitStatus(own, group, GroupStatus.COMMITTED);

      assertThat(other.getStatus(group.id()).join().errorCode()).isEqualTo(ErrorCode.FORBIDDEN);
      assertThat(other.submit(group, CliCluster.TIMEOUT).join().errorCode())
          .isEqualTo(ErrorCode.FORBIDDEN);
      assertThat(other.readFeed(LeglockClient.FIRST_CURSOR).join().groups())
          .noneMatch(entry -> entry.group().equals(group));
    }
  }

  @Test
  void runsEveryExample() {
    ProcessConfig node = getNode("C0");
    String url = cluster.directory.readConfig().getHttpUrl(node);
    String java = Path.of(System.getProperty("java.home"), "bin", "java").toString();
    for (ProcessBuilder example :
        List.of(
            new ProcessBuilder("../../examples/submit_group.sh", url),
            new ProcessBuilder("../../examples/submit_group.py", url),
            new ProcessBuilder(
                java,
                "-cp",
                System.getProperty("java.class.path"),
                "../../examples/SubmitGroup.java",
                node.host(),
                Integer.toString(node.port())),
            CliProcess.createBuilder(List.of("submit", "../../examples/legs.csv")),
            CliProcess.createBuilder(List.of("submit", "-"))
                .redirectInput(new File("../../examples/group.json")))) {
      example
          .environment()
          .putAll(
              Map.of(
                  "LEGLOCK_TOKEN",
                  ownToken,
                  "LEGLOCK_DIR",
                  cluster.directory.root().toString(),
                  "no_proxy",
                  node.host()));
      CliProcess.Result result = runUntilAdmitted(() -> CliProcess.runProcess(example));

      assertThat(result.stdout()).as(result.stderr()).contains("COMMITTED");
      assertThat(result.exitCode()).isZero();
    }
  }

  private Path writeCsv(String account, List<String> ids) throws IOException {
    String rows = "%1$s,%2$s,V00,S0001,BUY,1,100.25\n%1$s,%2$s,V01,S0002,SELL,1,99.75\n";
    return Files.writeString(
        workDirectory.resolve("legs.csv"),
        ids.stream()
            .map(id -> rows.formatted(id, account))
            .collect(Collectors.joining("", CSV_HEADER, "")));
  }

  private static void awaitStatus(LeglockClient client, Group group, GroupStatus expected) {
    GroupResult result = runUntilAdmitted(() -> client.submit(group, CliCluster.TIMEOUT).join());
    assertThat(result.status()).isEqualTo(expected);
  }

  private static <T> T runUntilAdmitted(Supplier<T> request) {
    AtomicReference<T> result = new AtomicReference<>();
    Polling.waitUntilClear(
        CliCluster.TIMEOUT,
        () -> {
          result.set(request.get());
          return result.toString().matches(TRANSIENT_REFUSAL) ? result.toString() : null;
        });
    return result.get();
  }
}
