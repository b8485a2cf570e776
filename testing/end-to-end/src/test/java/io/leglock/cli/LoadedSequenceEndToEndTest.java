package io.leglock.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.leglock.client.GroupResult;
import io.leglock.client.GroupStatus;
import io.leglock.client.LeglockClient;
import io.leglock.operations.LocalCluster;
import io.leglock.protocol.group.Group;
import io.leglock.protocol.group.Outcome;
import io.leglock.protocol.group.Side;
import io.leglock.runtime.config.ClusterDirectory;
import io.leglock.server.ClusterClients;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.agrona.IoUtil;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Seeded sequences of an operator's actions that end in a recovery. Unlike in an {@link
 * OperatorSequence}, clients submit and resubmit throughout, so every copy and every fault meets
 * open groups.
 */
class LoadedSequenceEndToEndTest {
  private static final List<String> NODES = List.of("C0", "C1", "C2", "C3");
  private static final List<String> CONFIG_FILES =
      List.of("cluster.yaml", "cluster.yaml.last-valid", "config.committed");
  private static final String MARKETS =
      "venues: [{name: LATER, instruments: [{symbol: XYZ, tickSize: 0.01, currency: USD, referencePrice: 100}]}]";

  private enum Step {
    COPY_NODES,
    MOVE_REPLICA,
    ADD_VENUE,
    PAUSE_NODE
  }

  private enum Incident {
    ROLL_BACK_HOSTS,
    ERASE_REPLICAS,
    ERASE_VENUE,
    PAUSE_VENUE
  }

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  private Path root;

  private final StringBuilder log = new StringBuilder();
  private final List<String> replicaNodes = new ArrayList<>(NODES.subList(0, 3));
  private OperatorCluster cluster;
  private Random random;

  static LongStream listSeeds() {
    return LongStream.rangeClosed(Long.getLong("firstSeed", 0), Long.getLong("lastSeed", 0));
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("listSeeds")
  void keepsEveryTradeAndSplitsNoGroup(long seed) {
    random = new Random(new SplittableRandom(seed).nextLong());
    try (OperatorCluster processes =
        new OperatorCluster(root.resolve("cluster"), line -> log.append(line).append('\n'))) {
      cluster = processes;
      cluster.runCommand("cluster up --nodes 4 --shards 1 --lanes 1 " + CliCluster.SIZE_OPTIONS);
      runSequence(Incident.values()[Math.floorMod(seed, Incident.values().length)]);
    } catch (AssertionError | IOException | RuntimeException e) {
      throw new AssertionError(
          "seed %d failed in %s after:%n%s%s".formatted(seed, root, log, e), e);
    }
  }

  private void runSequence(Incident incident) throws IOException {
    List<Step> steps = new ArrayList<>(List.of(Step.values()));
    if (random.nextBoolean()) {
      steps.add(Step.MOVE_REPLICA);
    }
    Collections.shuffle(steps, random);
    try (BackgroundLoad load = new BackgroundLoad(cluster.cli.directory)) {
      load.awaitCommits();
      for (Step step : steps) {
        runStep(step, load);
        load.awaitCommits();
      }
      cluster.runCommand("backup " + root.resolve("backup"));
      load.awaitCommits();
      causeIncident(incident);
      LoadedCluster.recoverCluster(cluster, "recover --backup " + root.resolve("backup"));
      LoadedCluster.resumeTrading(cluster);
      load.awaitCommits();
      runStep(Step.MOVE_REPLICA, load);
      load.stopWorkers();
      assertTradesKept(load.getOutcomes());
    }
  }

  private void runStep(Step step, BackgroundLoad load) throws IOException {
    log.append(step).append('\n');
    switch (step) {
      case COPY_NODES -> cluster.copyDirectory(root.resolve("copy"));
      case MOVE_REPLICA -> moveReplica();
      case ADD_VENUE -> {
        cluster.runCommand(
            "markets apply " + Files.writeString(root.resolve("markets.yaml"), MARKETS));
        cluster.awaitService();
        try (LeglockClient client = connectClient()) {
          load.addLeg(
              client
                  .getMarkets()
                  .join()
                  .createLeg("LATER", "XYZ", Side.SELL, BigDecimal.ONE, new BigDecimal(99)));
        }
      }
      case PAUSE_NODE -> {
        String node = replicaNodes.get(random.nextInt(replicaNodes.size()));
        try (LocalCluster processes = LocalCluster.openDetached(cluster.cli.directory)) {
          processes.pause(node);
          load.awaitCommits();
          processes.resume(node);
        }
      }
    }
    cluster.awaitService();
  }

  /** Replaces a replica by the node that has none, which becomes the preferred leader. */
  private void moveReplica() throws IOException {
    String spareNode =
        NODES.stream().filter(node -> !replicaNodes.contains(node)).findFirst().orElseThrow();
    replicaNodes.remove(random.nextInt(replicaNodes.size()));
    replicaNodes.add(0, spareNode);
    log.append("  to ").append(replicaNodes).append('\n');
    String text = Files.readString(cluster.root.resolve("cluster.yaml"));
    String edited =
        text.replaceAll("\n  nodes:\n(  - C\\d+\n)+", "\n  nodes: " + replicaNodes + "\n");
    assertThat(edited).isNotEqualTo(text);
    cluster.runCommand("cluster apply " + Files.writeString(root.resolve("edited.yaml"), edited));
  }

  private void causeIncident(Incident incident) {
    log.append(incident).append('\n');
    if (incident == Incident.PAUSE_VENUE) {
      try (LocalCluster processes = LocalCluster.openDetached(cluster.cli.directory)) {
        processes.pauseAll(LoadedCluster.listVenues(cluster));
      }
      cluster.stopProcesses(List.of("V00", "V02"), true);
      assertThat(cluster.tryCommand("recover").stderr()).contains("--only V01");
      cluster.stopProcesses(LoadedCluster.listVenues(cluster), true);
      return;
    }
    cluster.stopProcesses(cluster.listProcesses(), true);
    if (incident == Incident.ROLL_BACK_HOSTS) {
      Stream.concat(CONFIG_FILES.stream(), NODES.stream().map(node -> "data/" + node))
          .forEach(
              name ->
                  OperatorFaults.replacePath(
                      root.resolve("copy").resolve(name), cluster.root.resolve(name)));
    } else {
      (incident == Incident.ERASE_VENUE ? List.of("V01") : replicaNodes)
          .forEach(name -> IoUtil.delete(cluster.getDataDirectory(name).toFile(), false));
    }
    cluster.startProcesses(NODES);
  }

  private void assertTradesKept(Map<Group, Outcome> outcomes) {
    LoadedCluster.awaitNoOpenGroups(cluster, replicaNodes);
    assertThat(cluster.runCommand("reconcile")).isEmpty();
    LoadedCluster.assertExecutions(cluster.runCommand("ledger export"), outcomes);
    try (LeglockClient client = connectClient()) {
      outcomes.forEach(
          (group, expected) -> {
            // A recovery can lose an abort that no ledger has.
            if (expected.isCommitted()) {
              GroupResult result =
                  client.getStatus(group.id(), NODES.indexOf(replicaNodes.get(0))).join();
              assertThat(result.status()).as("%s", result).isEqualTo(GroupStatus.COMMITTED);
              assertThat(result.outcome().fills())
                  .containsExactlyInAnyOrderElementsOf(expected.fills());
            }
          });
    }
  }

  private LeglockClient connectClient() {
    ClusterDirectory directory = cluster.cli.directory;
    return ClusterClients.connectClient(
        directory, directory.readConfig(), directory.readAdminToken());
  }
}
