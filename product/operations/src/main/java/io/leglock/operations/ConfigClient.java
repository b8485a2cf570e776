package io.leglock.operations;

import com.fasterxml.jackson.databind.ObjectMapper;
import io.leglock.configlog.ConfigRoutes;
import io.leglock.protocol.market.TradingStatus;
import io.leglock.runtime.config.ClusterConfig;
import io.leglock.runtime.config.ClusterDirectory;
import io.leglock.runtime.config.FixedSettings;
import io.leglock.runtime.config.ProcessConfig;
import io.leglock.runtime.config.YamlFiles;
import io.leglock.runtime.config.replication.ConfigChange;
import io.leglock.runtime.config.replication.ConfigLease;
import io.leglock.runtime.config.replication.ConfigRecord;
import io.leglock.runtime.config.replication.ConfigStore;
import io.leglock.runtime.config.replication.ConfigVersion;
import io.leglock.runtime.config.replication.RecordFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** Reads and changes the replicated config. The local file only tells it where the nodes are. */
public final class ConfigClient {
  private static final ObjectMapper JSON = new ObjectMapper();
  private static final int CONFLICT_STATUS = 422;
  private static final Set<Integer> RETRYABLE_STATUSES = Set.of(429, 503, 504);
  private static final Duration SILENT_SKIP_DURATION = Duration.ofSeconds(1);

  private final ClusterDirectory directory;
  private final Duration timeout;
  private final Consumer<String> progress;

  /**
   * The processes that did not answer their last query. A paused one would delay each step of a
   * change by the query's timeout, so they are asked again only by a step that has failed for
   * {@link #SILENT_SKIP_DURATION}.
   */
  private final Set<String> silentNames = ConcurrentHashMap.newKeySet();

  /** {@code timeout} bounds each wait for the cluster. */
  public ConfigClient(ClusterDirectory directory, Duration timeout, Consumer<String> progress) {
    this.directory = directory;
    this.timeout = timeout;
    this.progress = progress;
  }

  /** Returns a config that includes every completed change. */
  public ClusterConfig fetchConfig() {
    return fetchRecord().config();
  }

  /** Like {@link #fetchConfig}, with the history. */
  public ConfigRecord fetchRecord() {
    return ConfigRecord.parseText(
        "the cluster's config", queryNodes(ConfigRoutes.PULL_PATH, String.class));
  }

  /** Like {@link #fetchConfig}, but warns and returns the local file if no node answers. */
  public ClusterConfig fetchOrReadConfig() {
    try {
      return new ConfigClient(directory, Duration.ZERO, progress).fetchConfig();
    } catch (ClusterException e) {
      warnOfOutdatedFile(e);
      return directory.readConfig();
    }
  }

  public List<ConfigChange> fetchHistory() {
    return List.of(queryNodes(ConfigRoutes.HISTORY_PATH, ConfigChange[].class));
  }

  /**
   * Commits {@code change} of the cluster's config, repeating it after a concurrent change. If it
   * revokes a token or changes a limit or the markets, returns only once no process can serve the
   * previous one.
   */
  public ClusterConfig changeConfig(UnaryOperator<ClusterConfig> change) {
    return commitChange(change).config();
  }

  private ConfigRecord commitChange(UnaryOperator<ClusterConfig> change) {
    ClusterConfig current;
    ConfigRecord committed;
    silentNames.clear();
    do {
      ConfigRecord parent = fetchCurrentRecord();
      current = parent.config();
      ClusterConfig proposed =
          Tokens.revokeDrainedTokens(change.apply(current)).withRevision(current.revision() + 1);
      validateChange(current, proposed);
      committed = tryCommit(parent, proposed);
    } while (committed == null);
    ClusterConfig next = committed.config();

    updateFiles(committed);

    // An empty change is how an operator waits for an earlier one that did not complete.
    boolean needsCompletion =
        !new HashSet<>(next.tokens()).containsAll(current.tokens())
            || !next.limits().equals(current.limits())
            || !next.creditLimits().equals(current.creditLimits())
            || !next.schedules().equals(current.schedules())
            || !Objects.equals(next.markets(), current.markets())
            || next.withRevision(current.revision()).equals(current);
    awaitDistribution(next, needsCompletion);
    return committed;
  }

