package io.leglock.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.leglock.operations.AdminClient;
import io.leglock.operations.ClusterSpec;
import io.leglock.operations.Polling;
import io.leglock.operations.Provisioner;
import io.leglock.runtime.config.ClusterDirectory;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class BlockedStderrEndToEndTest {
  /** Nobody reads the pipe, which {@code dd} fills before the node starts. */
  private static final String SCRIPT =
      "dd if=/dev/zero of=/dev/fd/3 oflag=nonblock bs=4096 3>&2 2>/dev/null; exec \"$@\"";

  @Test
  void nodeStartsAndStopsWhileItsStderrIsFull(@TempDir Path root) throws Exception {
    ClusterDirectory directory = new ClusterDirectory(root);
    Provisioner.provisionLocal(directory, new ClusterSpec().setNodeCount(1).setVenueCount(1));
    ProcessBuilder builder =
        CliProcess.createBuilder(
            List.of("coordinator", "--config", directory.configFile().toString(), "--name", "C0"));
    builder.command().add(1, "-Dorg.slf4j.simpleLogger.log.io.leglock=info");
    builder.command().addAll(0, List.of("bash", "-c", SCRIPT, "bash"));
    Process node = builder.redirectError(ProcessBuilder.Redirect.PIPE).start();
    try {
      AdminClient admin = new AdminClient(directory);
      Polling.waitUntilClear(
          CliCluster.TIMEOUT, () -> admin.isListening("C0") ? null : "C0 does not listen");
      // The config actor logs each revision that it applies.
      new CliCluster(root).runCommand("limit set A0001 --max-quantity 5 --timeout 120");
      assertThat(node.getErrorStream().available()).isGreaterThanOrEqualTo(4_096);

      // Process.destroy would also close the pipe.
      node.toHandle().destroy();

      assertThat(node.waitFor(CliCluster.TIMEOUT.toSeconds(), TimeUnit.SECONDS)).isTrue();
    } finally {
      node.destroyForcibly().waitFor();
    }
  }
}
