package io.leglock.operations.recovery;

import com.fasterxml.jackson.databind.ObjectMapper;
import io.leglock.configlog.ConfigRoutes;
import io.leglock.operations.ClusterException;
import io.leglock.operations.ClusterHttpClient;
import io.leglock.operations.ConfigClient;
import io.leglock.operations.HttpStatusException;
import io.leglock.operations.Polling;
import io.leglock.operations.recovery.ConfigMerge.Input;
import io.leglock.protocol.market.MarketTable;
import io.leglock.runtime.config.ClusterConfig;
import io.leglock.runtime.config.ClusterDirectory;
import io.leglock.runtime.config.MarketDirectory;
import io.leglock.runtime.config.ProcessConfig;
import io.leglock.runtime.config.replication.ConfigRecord;
import io.leglock.runtime.config.replication.ConfigReport;
import io.leglock.runtime.config.replication.RecordFile;
import io.leglock.runtime.config.replication.ReportedConfigVersion;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Base64;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Backs the config up, and reinstates it after a rollback. Each step can be repeated. */
public final class ConfigRecovery {
  private static final ObjectMapper JSON = new ObjectMapper();

  /** Covers the nodes' wait for the venues, and an election. */
  private static final Duration SETTLE_TIMEOUT = Duration.ofSeconds(8);

  private static final int MAX_ATTEMPT_COUNT = 3;

  /**
   * Inputs that have passed {@link #checkInputs}.
   *
   * @param unknowns what the reinstated config may lack
   */
  public record Plan(
      @Nullable Path backupDirectory,
      List<Path> venueDirectories,
      boolean acceptsLoss,
      List<String> unknowns) {}

  private final ClusterDirectory directory;
  private final Duration timeout;
  private final Consumer<String> progress;
  private final ClusterConfig fileConfig;
  private final List<ProcessConfig> activeNodes;
  private final ClusterHttpClient http;

  /** {@code timeout} bounds each wait for the cluster. */
  public ConfigRecovery(ClusterDirectory directory, Duration timeout, Consumer<String> progress) {
    this.directory = directory;
    this.timeout = timeout;
    this.progress = progress;
    fileConfig = directory.readConfigOrFallback();
    activeNodes = fileConfig.coordinators().stream().filter(node -> !node.drained()).toList();
    http = new ClusterHttpClient(directory, fileConfig, directory::readCallerToken);
  }

  /** Call it after the outcomes are saved, so that the config defines all of their indexes. */
  public void exportConfig(Path backupDirectory) {
    ConfigRecord current = new ConfigClient(directory, timeout, progress).fetchRecord();
    for (String hash : current.config().toCatalog().manifest().listHashes()) {
      MarketTable table = findTable(hash, List.of(directory.root()), activeNodes);
      if (table == null) {
        throw new ClusterException("no reachable node has the market table " + hash);
      }
      MarketDirectory.ofParent(backupDirectory).writeTable(table);
    }
    RecordFile.ofDirectory(backupDirectory).writeIfNewer(current);
  }

  /** Throws unless each index in the ledgers of {@code venueDirectories} has the cluster's name. */
  public void verifyVenueConfigs(List<Path> venueDirectories) {
    List<Input> inputs = new ArrayList<>();
    venueDirectories.forEach(path -> readDataDirectory(path, inputs));
    ConfigRecord current = new ConfigClient(directory, timeout, progress).fetchRecord();
    for (Input input : inputs) {
      if (!current.containsVersion(input.stored().toVersion())) {
        throw new ClusterException(
            "%s, which is not in the history of the cluster's %s: run `leglock recover`"
                .formatted(input.formatText(), current.toVersion().formatText()));
      }
    }
  }

  /**
   * Compares the backup, the venues' data directories, this host's files and the running nodes. It
   * writes nothing.
   *
   * @param acceptsLoss whether to continue if the newest tokens and limits are in no input
   */
  public Plan checkInputs(
      @Nullable Path backupDirectory, List<Path> venueDirectories, boolean acceptsLoss) {
    Plan plan = new Plan(backupDirectory, venueDirectories, acceptsLoss, List.of());
    ConfigMerge merge = mergeInputs(plan, fetchReports());
    List<String> unknowns = new ArrayList<>(merge.listUnknowns());
    if (backupDirectory != null
        && !merge.getMarkets().getTablesByHash().isEmpty()
        && !Files.exists(RecordFile.ofDirectory(backupDirectory).path())) {
      unknowns.add(
          backupDirectory + " has no config, so nothing proves that its groups had today's names");
    }
    return new Plan(backupDirectory, venueDirectories, acceptsLoss, unknowns);
  }

