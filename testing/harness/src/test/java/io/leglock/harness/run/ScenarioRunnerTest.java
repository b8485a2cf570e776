package io.leglock.harness.run;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import io.leglock.harness.scenario.ScenarioReader;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ScenarioRunnerTest {
  @Test
  void refusesToReplaceFilesThatNoRunWrote(@TempDir Path outputDirectory) throws IOException {
    Path userFile = Files.writeString(outputDirectory.resolve("history"), "notes");
    ScenarioRunner runner =
        new ScenarioRunner(
            ScenarioReader.readBuiltIn("demo.yaml", Map.of()), outputDirectory, System.err);

    assertThatIllegalArgumentException()
        .isThrownBy(runner::runScenario)
        .withMessageContaining("history exists");
    assertThat(userFile).hasContent("notes");
  }
}
