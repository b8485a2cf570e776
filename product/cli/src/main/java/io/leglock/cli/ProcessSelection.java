package io.leglock.cli;

import io.leglock.runtime.config.ClusterConfig;
import io.leglock.runtime.config.ProcessConfig;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that choose which of a cluster's processes a command acts on. */
final class ProcessSelection {
  @Option(
      names = "--host",
      paramLabel = "HOST",
      description = "This machine's name in the host list: selects its processes.")
  private @Nullable String host;

  @Option(
      names = "--only",
      paramLabel = "NAME",
      split = ",",
      description = "Selects these processes, such as C0,V03.")
  private List<String> names = new ArrayList<>();

  boolean selectsAll() {
    return host == null && names.isEmpty();
  }

  boolean hasHost() {
    return host != null;
  }

  /** Returns the processes that are named, or else those of the host that pass {@code filter}. */
  List<String> selectNames(ClusterConfig config, Predicate<ProcessConfig> filter) {
    if (!names.isEmpty()) {
      return names.stream()
          .map(name -> requireHost(config.getProcess(name.strip())).name())
          .distinct()
          .toList();
    }
    List<ProcessConfig> processes =
        config.listProcesses().stream()
            .filter(process -> host == null || process.host().equalsIgnoreCase(host))
            .toList();
    if (processes.isEmpty()) {
      throw new IllegalArgumentException(
          "--host %s has no process: expected a host of cluster.yaml, such as %s"
              .formatted(host, config.coordinators().get(0).host()));
    }
    return processes.stream().filter(filter).map(ProcessConfig::name).toList();
  }

  private ProcessConfig requireHost(ProcessConfig process) {
    if (host != null && !process.host().equalsIgnoreCase(host)) {
      throw new IllegalArgumentException(
          "--only %s has the host %s: expected --host %s"
              .formatted(process.name(), process.host(), host));
    }
    return process;
  }
}
