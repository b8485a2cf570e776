package io.leglock.operations;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.leglock.runtime.config.ClusterConfig;
import io.leglock.runtime.config.ClusterDirectory;
import io.leglock.runtime.config.ProcessConfig;
import io.leglock.runtime.config.replication.ConfigChange;
import io.leglock.runtime.config.replication.ConfigRecord;
import io.leglock.runtime.config.replication.RecordFile;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiFunction;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LocalClusterTest {
  private final ClusterSpec spec = new ClusterSpec().setNodeCount(1).setVenueCount(1).setTls(true);

  @Test
  void answersRequestsAfterAwaitListening(@TempDir Path root) {
    try (LocalCluster cluster = LocalCluster.create(root, spec)) {
      cluster.start("C0");
      cluster.awaitListening(List.of("C0"));

      assertThat(cluster.getAdminClient().isListening("C0")).isTrue();
    }
  }

  @Test
  void refusesAProcessOfAnotherHostUnlessItHasRunHere(@TempDir Path root) throws IOException {
    ClusterDirectory directory = new ClusterDirectory(root);
    Provisioner.provisionLocal(directory, spec);
    LocalCluster.openDetached(directory).requireOwnHost(List.of("C0"));
    // The address is reserved for documentation, and is only compared with the interfaces.
    Path file = directory.configFile();
    Files.writeString(file, Files.readString(file).replace("127.0.0.1", "192.0.2.1"));

    try (LocalCluster cluster = LocalCluster.openDetached(directory)) {
      assertThatThrownBy(() -> cluster.requireOwnHost(List.of("C0")))
          .hasMessageContaining("C0 has the host 192.0.2.1, which is no address of this machine");
      Files.createDirectories(cluster.getDataDirectory("C0"));
      cluster.requireOwnHost(List.of("C0"));
    }
  }

  @Test
  void needsADrainedNodeWhoseHostCrashedBeforeItStoredTheMove(@TempDir Path root)
      throws IOException {
    assertThat(isDrainedNodeNeeded(root, (first, drained) -> createRecord(first))).isTrue();
  }

  @Test
  void skipsANodeThatAnEarlierReleaseDrained(@TempDir Path root) throws IOException {
    assertThat(isDrainedNodeNeeded(root, (first, drained) -> createRecord(drained))).isFalse();
  }

  @Test
  void needsADrainingVoterIfNoNodeAnsweredAfterAnotherChange(@TempDir Path root)
      throws IOException {
    ConfigChange change = new ConfigChange(2, "hash", "admin", "", "");
    assertThat(
            isDrainedNodeNeeded(
                root,
                (first, drained) ->
                    createRecord(first).withChange(change, drained).withChange(change, drained)))
        .isTrue();
  }

  private static ConfigRecord createRecord(ClusterConfig config) {
    return new ConfigRecord(0, List.of(0), config, List.of());
  }

  /** {@code recordFactory} gets the configs from before and after the drain of C0. */
  private boolean isDrainedNodeNeeded(
      Path root, BiFunction<ClusterConfig, ClusterConfig, ConfigRecord> recordFactory)
      throws IOException {
    ClusterDirectory directory = new ClusterDirectory(root);
    Provisioner.provisionLocal(directory, spec.setNodeCount(4));
    ClusterConfig config = directory.readConfig();
    List<ProcessConfig> nodes = new ArrayList<>(config.coordinators());
    nodes.set(0, nodes.get(0).markDrained());
    ClusterConfig drained = PlacementPlanner.planRebalance(config, nodes, name -> false);
    RecordFile.writeHostCopy(directory, recordFactory.apply(config, drained));
    directory.writeConfig(drained);
    try (LocalCluster cluster = LocalCluster.openDetached(directory)) {
      Files.createDirectories(cluster.getDataDirectory("C0"));
      return cluster.isNeeded(nodes.get(0));
    }
  }

  @Test
  void awaitListeningFailsIfAnotherProgramHasThePort(@TempDir Path root) throws IOException {
    try (LocalCluster cluster = LocalCluster.create(root, spec);
        ServerSocket socket = new ServerSocket()) {
      ProcessConfig node = cluster.getConfig().getProcess("C0");
      socket.bind(new InetSocketAddress(node.host(), node.httpPort()));
      cluster.start("C0");

      assertThatThrownBy(() -> cluster.awaitListening(List.of("C0")))
          .hasMessageContaining("C0 exited with code 2");
    }
  }
}
