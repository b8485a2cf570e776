package io.leglock.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.leglock.operations.Polling;
import io.leglock.runtime.config.ClusterConfig;
import io.leglock.runtime.config.ProcessConfig;
import io.leglock.runtime.config.ShardConfig;
import io.leglock.runtime.config.YamlFiles;
import io.leglock.runtime.config.replication.RecordFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The commands and the operator page include a drained node for as long as it is needed. */
class DrainEndToEndTest {
  @TempDir Path root;
  private CliCluster cluster;

  @BeforeEach
  void createCluster() {
    cluster = new CliCluster(root.resolve("host"));
  }

  @AfterEach
  void stopCluster() {
    cluster.close();
  }

  @Test
  void revocationWaitsForNoDeadNodeOnWhichAShardWasPlaced() throws IOException {
    startNodeAndRegisterAnother("--tls");
    placeShardOnC1(/* drainsC0= */ false);
    placeShard(cluster.directory.readConfig().coordinators(), "C0");

    cluster.runCommand("node drain C1");
    cluster.runCommand("token rotate");

    cluster.runCommand("cluster status --wait");
  }

  @Test
  void pageListsADrainedNodeOnlyWhileItVotes() throws IOException {
    startNodeAndRegisterAnother("--no-tls");
    placeShardOnC1(/* drainsC0= */ true);
    awaitListedNodes("C0", List.of("C0", "C1"));

    cluster.runCommand("cluster up --only C1");
    cluster.runCommand("node drain C0");
    cluster.killProcesses("C0");

    awaitListedNodes("C1", List.of("C1"));
    // No revocation needs the former sole voter.
    cluster.runCommand("cluster apply");
  }

  @Test
  void renewsTheCertificateOfADrainedNodeOnlyWhileItVotes() throws IOException {
    startNodeAndRegisterAnother("--tls");
    placeShardOnC1(/* drainsC0= */ true);
    String firstCertificate = readCertificate("C0");
    cluster.runCommand("cluster renew");
    String secondCertificate = readCertificate("C0");
    assertThat(secondCertificate).isNotEqualTo(firstCertificate);

    cluster.killProcesses("C0");
    cluster.runCommand("cluster up --only C0,C1");
    cluster.runCommand("node drain C0");
    cluster.runCommand("cluster renew");

    assertThat(readCertificate("C0")).isEqualTo(secondCertificate);
  }

  @Test
  void hostCopyKeepsADrainingVoterAcrossAnotherChange() throws IOException {
    startNodeAndRegisterAnother("--no-tls");
    placeShardOnC1(/* drainsC0= */ true);
    ClusterConfig config = cluster.directory.readConfig();
    CliCluster operator = new CliCluster(root.resolve("operator"));
    operator.directory.writeConfig(config);
    Files.copy(cluster.directory.getAdminTokenFile(), operator.directory.getAdminTokenFile());

    operator.runCommand("token create desk --accounts A0001");

    assertThat(
            RecordFile.readHostTransition(operator.directory, config)
                .isNeeded(config.getProcess("C0")))
        .isTrue();
  }

  private void startNodeAndRegisterAnother(String tlsOption) {
    cluster.runCommand(
        "cluster up --nodes 1 --lanes 1 --shards 1 " + CliCluster.SIZE_OPTIONS, tlsOption);
    cluster.runCommand("node add --no-wait");
  }

  /** C1 does not run, so the move cannot finish. */
  private void placeShardOnC1(boolean drainsC0) throws IOException {
    List<ProcessConfig> nodes = cluster.directory.readConfig().coordinators();
    placeShard(drainsC0 ? List.of(nodes.get(0).markDrained(), nodes.get(1)) : nodes, "C1");
  }

  private void placeShard(List<ProcessConfig> nodes, String name) throws IOException {
    ClusterConfig config = cluster.directory.readConfig();
    ClusterConfig next =
        config.withPlacement(nodes, List.of(new ShardConfig(List.of("C0"), List.of(name))));
    Path file = root.resolve("next.yaml");
    Files.writeString(file, YamlFiles.formatValue(next.withRevision(config.revision())));
    cluster.runCommand("cluster apply " + file);
    assertThat(cluster.directory.readConfig().shards()).isEqualTo(next.shards());
  }

  private String readCertificate(String name) throws IOException {
    return Files.readString(cluster.directory.getCertificateFile(name));
  }

  private void awaitListedNodes(String node, List<String> expectedNames) {
    Polling.waitUntilClear(
        CliCluster.TIMEOUT,
        () -> {
          List<String> names =
              cluster
                  .sendRequest(node, cluster.directory.readAdminToken(), "/v1/cluster", null)
                  .body()
                  .path("processes")
                  .valueStream()
                  .map(process -> process.path("name").asText())
                  .filter(name -> name.startsWith("C"))
                  .toList();
          return names.equals(expectedNames) ? null : "the page lists " + names;
        });
  }
}
