package io.leglock.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.leglock.operations.LocalCluster;
import io.leglock.operations.Polling;
import io.leglock.server.ResumeRequest;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.function.BiConsumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** C0 is dead throughout, so each restart of another node leaves no majority that kept running. */
class DeadNodeRestartEndToEndTest {
  @Test
  void resumesByItselfAfterAStopAndByOneCommandAfterACrash(@TempDir Path root) throws IOException {
    try (CliCluster cluster = new CliCluster(root)) {
      cluster.runCommand("cluster up " + CliCluster.SIZE_OPTIONS);
      try (BackgroundLoad load = new BackgroundLoad(cluster.directory)) {
        load.awaitCommits();
        try (LocalCluster processes = LocalCluster.openDetached(cluster.directory)) {
          processes.pauseAll(List.of("C0"));
          cluster.assertCommandError("cluster resume --without C0", "may be paused");
          processes.kill("C0");
        }
        load.awaitCommits();

        restartNode(cluster, "C1", LocalCluster::stop);
        awaitReady(cluster);
        load.awaitCommits();
        restartNode(
            cluster,
            "C2",
            (processes, name) -> {
              processes.stop(name);
              processes.killAndEraseDisk(name);
            });
        awaitReady(cluster);
        load.awaitCommits();
        // The config log has resumed too.
        cluster.runCommand("token create after-stop --accounts A0001");

        restartNode(cluster, "C1", LocalCluster::kill);
        Polling.waitUntilClear(
            CliCluster.TIMEOUT,
            () -> cluster.runStatus().contains("cluster resume --without C0") ? null : "no stall");
        cluster.assertCommandError("cluster resume --without C2", "\"C2\" is running");
        String request =
            "{\"deadNodes\": [\"C0\"], \"acceptsLostLog\": false, \"confirmsExit\": false}";
        assertThat(cluster.sendRequest("C1", "unknown", ResumeRequest.PATH, request).statusCode())
            .isEqualTo(401);
        cluster.runCommand("cluster resume --without C0");
        load.awaitCommits();
        cluster.runCommand("token create after-crash --accounts A0001");
        assertThat(cluster.directory.getLogFile("C1"))
            .content()
            .contains("token \"admin\" asks to resume without [C0]");

        load.stopWorkers();
        load.assertOutcomesUnchanged(1, 2);
      }
    }
  }

  private static void restartNode(
      CliCluster cluster, String name, BiConsumer<LocalCluster, String> stopper) {
    try (LocalCluster processes = LocalCluster.openDetached(cluster.directory)) {
      stopper.accept(processes, name);
      processes.start(name);
      processes.awaitListening(List.of(name));
    }
  }

  private static void awaitReady(CliCluster cluster) {
    try (LocalCluster processes = LocalCluster.openDetached(cluster.directory)) {
      processes.awaitReady(List.of("C1", "C2"));
    }
  }
}
