package io.leglock.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RecoveryFenceEndToEndTest {
  @Test
  void shardsStayStoppedUntilTheRecoveryTimeIsStored(@TempDir Path root) throws IOException {
    try (CliCluster cluster = new CliCluster(root)) {
      cluster.runCommand("cluster up --nodes 1 --replicas 1 --shards 1 " + CliCluster.SIZE_OPTIONS);
      cluster.runCommand("cluster down --only V00,V01");
      // The marker is written to this path first.
      Files.createDirectories(root.resolve("data/C0/recovered-at.tmp/child"));

      CliProcess.Result result = cluster.tryCommand("recover");

      assertThat(result.stderr()).contains("/v1/recovery/complete");
      assertThat(cluster.fetchStatus().at("/shards/0/state").asText()).isEqualTo("STOPPED");
    }
  }
}