  /** Returns once the reachable nodes serve a config that descends from every input. */
  public ClusterConfig reinstateConfig(Plan plan) {
    for (int attempt = 1; ; attempt++) {
      // Nodes that started empty may have committed their file since the last check.
      Map<ProcessConfig, ConfigReport> reports = fetchReports();
      ConfigMerge merge = mergeInputs(plan, reports);
      try {
        if (merge.getBase().isCommitted() && merge.isLinear() && hasHolder(reports, merge)) {
          return waitUntilServed(merge.getBase(), reports.keySet(), SETTLE_TIMEOUT, () -> {});
        }
      } catch (ClusterException e) {
        progress.accept("Restarting the config log: " + e.getMessage());
      }
      try {
        ConfigRecord next = merge.createRecord(Instant.now());
        sendRecord(next, merge, reports.keySet());
        return waitUntilServed(
            next, reports.keySet(), timeout, () -> bootstrapShards(reports.keySet()));
      } catch (ConcurrentChangeException e) {
        if (attempt == MAX_ATTEMPT_COUNT) {
          throw new ClusterException("the config keeps changing: repeat the recovery", e);
        }
      }
    }
  }

  /** A node's config is no ancestor of the one that was sent. */
  private static final class ConcurrentChangeException extends Exception {
    private static final long serialVersionUID = 1L;
  }

  private static boolean hasHolder(Map<ProcessConfig, ConfigReport> reports, ConfigMerge merge) {
    return reports.values().stream()
        .map(report -> ConfigRecord.parseText("a node's config", report.text()))
        .anyMatch(held -> held.containsVersion(merge.getBase().toVersion()));
  }

  private void sendRecord(ConfigRecord next, ConfigMerge merge, Collection<ProcessConfig> nodes)
      throws ConcurrentChangeException {
    List<String> names = nodes.stream().map(ProcessConfig::name).toList();
    List<String> logNodes = next.config().shards().get(0).nodes();
    if (!names.containsAll(logNodes)) {
      throw new ClusterException(
          "the config log restarts on %s, but only %s answer: start the others"
              .formatted(logNodes, names));
    }
    try {
      for (MarketTable table : merge.getMarkets().getTablesByHash().values()) {
        String body = Base64.getEncoder().encodeToString(table.getBytes());
        for (ProcessConfig node : nodes) {
          http.sendCommandWithRetry(node, ConfigRoutes.MARKET_TABLE_PATH, body);
        }
        directory.getMarketDirectory().writeTable(table);
      }
      for (ProcessConfig node : nodes) {
        if (next.config().coordinators().stream()
                .anyMatch(entry -> entry.name().equals(node.name()))
            && !callNode(node, ConfigRoutes.REINSTATE_PATH, next.formatText(), Boolean.class)) {
          throw new ConcurrentChangeException();
        }
      }
    } catch (IOException e) {
      throw new ClusterException("cannot reinstate the config: " + e.getMessage(), e);
    }
    progress.accept("Reinstated the config as " + next.toVersion().formatText() + ".");
  }

  /** A lease needs a shard with a leader, and empty replicas wait for a replaced initial node. */
  private void bootstrapShards(Collection<ProcessConfig> nodes) {
    for (ProcessConfig node : nodes) {
      try {
        http.sendCommand(node, ConfigRoutes.BOOTSTRAP_PATH, "");
      } catch (IOException e) {
        // The next query of this node reports the error.
      }
    }
  }

  /** Runs {@code onMissingLease} each time that a node does not serve its config. */
  private ClusterConfig waitUntilServed(
      ConfigRecord expected,
      Collection<ProcessConfig> nodes,
      Duration waitTimeout,
      Runnable onMissingLease) {
    Polling.waitUntilClear(
        waitTimeout,
        () -> {
          for (ProcessConfig node : nodes) {
            try {
              String text =
                  JSON.readValue(http.sendCommand(node, ConfigRoutes.PULL_PATH, ""), String.class);
              if (!ConfigRecord.parseText(node.name(), text)
                  .containsVersion(expected.toVersion())) {
                return node.name() + " lacks " + expected.toVersion().formatText();
              }
            } catch (IOException e) {
              onMissingLease.run();
              return String.valueOf(e.getMessage());
            }
          }
          return null;
        });
    RecordFile.writeHostCopy(directory, expected);
    directory
        .writeConfigIfNewer(expected.config(), expected::containsFile)
        .ifPresent(warning -> progress.accept("Warning: " + warning));
    // Only the leader of a working log answers this query.
    new ConfigClient(directory, waitTimeout, progress).fetchHistory();
    return expected.config();
  }

