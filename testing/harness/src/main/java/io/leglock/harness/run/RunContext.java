package io.leglock.harness.run;

import io.leglock.checker.remote.HostGroup;
import io.leglock.harness.load.RunClock;
import io.leglock.harness.scenario.Scenario;
import io.leglock.operations.Installation;
import io.leglock.operations.LocalCluster;
import java.io.PrintStream;
import java.time.Duration;
import java.util.List;

/** One host's view of a run. {@code cluster} has the config of all hosts. */
record RunContext(
    Scenario scenario,
    RunHosts hosts,
    HostGroup group,
    LocalCluster cluster,
    Installation nextInstallation,
    RunDirectory directory,
    PrintStream progress) {
  /** Returns the length of the warm-up and the measured period. */
  Duration getLoadDuration() {
    return Duration.ofNanos(
        RunClock.toNanos(scenario.warmUpSeconds() + scenario.durationSeconds()));
  }

  List<String> listLocalNames() {
    return hosts.selectLocalNames(cluster.getConfig().listProcesses());
  }
}
