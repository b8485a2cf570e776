package io.leglock.cli;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.net.BindException;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CliClusterTest {
  @Test
  void reservesThePortsOfAStoppedClusterAgainstParallelTests(@TempDir Path directory) {
    CliCluster cluster = new CliCluster(directory);
    try (cluster) {
      cluster.runCommand("cluster up --nodes 1 --replicas 1 " + CliCluster.SIZE_OPTIONS);
    }
    int port = cluster.directory.readConfig().coordinators().get(0).port();

    assertThatThrownBy(() -> new DatagramSocket(port, InetAddress.getLoopbackAddress()).close())
        .isInstanceOf(BindException.class);
  }
}