  /**
   * Brings this directory up to the cluster's revision, or warns if no node answers.
   *
   * @throws ClusterException if a node has started with an edit, and this directory has none
   */
  public void tryUpdateFiles() {
    if (directory.readConfig().usesTls() && Files.notExists(directory.getCaFile())) {
      warnOfOutdatedFile(new ClusterException(directory.getCaFile() + " is missing"));
      return;
    }
    ConfigRecord current;
    try {
      current = fetchRecord();
    } catch (ClusterException e) {
      warnOfOutdatedFile(e);
      return;
    }
    ClusterConfig file = directory.readConfig();
    if (file.revision() == current.config().revision()
        && !file.equals(current.config())
        && current.containsFile(file)) {
      throw new ClusterException(
          "a node runs with settings that %s lacks: run `leglock cluster pull`, and add the edits of the other hosts"
              .formatted(directory.configFile()));
    }
    updateFiles(current);
  }

  /** Waits until the nodes know that every move is finished, and stores that on this host. */
  void awaitFinishedMoves() {
    waitWithProgress(
        () -> {
          ConfigRecord current = fetchRecord();
          if (!current.transition().isFinished()) {
            return "the nodes have not confirmed that every move is finished";
          }
          RecordFile.writeHostCopy(directory, current);
          return null;
        });
  }

  private void updateFiles(ConfigRecord committed) {
    RecordFile.writeHostCopy(directory, committed);
    directory
        .writeConfigIfNewer(
            committed.config(),
            file ->
                committed.containsFile(file)
                    || committed.containsFile(Tokens.revokeDrainedTokens(file)))
        .ifPresent(warning -> progress.accept("Warning: " + warning));
  }

  private void warnOfOutdatedFile(ClusterException cause) {
    progress.accept(
        "Warning: reading %s, which may be out of date: %s"
            .formatted(directory.configFile(), cause.getMessage()));
  }

  /** Commits {@code file}, which must be an edited copy of the current revision. */
  public void applyFile(Path file) {
    ClusterConfig edited = YamlFiles.readFile(file, ClusterConfig.class);
    List<ConfigChange> history =
        commitChange(
                current -> {
                  if (edited.revision() != current.revision()) {
                    throw new ClusterException(
                        "%s has revision %d, but the cluster has %d: run `leglock cluster pull` and repeat the edit"
                            .formatted(file, edited.revision(), current.revision()));
                  }
                  if (edited.getClusterVersionOrZero() > current.getClusterVersionOrZero()) {
                    throw new ClusterException(
                        "%s raises clusterVersion to %d: run `leglock cluster finalize-upgrade` instead"
                            .formatted(file, edited.clusterVersion()));
                  }
                  // Without a new `since` or `loweredAt`, shards keep transfers of a higher limit.
                  if (!edited.creditLimits().equals(current.creditLimits())) {
                    throw new ClusterException(
                        "%s changes creditLimits: run `leglock credit set` or `leglock credit remove` instead"
                            .formatted(file));
                  }
                  MinDelayValidator.validateChange(directory, current, edited);
                  return edited;
                })
            .history();
    String description = history.get(history.size() - 1).description();
    progress.accept(description.isEmpty() ? file + " has no changes." : "Changed " + description);
  }

