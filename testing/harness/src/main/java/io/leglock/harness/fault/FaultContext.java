package io.leglock.harness.fault;

import io.leglock.checker.remote.HostGroup;
import io.leglock.harness.load.LoadGenerator;
import io.leglock.harness.load.RunClock;
import io.leglock.operations.Installation;
import io.leglock.operations.LocalCluster;
import java.io.PrintStream;
import java.util.List;
import java.util.function.Consumer;

/**
 * The run on which faults act.
 *
 * @param nextInstallation the release to which an upgrade moves processes
 * @param localNames the processes of this host, which injects no fault into any other
 * @param beforeKill gets the name of a process whose in-memory counters are about to be lost
 */
public record FaultContext(
    LocalCluster cluster,
    Installation nextInstallation,
    List<String> localNames,
    HostGroup hosts,
    LoadGenerator generator,
    RunClock clock,
    Consumer<String> beforeKill,
    PrintStream progress) {}