  private ConfigMerge mergeInputs(Plan plan, Map<ProcessConfig, ConfigReport> reports) {
    List<Input> inputs = new ArrayList<>();
    List<Path> tableParents = new ArrayList<>(List.of(directory.root()));
    if (plan.backupDirectory() != null) {
      RecordFile file = RecordFile.ofDirectory(plan.backupDirectory());
      try {
        addInput(file, file.readRecord(fileConfig.clusterId()), inputs);
      } catch (IllegalArgumentException e) {
        throw new ClusterException(String.valueOf(e.getMessage()), e);
      }
      tableParents.add(plan.backupDirectory());
    }
    RecordFile hostCopy = RecordFile.ofHost(directory);
    addInput(hostCopy, hostCopy.findValidRecord(fileConfig.clusterId()), inputs);
    for (Path path :
        Stream.concat(
                plan.venueDirectories().stream(),
                fileConfig.listProcesses().stream().map(directory::getDataDirectory))
            .toList()) {
      readDataDirectory(path, inputs);
      tableParents.add(path);
    }
    reports.forEach((node, report) -> addReport(node, report, inputs));

    Map<String, MarketTable> tables = new HashMap<>();
    ConfigMerge merge =
        new ConfigMerge(
            inputs,
            fileConfig,
            hash ->
                tables.computeIfAbsent(
                    hash, key -> findTable(key, tableParents, reports.keySet())));
    for (ConfigReport report : reports.values()) {
      for (ReportedConfigVersion reported : report.reportedVersions()) {
        if (!merge.containsVersion(reported)) {
          throw new ClusterException(
              "%s, which is in no input, so its names cannot be known: pass a newer backup, or the venues' data directories. If that revision is gone for good, stop its holder and restart all nodes. If that is a shard, restart them on empty data directories"
                  .formatted(reported.formatText()));
        }
      }
    }
    if (!plan.acceptsLoss() && !merge.listUnknowns().isEmpty()) {
      throw new ClusterException(
          merge.listUnknowns().get(0)
              + ": pass a newer backup, copy a newer config.committed to this directory, or add --accept-incomplete config");
    }
    return merge;
  }

  /** A damaged or foreign file costs only its evidence, since the process itself replaces it. */
  private void readDataDirectory(Path path, List<Input> inputs) {
    Stream.concat(Stream.of(RecordFile.ofDirectory(path)), RecordFile.listStamps(path).stream())
        .forEach(file -> addInput(file, file.findValidRecord(fileConfig.clusterId()), inputs));
  }

  private static void addInput(RecordFile file, Optional<ConfigRecord> stored, List<Input> inputs) {
    stored.ifPresent(value -> inputs.add(new Input(file.path().toString(), value)));
  }

  private void addReport(ProcessConfig node, ConfigReport report, List<Input> inputs) {
    Map<String, String> texts = new HashMap<>(report.otherTextsBySource());
    texts.put(node.name(), report.text());
    texts.forEach(
        (source, text) -> {
          ConfigRecord held = ConfigRecord.parseText(source, text);
          if (!held.config().clusterId().equals(fileConfig.clusterId())) {
            throw new ClusterException(
                "%s on %s has clusterId %s: expected %s"
                    .formatted(
                        source, node.name(), held.config().clusterId(), fileConfig.clusterId()));
          }
          if (held.isCommitted()) {
            inputs.add(new Input(source, held));
          }
        });
  }

  private Map<ProcessConfig, ConfigReport> fetchReports() {
    Map<ProcessConfig, ConfigReport> reports = new ConcurrentHashMap<>();
    Map<String, String> errors = new ConcurrentHashMap<>();
    activeNodes.parallelStream()
        .forEach(
            node -> {
              try {
                // A command to a paused node would wait much longer than this query.
                http.sendQuery(node, "/health");
                reports.put(node, callNode(node, ConfigRoutes.REPORT_PATH, "", ConfigReport.class));
              } catch (HttpStatusException e) {
                errors.put(node.name(), e.getDetail());
              } catch (IOException e) {
                progress.accept("Warning: " + node.name() + " is unreachable.");
              }
            });
    if (!errors.isEmpty()) {
      throw new ClusterException(
          "cannot read the config of %s. Start every node. If one has older tokens than admin.token, or waits for a replaced node, copy config.committed to its host and restart it"
              .formatted(errors));
    }
    if (reports.isEmpty()) {
      throw new ClusterException("no coordinator node is reachable: see `leglock cluster status`");
    }
    return reports;
  }

  private @Nullable MarketTable findTable(
      String hash, List<Path> parents, Collection<ProcessConfig> nodes) {
    MarketTable table =
        MarketDirectory.findTable(parents.stream().map(MarketDirectory::ofParent).toList(), hash);
    for (ProcessConfig node : nodes) {
      try {
        if (table == null) {
          String body = callNode(node, ConfigRoutes.MARKET_TABLE_PULL_PATH, hash, String.class);
          table = body.isEmpty() ? null : MarketTable.decodeBytes(Base64.getDecoder().decode(body));
        }
      } catch (IOException e) {
        progress.accept("Warning: cannot read a market table: " + e.getMessage());
      }
    }
    return table;
  }

  private <T> T callNode(ProcessConfig node, String path, String body, Class<T> type)
      throws IOException {
    return JSON.readValue(http.sendCommandWithRetry(node, path, body), type);
  }
}
