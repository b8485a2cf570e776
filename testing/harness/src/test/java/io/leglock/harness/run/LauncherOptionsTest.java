package io.leglock.harness.run;

import static org.assertj.core.api.Assertions.assertThat;

import io.leglock.harness.scenario.ScenarioReader;
import io.leglock.operations.JvmOptions;
import io.leglock.operations.LauncherOptions;
import io.leglock.operations.Provisioner;
import io.leglock.runtime.config.ClusterDirectory;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LauncherOptionsTest {
  private String configFile = "";

  @BeforeEach
  void provisionCluster(@TempDir Path root) {
    ClusterDirectory directory = new ClusterDirectory(root.resolve("cluster"));
    Provisioner.provisionLocal(
        directory, ScenarioRunner.createSpec(ScenarioReader.readBuiltIn("peak.yaml", Map.of())));
    configFile = directory.configFile().toString();
  }

  @Test
  void selectsTheOptionsOfAVenueByItsConfiguredLoad() {
    assertThat(listOptions("venue", "--config", configFile, "--name", "V00"))
        .contains("-XX:+UseParallelGC")
        .isEqualTo(listOptions("venue", "--name=V00", "--config=" + configFile));
    assertThat(listOptions("venue", "--config", configFile, "--name", "V01"))
        .contains("-XX:+UseSerialGC");
  }

  @Test
  void usesTheDefaultOptionsForInvalidArguments() {
    assertThat(JvmOptions.listOptions("venue"))
        .isEqualTo(listOptions("venue", "--help"))
        .isEqualTo(listOptions("venue", "--config", configFile, "--name"))
        .isEqualTo(listOptions("venue", "--config", configFile, "--name", "V99"))
        .isEqualTo(listOptions("venue", "--config", configFile + ".missing", "--name", "V00"));
    assertThat(listOptions()).isEqualTo(JvmOptions.listOptions(""));
  }

  private static List<String> listOptions(String... arguments) {
    return LauncherOptions.listOptions(List.of(arguments));
  }
}