  /** This host's copy is the only evidence of a rollback of the nodes and the venues together. */
  private ConfigRecord fetchCurrentRecord() {
    RecordFile hostFile = RecordFile.ofHost(directory);
    Optional<ConfigVersion> known =
        hostFile
            .findValidRecord(directory.readConfigOrFallback().clusterId())
            .map(ConfigRecord::toVersion);
    AtomicReference<ConfigRecord> fetched = new AtomicReference<>();
    waitWithProgress(
        () -> {
          ConfigRecord current = fetchRecord();
          fetched.set(current);
          return known.map(current::containsVersion).orElse(true)
              ? null
              : ConfigStore.ROLLBACK_REASON
                  + "%s has %s, which is not in the history of the cluster's %s. Run `leglock recover`"
                      .formatted(
                          hostFile.path(),
                          known.orElseThrow().formatText(),
                          current.toVersion().formatText());
        });
    return Objects.requireNonNull(fetched.get());
  }

  private void validateChange(ClusterConfig current, ClusterConfig next) {
    FixedSettings.validateChange(current, next);
    AdminClient admin = new AdminClient(directory, current);
    Set<ProcessConfig> nextProcesses = Set.copyOf(next.listProcesses());
    for (ProcessConfig process : current.listProcesses()) {
      if (!nextProcesses.contains(process) && admin.isListening(process.name())) {
        FixedSettings.validateRunningProcess(current, next, process.name());
      }
    }
  }

  /** Returns null if another change took the revision of {@code next}. */
  private @Nullable ConfigRecord tryCommit(ConfigRecord parent, ClusterConfig next) {
    try {
      byte[] answer =
          sendToAnyNode(parent.config(), ConfigRoutes.CHANGE_PATH, YamlFiles.formatValue(next));
      return parent.withChange(JSON.readValue(answer, ConfigChange.class), next);
    } catch (IOException | ClusterException e) {
      // A rejected token says nothing about an earlier attempt whose reply was lost.
      if (e instanceof HttpStatusException error && !error.isTokenError()) {
        if (error.getStatusCode() == CONFLICT_STATUS) {
          return null;
        }
        throw new ClusterException(error.getDetail(), e);
      }
      throw new ClusterException(
          "revision %d may or may not be committed, see `leglock cluster history`: %s"
              .formatted(next.revision(), e.getMessage()),
          e);
    }
  }

  /** See {@link ConfigLease} for why a change is complete after these waits. */
  void awaitDistribution(ClusterConfig config, boolean needsCompletion) {
    AdminClient admin = new AdminClient(directory, config);
    if (needsCompletion) {
      waitWithProgress(() -> findShardWithoutRevision(config, admin));
    }
    long startNs = System.nanoTime();
    Map<String, Long> revisions = new HashMap<>();
    Polling.waitUntilClear(
        timeout.plus(ConfigLease.DURATION.multipliedBy(2)),
        () -> {
          if (revisions.isEmpty() || Collections.min(revisions.values()) < config.revision()) {
            revisions.putAll(fetchRevisions(admin, config.listProcesses()));
          } else if (!needsCompletion) {
            return null;
          }
          return System.nanoTime() - startNs > ConfigLease.EXPIRY_WAIT.toNanos()
              ? null
              : "leases on the previous revision have not ended";
        });
    // A process that does not answer prolongs a poll, so the other answers can be seconds old.
    revisions.putAll(
        admin.fetchRevisions(
            config.listProcesses().stream()
                .filter(
                    process ->
                        revisions.getOrDefault(process.name(), Long.MAX_VALUE) < config.revision())
                .toList()));
    progress.accept("Config revision " + config.revision() + " is active.");
    List<String> missing =
        config.listProcesses().stream()
            .filter(process -> !process.drained())
            // A new venue is retired until it has been started.
            .filter(
                process ->
                    !process.isVenue()
                        || config.toCatalog().manifest().getVenue(process.getIndex()).status()
                            != TradingStatus.RETIRED)
            .map(ProcessConfig::name)
            .filter(name -> revisions.getOrDefault(name, 0L) < config.revision())
            .toList();
    if (!missing.isEmpty()) {
      progress.accept(
          "Warning: %d processes get it only when they are reachable again, such as %s."
              .formatted(missing.size(), missing.get(0)));
    }
  }

