package io.leglock.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.spi.ToolProvider;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ExperimentSourcesTest {
  private static final Path EXPERIMENTS = Path.of("../../experiments");

  /** A separate Maven project, which uses no Leglock class. */
  private static final Path PEERS = EXPERIMENTS.resolve("peers");

  @Test
  void compilesTheExperimentsAgainstTheCurrentBuild(@TempDir Path outputDirectory)
      throws IOException {
    List<String> arguments =
        new ArrayList<>(List.of("-proc:none", "-d", outputDirectory.toString()));
    try (Stream<Path> files = Files.walk(EXPERIMENTS)) {
      files
          .filter(file -> file.toString().endsWith(".java") && !file.startsWith(PEERS))
          .forEach(file -> arguments.add(file.toString()));
    }
    StringWriter diagnostics = new StringWriter();
    PrintWriter output = new PrintWriter(diagnostics);

    int exitCode =
        ToolProvider.findFirst("javac")
            .orElseThrow()
            .run(output, output, arguments.toArray(String[]::new));

    assertThat(exitCode).as("%s", diagnostics).isZero();
  }
}
