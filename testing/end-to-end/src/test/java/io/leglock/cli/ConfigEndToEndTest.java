package io.leglock.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.leglock.operations.AdminClient;
import io.leglock.operations.HostBundles;
import io.leglock.operations.LocalCluster;
import io.leglock.operations.Polling;
import io.leglock.operations.PortAllocator;
import io.leglock.protocol.group.GroupId;
import io.leglock.runtime.config.ClusterConfig;
import io.leglock.runtime.config.ClusterDirectory;
import io.leglock.runtime.config.ShardConfig;
import io.leglock.runtime.fault.FaultRequest;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.agrona.IoUtil;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

/** Config changes on four nodes and a venue host, each with its own directory. */
@EnabledOnOs(value = OS.LINUX, disabledReason = "only Linux routes all of 127/8")
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class ConfigEndToEndTest {
  private static final int VENUE_HOST = 4;
  private static final List<CliCluster> hosts = new ArrayList<>();

  @TempDir static Path root;
  private static CliCluster operator;
  private static int groupCount;

  @BeforeAll
  static void startCluster() throws IOException {
    operator = new CliCluster(root.resolve("operator"));
    List<String> lines = new ArrayList<>();
    for (int host = 0; host <= VENUE_HOST; host++) {
      lines.add(formatHostName(host) + (host == VENUE_HOST ? " venue" : " coordinator"));
      hosts.add(new CliCluster(root.resolve("host-" + host)));
    }
    operator.runCommand(
        "cluster init --fault-control --nodes 4 --lanes 1 --shards 4 --base-port %d %s"
            .formatted(PortAllocator.findFreePorts(4, Set.of()), CliCluster.SIZE_OPTIONS),
        "--hosts",
        Files.write(root.resolve("hosts.txt"), lines).toString());
    IntStream.rangeClosed(0, VENUE_HOST)
        .parallel()
        .forEach(host -> restoreHost(host, getBundlePath(host)));
  }

  @BeforeEach
  void awaitHealthy() {
    operator.runStatus("--wait", "--timeout", "120");
  }

  @AfterAll
  static void stopCluster() {
    hosts.forEach(CliCluster::close);
  }

  @Test
  void restoredOrRebuiltHostHonoursNoRevokedToken() {
    String token = createToken("restored");
    Path backup = root.resolve("backup");
    hosts.get(2).close();
    copyDirectory(hosts.get(2).directory.root(), backup);
    operator.runCommand("token revoke restored");

    restoreHost(2, backup);
    assertThat(submitUntilAnswered("C2", token)).isEqualTo(401);
    awaitHealthy();
    IoUtil.delete(backup.resolve("data").toFile(), false);
    restoreHost(2, backup);
    assertThat(submitUntilAnswered("C2", token)).isEqualTo(401);
    assertThat(hosts.get(2).directory.readConfig()).isEqualTo(operator.directory.readConfig());
  }

  @Test
  void partitionedOrPausedNodeHonoursNoRevokedToken() throws IOException {
    String token = createToken("partitioned");
    AdminClient admin = new AdminClient(operator.directory);
    List<String> peers = List.of("C0", "C1", "C2");
    // The gateway of C3 still reaches the shards' leaders, as a client.
    admin.injectFault("C3", FaultRequest.blockLinks(peers, peers));
    try (LocalCluster host = LocalCluster.openDetached(hosts.get(3).directory)) {
      host.pause("C3");
      operator.runCommand("token revoke partitioned");
      host.resume("C3");
      assertThat(
              operator.sendRequest("C3", token, "/v1/groups", formatGroup(createId())).statusCode())
          .isEqualTo(503);
    } finally {
      admin.injectFault("C3", FaultRequest.blockLinks(List.of(), List.of()));
    }
    assertThat(submitUntilAnswered("C3", token)).isEqualTo(401);
  }

  @Test
  void shardWithoutQuorumDelaysRevocationButStopsNoOtherShard() {
    String token = createToken("delayed");
    List<ShardConfig> shards = operator.directory.readConfig().shards();
    List<String> survivors = shards.get(0).nodes().subList(0, 2);
    int[] stoppedHosts =
        IntStream.range(0, VENUE_HOST).filter(host -> !survivors.contains("C" + host)).toArray();
    IntStream.of(stoppedHosts).forEach(host -> hosts.get(host).close());
    try {
      CliProcess.Result result = operator.tryCommand("token revoke delayed --timeout 4");
      assertThat(result.stderr()).contains("is committed, but shard");
      assertThat(result.exitCode()).isNotZero();
      assertThat(submitUntilAnswered(survivors.get(0), token)).isEqualTo(401);
      assertThat(submitUntilAnswered(survivors.get(0), operator.directory.readAdminToken()))
          .isEqualTo(200);
    } finally {
      IntStream.of(stoppedHosts).forEach(ConfigEndToEndTest::startHost);
    }
  }

  @Test
  void venueHostFollowsRevisionsWithoutTokensOrLimits() throws IOException {
    operator.runCommand("limit set A0002 --max-quantity 5");
    ClusterConfig config = operator.directory.readConfig();
    ClusterDirectory venueHost = hosts.get(VENUE_HOST).directory;
    Polling.waitUntilClear(
        CliCluster.TIMEOUT,
        () ->
            venueHost.readConfig().revision() == config.revision() ? null : "the config is stale");
    for (Path directory : List.of(venueHost.root(), getBundlePath(VENUE_HOST))) {
      try (Stream<Path> paths = Files.walk(directory)) {
        for (Path file :
            paths
                .filter(path -> path.toString().matches(".*(/config[^/]*(?<!-log)|\\.yaml.*)"))
                .toList()) {
          assertThat(Files.readString(file)).as("%s", file).doesNotContain("sha256", "A0002");
        }
      }
    }
    assertThat(operator.runCommand("cluster history"))
        .containsPattern(config.revision() + "\t\\S+Z\tadmin\t(tokens|limits)\\.\\S+: .* -> .*$");
  }

  @Test
  @Order(Integer.MAX_VALUE - 2)
  void formerNodesOfAMovedShardDelayRevocation() {
    String token = createToken("moved");
    ClusterConfig config = operator.directory.readConfig();
    List<String> newNodes = config.shards().get(0).nodes();
    int[] stoppedHosts =
        IntStream.range(0, VENUE_HOST)
            .filter(host -> !newNodes.subList(0, 2).contains("C" + host))
            .toArray();
    IntStream.of(stoppedHosts).forEach(host -> hosts.get(host).close());
    try {
      List<ShardConfig> shards =
          config.shards().stream()
              .map(shard -> new ShardConfig(shard.initialNodes(), newNodes))
              .toList();
      operator.directory.writeConfig(
          config.withPlacement(config.coordinators(), shards).withRevision(config.revision()));
      operator.runCommand("cluster apply");
      CliProcess.Result result = operator.tryCommand("token revoke moved --timeout 4");
      assertThat(result.stderr()).contains("is committed, but shard");
      assertThat(result.exitCode()).isNotZero();
    } finally {
      IntStream.of(stoppedHosts).forEach(ConfigEndToEndTest::startHost);
    }
    operator.runCommand("cluster apply");
    assertThat(submitUntilAnswered("C" + stoppedHosts[0], token)).isEqualTo(401);
  }

  @Test
  @Order(Integer.MAX_VALUE - 1)
  void drainRevokesTheServiceTokenAndTheConfigLogAloneKeepsThat() throws IOException {
    String token = createToken("migrated");
    operator.runCommand("node drain C0");
    hosts.get(0).close();
    String serviceToken = operator.directory.readServiceToken("C0");
    assertThat(submitUntilAnswered("C1", serviceToken)).isEqualTo(401);

    // Only the config log and cluster.yaml remain, of which one host has an old copy.
    hosts.forEach(CliCluster::close);

    try (Stream<Path> paths = Files.walk(root)) {
      paths
          .filter(path -> path.toString().matches(".*/config(-stamp|\\.committed)?"))
          .toList()
          .forEach(path -> IoUtil.delete(path.toFile(), false));
    }
    hosts.get(1).directory.writeConfig(new ClusterDirectory(getBundlePath(1)).readConfig());
    IntStream.rangeClosed(1, VENUE_HOST).forEach(ConfigEndToEndTest::startHost);
    assertThat(submitUntilAnswered("C1", serviceToken)).isEqualTo(401);
    assertThat(submitUntilAnswered("C1", token)).isEqualTo(200);
  }

  @Test
  @Order(Integer.MAX_VALUE)
  void rejectedApplyChangesNothing() throws IOException {
    operator.runCommand("cluster apply");
    CliCluster host = hosts.get(1);
    Path file = host.directory.configFile();
    ClusterConfig config = operator.directory.readConfig();
    String text = Files.readString(operator.directory.configFile());
    for (List<String> edit :
        List.of(
            List.of("(?m)^- name: \"?C2\"?$", "$0\n  dataDirectory: other", "C2 cannot change"),
            List.of("revision: \\d+", "revision: 1", "has revision 1"),
            List.of("symbolCount: 1000", "symbolCount: 999", "to symbolCount=999"))) {
      String edited = text.replaceFirst(edit.get(0), edit.get(1));
      Files.writeString(file, edited);
      host.assertCommandError("cluster apply", edit.get(2));
      assertThat(hosts.get(3).directory.readConfig()).isEqualTo(config);
      assertThat(file).hasContent(edited);
    }

    host.close();
    startHost(1);
    assertThat(submitUntilAnswered("C1", operator.directory.readAdminToken())).isEqualTo(200);
    host.runCommand("cluster pull");
    assertThat(host.directory.readConfig()).isEqualTo(config);
  }

  private static String createToken(String name) {
    String token = operator.runCommand("token create " + name + " --accounts A0001");
    assertThat(submitUntilAnswered("C2", token)).isEqualTo(200);
    return token;
  }

  private static int submitUntilAnswered(String node, String token) {
    return operator
        .sendUntilAnswered(node, token, "/v1/groups", formatGroup(createId()))
        .statusCode();
  }

  /** Returns a new group ID of shard 0. */
  private static String createId() {
    return Stream.generate(() -> "group-" + groupCount++)
        .filter(id -> new GroupId(1, id).computeShard(4) == 0)
        .findFirst()
        .orElseThrow();
  }

  private static String formatGroup(String id) {
    return HttpEndToEndTest.formatGroup(id, "A0001");
  }

  private static void restoreHost(int host, Path source) {
    hosts.get(host).close();
    copyDirectory(source, hosts.get(host).directory.root());
    startHost(host);
  }

  private static void startHost(int host) {
    hosts.get(host).runCommand("cluster up --host " + formatHostName(host));
  }

  private static void copyDirectory(Path source, Path target) {
    IoUtil.delete(target.toFile(), false);
    assertThat(
            CliProcess.runProcess(
                    new ProcessBuilder("cp", "-a", source.toString(), target.toString()))
                .exitCode())
        .isZero();
  }

  private static Path getBundlePath(int host) {
    return HostBundles.getBundlePath(operator.directory, formatHostName(host));
  }

  private static String formatHostName(int host) {
    return "127.0.0." + (host + 2);
  }
}
