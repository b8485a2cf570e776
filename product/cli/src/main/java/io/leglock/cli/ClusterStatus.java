package io.leglock.cli;

import com.fasterxml.jackson.databind.ObjectMapper;
import io.leglock.gateway.monitor.ClosedVenue;
import io.leglock.gateway.monitor.DelayReport;
import io.leglock.gateway.monitor.Diagnosis;
import io.leglock.gateway.monitor.LockReport;
import io.leglock.gateway.monitor.StageReport;
import io.leglock.operations.ClusterHealth;
import io.leglock.operations.LocalCluster;
import io.leglock.operations.Polling;
import io.leglock.operations.ProcessReport;
import io.leglock.operations.ShardHealth;
import io.leglock.protocol.market.Markets;
import io.leglock.runtime.config.ClusterConfig;
import io.leglock.runtime.config.ClusterVersions;
import io.leglock.runtime.config.ProcessConfig;
import io.leglock.runtime.monitor.NodeStatus;
import io.leglock.runtime.monitor.ProcessMonitor;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The output of {@code cluster status}. */
record ClusterStatus(
    String clusterId,
    long configRevision,
    @Nullable Integer clusterVersion,
    boolean healthy,
    boolean killSwitchOn,
    List<ProcessStatus> processes,
    List<ShardHealth> shards,
    Diagnosis diagnosis) {
  private static final int MAX_PRINTED_LOCKS = 10;
  private static final int MAX_PRINTED_HALTS = 10;
  private static final int MAX_PRINTED_STAGES = 3;
  private static final Duration ERROR_TIMEOUT =
      Duration.ofSeconds(ProcessMonitor.WINDOW_SECONDS + 2);
  private static final Duration ERROR_POLL_INTERVAL = Duration.ofMillis(500);

  /** The state of a process, as seen from this machine. */
  enum State {
    READY,
    WAITING,
    /** It runs, but gives no status, as when it is paused or its certificate has expired. */
    UNRESPONSIVE,
    DOWN,
    DRAINED,
    /** A closed or retired venue that no shard needs, whether it runs or not. */
    CLOSED
  }

  /**
   * One process.
   *
   * @param venue the name under which a venue trades, or null for any other process
   * @param pid null unless {@code cluster up} started it on this machine and it runs
   * @param supportedVersions null unless the process has answered
   */
  record ProcessStatus(
      String name,
      String role,
      boolean spare,
      @Nullable String venue,
      @Nullable Long pid,
      String httpUrl,
      String dataDirectory,
      String endpoint,
      @Nullable Integer fixPort,
      State state,
      @Nullable String waitReason,
      long configRevision,
      @Nullable ClusterVersions supportedVersions) {}

  static ClusterStatus fetchStatus(LocalCluster cluster) {
    Instant startTime = Instant.now();
    return describeHealth(cluster, fetchHealth(cluster), startTime);
  }

  /**
   * Waits until all processes and shards are ready. It then gives an error time to clear, since the
   * window of the commit ratio can include refusals from before they were ready.
   */
  static ClusterStatus waitUntilReady(LocalCluster cluster, Duration timeout) {
    long deadlineNs = System.nanoTime() + timeout.toNanos();
    ClusterStatus status = waitForFirstReadyStatus(cluster, timeout);
    long windowEndNs = System.nanoTime() + ERROR_TIMEOUT.toNanos();
    while (!status.healthy && System.nanoTime() < Math.min(deadlineNs, windowEndNs)) {
      LockSupport.parkNanos(ERROR_POLL_INTERVAL.toNanos());
      status = fetchStatus(cluster);
    }
    return status;
  }

  private static ClusterStatus waitForFirstReadyStatus(LocalCluster cluster, Duration timeout) {
    AtomicReference<ClusterStatus> readyStatus = new AtomicReference<>();
    Polling.waitUntilClear(
        timeout,
        () -> {
          Instant startTime = Instant.now();
          ClusterHealth health = fetchHealth(cluster);
          String problem = health.findProblem();
          problem = problem != null ? problem : health.findPendingReturn();
          if (problem == null) {
            readyStatus.set(describeHealth(cluster, health, startTime));
          }
          return problem;
        },
        System.err::println);
    return Objects.requireNonNull(readyStatus.get());
  }

  private static ClusterHealth fetchHealth(LocalCluster cluster) {
    return cluster.getAdminClient().fetchCurrentHealth(cluster.getConfig().listProcesses());
  }

  private static ClusterStatus describeHealth(
      LocalCluster cluster, ClusterHealth health, Instant startTime) {
    ClusterConfig config = cluster.getConfig();
    List<ProcessStatus> processes = new ArrayList<>();
    health
        .reports()
        .forEach(
            (name, report) ->
                processes.add(
                    describeProcess(cluster, health.config().getProcess(name), report, health)));
    Map<String, NodeStatus> statuses = new LinkedHashMap<>();
    health
        .reports()
        .forEach((name, report) -> statuses.compute(name, (key, absent) -> report.status()));
    Diagnosis diagnosis =
        Diagnosis.analyzeStatuses(
            statuses, config.shards().size(), readNames(cluster), startTime, Instant.now());
    return new ClusterStatus(
        config.clusterId(),
        config.revision(),
        config.clusterVersion(),
        health.findProblem() == null && !diagnosis.hasError(),
        diagnosis.allAccountsHalted() || !diagnosis.haltedAccounts().isEmpty(),
        processes,
        health.shards(),
        diagnosis);
  }

  /** The status must work without the market tables. Named accounts then show as numbers. */
  private static Markets readNames(LocalCluster cluster) {
    try {
      return cluster.getDirectory().readMarkets();
    } catch (IllegalArgumentException e) {
      System.err.println("Warning: " + e.getMessage());
      return Markets.of(cluster.getConfig().toCatalog(), Map.of());
    }
  }

  private static String formatLock(LockReport lock) {
    return "Lock at %s, account %s, group \"%s\"%s, overdue at %s: %s"
        .formatted(
            lock.venue(),
            lock.account(),
            lock.groupId(),
            lock.tradeDate() == null ? "" : " of " + lock.tradeDate(),
            lock.overdueAt(),
            Objects.toString(lock.nextStep(), "now " + lock.state() + "."));
  }

  String formatJson() throws IOException {
    return new ObjectMapper().writerWithDefaultPrettyPrinter().writeValueAsString(this);
  }

  String formatText() {
    List<String> lines = new ArrayList<>();
    Map<String, List<Object>> processProblems = new LinkedHashMap<>();
    lines.add(formatRow("PROCESS", "STATE", "PID", "URL, JAVA CLIENT ENDPOINT, FIX PORT"));
    for (ProcessStatus process : processes) {
      lines.add(
          formatRow(process.name(), process.state(), process.pid(), formatAddresses(process)));
      if (process.waitReason() != null
          && process.state() != State.DRAINED
          && process.state() != State.CLOSED) {
        addProblem(processProblems, process.waitReason(), process.name());
      }
      if (process.configRevision() != 0 && process.configRevision() != configRevision) {
        addProblem(
            processProblems,
            "config revision is %d, but %d in this directory"
                .formatted(process.configRevision(), configRevision),
            process.name());
      }
    }
    lines.add("");
    Map<String, List<Object>> shardProblems = new LinkedHashMap<>();
    lines.add(formatRow("SHARD", "STATE", "LEADER", "VOTERS"));
    for (ShardHealth shard : shards) {
      lines.add(
          formatRow(
              shard.shard(), shard.state(), shard.leader(), String.join(" ", shard.votingNodes())));
      shard.problems().forEach(problem -> addProblem(shardProblems, problem, shard.shard()));
    }
    lines.add("");
    lines.add(formatVersions());
    Map<String, List<Object>> venuesByClosure = new LinkedHashMap<>();
    diagnosis
        .closedVenues()
        .forEach(venue -> addProblem(venuesByClosure, describeClosure(venue), venue.name()));
    venuesByClosure.forEach((closure, names) -> lines.add("Venues " + names + ": " + closure));
    lines.addAll(formatLatency());
    processProblems.forEach((problem, names) -> lines.add("Processes " + names + ": " + problem));
    shardProblems.forEach((problem, indexes) -> lines.add("Shards " + indexes + ": " + problem));
    diagnosis.alerts().forEach(alert -> lines.add(alert.level() + ": " + alert.text()));
    diagnosis.halts().stream()
        .limit(MAX_PRINTED_HALTS)
        .forEach(halt -> lines.add(halt.formatAuthor()));
    if (diagnosis.halts().size() > MAX_PRINTED_HALTS) {
      lines.add("--json lists " + diagnosis.halts().size() + " kill switches.");
    }
    diagnosis.overdueLocks().stream()
        .limit(MAX_PRINTED_LOCKS)
        .forEach(lock -> lines.add(formatLock(lock)));
    if (diagnosis.overdueLocks().size() > MAX_PRINTED_LOCKS) {
      lines.add("--json lists " + diagnosis.overdueLocks().size() + " locks.");
    }
    lines.add(healthy ? "The cluster is healthy." : "The cluster is not healthy.");
    return String.join("\n", lines);
  }

  private List<String> formatLatency() {
    return diagnosis.stages().isEmpty()
        ? List.of()
        : List.of(
            diagnosis.stages().stream()
                .sorted(Comparator.comparing(StageReport::meanMs).reversed())
                .limit(MAX_PRINTED_STAGES)
                .map(StageReport::formatText)
                .collect(Collectors.joining("; ", "Longest stages: ", ".")),
            "Longest delays: " + DelayReport.formatReports(diagnosis.delays()) + ".");
  }

  private static String describeClosure(ClosedVenue venue) {
    return "closed until "
        + Objects.toString(venue.opensAt(), "an operator opens them")
        + (venue.state() == ClosedVenue.State.CLOSING ? ", but a shard still needs them" : "");
  }

  /** Venues upgrade on their own schedule, so the line has only nodes and gateways. */
  private String formatVersions() {
    Map<String, List<String>> namesByRange = new TreeMap<>();
    for (ProcessStatus process : processes) {
      if (process.venue() == null && process.supportedVersions() != null) {
        namesByRange
            .computeIfAbsent(process.supportedVersions().toString(), unused -> new ArrayList<>())
            .add(process.name());
      }
    }
    StringBuilder line =
        new StringBuilder("Cluster version ").append(Objects.toString(clusterVersion, "not set"));
    namesByRange.forEach(
        (range, names) -> line.append("; %s at %s".formatted(range, String.join(" ", names))));
    return line.toString().replaceFirst("; ", ". Supported: ") + ".";
  }

  /** Groups by problem, since one dead node gives hundreds of shards the same one. */
  private static void addProblem(
      Map<String, List<Object>> subjectsByProblem, String problem, Object subject) {
    subjectsByProblem.computeIfAbsent(problem, unused -> new ArrayList<>()).add(subject);
  }

  private static String formatAddresses(ProcessStatus process) {
    if (process.role().equals("venue")) {
      return process.httpUrl()
          + (process.name().equals(process.venue()) ? "" : "  " + process.venue());
    }
    return process.httpUrl()
        + "  "
        + process.endpoint()
        + "  "
        + Objects.toString(process.fixPort(), "-")
        + (process.spare() ? "  spare" : "");
  }

  private static String formatRow(
      Object name, Object state, @Nullable Object owner, String detail) {
    return "%-8s %-13s %-8s %s".formatted(name, state, Objects.toString(owner, "-"), detail);
  }

  private static ProcessStatus describeProcess(
      LocalCluster cluster, ProcessConfig process, ProcessReport report, ClusterHealth health) {
    OptionalLong pid = cluster.findPid(process.name());
    return new ProcessStatus(
        process.name(),
        process.getRole(),
        process.spare(),
        process.isVenue() ? cluster.getConfig().getDisplayName(process) : null,
        pid.isPresent() ? pid.getAsLong() : null,
        cluster.getConfig().getHttpUrl(process),
        cluster.getDataDirectory(process.name()).toString(),
        process.getEndpoint().toString(),
        process.fixPort() == 0 ? null : process.fixPort(),
        health.isClosed(process.name())
            ? State.CLOSED
            : process.drained() && !health.isVoter(process.name())
                ? State.DRAINED
                : getState(report, pid.isPresent()),
        report.waitReason(),
        report.configRevision(),
        report.findClusterVersions());
  }

  private static State getState(ProcessReport report, boolean runsLocally) {
    if (report.reachable()) {
      return report.waitReason() == null ? State.READY : State.WAITING;
    }
    return runsLocally || report.isUnreadable() ? State.UNRESPONSIVE : State.DOWN;
  }
}
