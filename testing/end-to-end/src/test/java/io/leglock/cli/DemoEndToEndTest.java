package io.leglock.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.leglock.operations.Polling;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DemoEndToEndTest {
  @TempDir Path temporaryDirectory;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void leavesNoProcessWhenKilled(boolean forcibly) throws IOException {
    ProcessBuilder builder = CliProcess.createBuilder(List.of("demo"));
    builder.command().add(1, "-Djava.io.tmpdir=" + temporaryDirectory);
    Process demo =
        builder.redirectErrorStream(true).redirectOutput(ProcessBuilder.Redirect.DISCARD).start();
    try {
      Polling.waitUntilClear(
          CliCluster.TIMEOUT,
          () -> countServers() >= 4 ? null : "the demo has started too few servers");
    } finally {
      if (forcibly) {
        demo.destroyForcibly();
      } else {
        demo.destroy();
      }
    }
    demo.onExit().join();

    Polling.waitUntilClear(
        CliCluster.TIMEOUT, () -> countServers() == 0 ? null : "a server outlived the demo");
    if (!forcibly) {
      assertThat(temporaryDirectory).isDirectoryNotContaining("glob:**/leglock-demo-*");
    }
  }

  private long countServers() {
    String configPrefix = temporaryDirectory.resolve("leglock-demo-").toString();
    return ProcessHandle.allProcesses()
        .filter(process -> process.info().commandLine().orElse("").contains(configPrefix))
        .count();
  }
}
