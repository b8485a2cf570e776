package io.leglock.tools;

import io.leglock.cli.Extension;
import io.leglock.harness.run.ScenarioRunner;
import io.leglock.harness.scenario.ScenarioReader;
import io.leglock.operations.ClusterSpec;
import io.leglock.simulation.SimulateCommand;
import io.leglock.tools.check.CheckCommand;
import io.leglock.tools.check.LedgerCommand;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;

/** Adds the test tools to the command line. */
public final class ToolsExtension implements Extension {
  @Override
  public List<Class<?>> listCommands() {
    return List.of(
        DemoCommand.class,
        CheckCommand.class,
        LedgerCommand.class,
        RunCommand.class,
        LoadCommand.class,
        BenchmarkCommand.class,
        SimulateCommand.class,
        SimulatedVenueCommand.class);
  }

  @Override
  public ClusterSpec readScenarioSpec(Path file, Map<String, String> overrides) {
    return ScenarioRunner.createSpec(ScenarioReader.readFile(file, overrides));
  }
}