  private @Nullable String findShardWithoutRevision(ClusterConfig config, AdminClient admin) {
    Set<String> reachableNames = fetchRevisions(admin, config.coordinators()).keySet();
    Map<Integer, Long> revisionsByShard =
        admin.fetchShardRevisions(reachableNames.stream().map(config::getProcess).toList());
    for (int shard = 0; shard < config.shards().size(); shard++) {
      if (revisionsByShard.getOrDefault(shard, 0L) < config.revision()) {
        return "revision %d is committed, but shard %d may use earlier tokens, limits and markets until it has a leader and logs it: its nodes are %s"
            .formatted(
                config.revision(), shard, String.join(", ", config.shards().get(shard).nodes()));
      }
    }
    return null;
  }

  private <T> T queryNodes(String path, Class<T> type) {

    try {
      return JSON.readValue(sendToAnyNode(directory.readConfigOrFallback(), path, ""), type);
    } catch (IOException e) {
      throw new ClusterException(String.valueOf(e.getMessage()), e);
    }
  }

  /**
   * Asks the nodes in turn, newest revision first, until one gives a final answer.
   *
   * @throws ClusterException if none does within the timeout, or none is reachable
   */
  private byte[] sendToAnyNode(ClusterConfig config, String path, String body)
      throws HttpStatusException {
    AdminClient admin = new AdminClient(directory, config);
    CompletableFuture<byte[]> answer = new CompletableFuture<>();
    waitWithProgress(
        () -> {
          Set<String> reasons = new LinkedHashSet<>();
          Set<String> followerReasons = new LinkedHashSet<>();
          for (String name : listReachableNodes(config, admin)) {
            try {
              answer.complete(admin.sendCommand(name, path, body));
              return null;
            } catch (HttpStatusException e) {
              if (!RETRYABLE_STATUSES.contains(e.getStatusCode())) {
                answer.completeExceptionally(e);
                return null;
              }
              boolean isFollower = e.getCode().equals(ConfigRoutes.NOT_LEADER_CODE);
              (isFollower ? followerReasons : reasons).add(e.getDetail());
            } catch (IOException e) {
              reasons.add(String.valueOf(e.getMessage()));
            }
          }
          // Any node may be the leader, whose reason the followers' must not hide.
          return String.join("; ", reasons.isEmpty() ? followerReasons : reasons);
        });
    try {
      return answer.join();
    } catch (CompletionException e) {
      throw (HttpStatusException) Objects.requireNonNull(e.getCause());
    }
  }

  /**
   * Skips the {@link #silentNames}. If no process answers, it asks all again: on a busy host, this
   * JVM's first TLS handshakes can take longer than a query's timeout.
   */
  private Map<String, Long> fetchRevisions(AdminClient admin, List<ProcessConfig> processes) {
    List<ProcessConfig> targets =
        processes.stream().filter(process -> !silentNames.contains(process.name())).toList();
    Map<String, Long> revisions = admin.fetchRevisions(targets);
    if (revisions.isEmpty()) {
      revisions = admin.fetchRevisions(processes);
    }
    processes.forEach(process -> silentNames.add(process.name()));
    silentNames.removeAll(revisions.keySet());
    return revisions;
  }

  private List<String> listReachableNodes(ClusterConfig config, AdminClient admin) {
    Map<String, Long> revisions = fetchRevisions(admin, config.coordinators());
    if (revisions.isEmpty()) {
      throw new ClusterException("no coordinator node is reachable: see `leglock cluster status`");
    }
    return revisions.entrySet().stream()
        .sorted(Map.Entry.<String, Long>comparingByValue().reversed())
        .map(Map.Entry::getKey)
        .toList();
  }

  private void waitWithProgress(Supplier<@Nullable String> findWaitReason) {
    long startNs = System.nanoTime();
    Polling.waitUntilClear(
        timeout,
        () -> {
          String reason = findWaitReason.get();
          if (reason != null && System.nanoTime() - startNs > SILENT_SKIP_DURATION.toNanos()) {
            silentNames.clear();
          }
          return reason;
        },
        progress);
  }
}
