package io.leglock.operations;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.leglock.runtime.config.ProcessConfig;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.nio.file.Path;
import java.util.List;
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
