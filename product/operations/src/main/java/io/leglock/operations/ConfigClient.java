package io.leglock.operations;

import com.fasterxml.jackson.databind.ObjectMapper;
import io.leglock.protocol.market.TradingStatus;
import io.leglock.runtime.HttpStatusException;
import io.leglock.runtime.config.ClusterConfig;
import io.leglock.runtime.config.ClusterDirectory;
import io.leglock.runtime.config.FixedSettings;
import io.leglock.runtime.config.ProcessConfig;
import io.leglock.runtime.config.YamlFiles;
import io.leglock.runtime.control.ConfigChange;
import io.leglock.runtime.control.ConfigLease;
import io.leglock.runtime.control.ConfigRoutes;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** Reads and changes the replicated config. The local file only tells it where the nodes are. */
public final class ConfigClient {
  private static final ObjectMapper JSON = new ObjectMapper();
  private static final int CONFLICT_STATUS = 422;
  private static final Set<Integer> RETRYABLE_STATUSES = Set.of(429, 503, 504);

  private final ClusterDirectory directory;
  private final Duration timeout;
  private final Consumer<String> progress;

  /** {@code timeout} bounds each wait for the cluster. */
  public ConfigClient(ClusterDirectory directory, Duration timeout, Consumer<String> progress) {
    this.directory = directory;
    this.timeout = timeout;
    this.progress = progress;
  }

  /** Returns a config that includes every completed change. */
  public ClusterConfig fetchConfig() {
    String text = queryNodes(ConfigRoutes.PULL_PATH, String.class);
    return YamlFiles.parseBytes(
        "the cluster's config", text.getBytes(StandardCharsets.UTF_8), ClusterConfig.class);
  }

  /** Like {@link #fetchConfig}, but warns and returns the local file if no node answers. */
  public ClusterConfig fetchOrReadConfig() {
    try {
      return new ConfigClient(directory, Duration.ZERO, progress).fetchConfig();
    } catch (ClusterException e) {
      progress.accept(
          "Warning: reading %s, which may be out of date: %s"
              .formatted(directory.configFile(), e.getMessage()));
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
    ClusterConfig current;
    ClusterConfig next;
    do {
      current = fetchConfig();
      next = Tokens.revokeDrainedTokens(change.apply(current)).withRevision(current.revision() + 1);
      validateChange(current, next);
    } while (!tryCommit(current, next));
    directory.writeConfigIfNewer(next);

    // An empty change is how an operator waits for an earlier one that did not complete.
    boolean needsCompletion =
        !next.tokens().containsAll(current.tokens())
            || !next.limits().equals(current.limits())
            || !Objects.equals(next.markets(), current.markets())
            || next.withRevision(current.revision()).equals(current);
    awaitDistribution(next, needsCompletion);
    return next;
  }

  /** Commits {@code file}, which must be an edited copy of the current revision. */
  public void applyFile(Path file) {
    ClusterConfig edited = YamlFiles.readFile(file, ClusterConfig.class);
    changeConfig(
        current -> {
          if (edited.revision() != current.revision()) {
            throw new ClusterException(
                "%s has revision %d, but the cluster has %d: run `leglock cluster pull` and repeat the edit"
                    .formatted(file, edited.revision(), current.revision()));
          }
          return edited;
        });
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

  /** Returns false if another change took the revision of {@code next}. */
  private boolean tryCommit(ClusterConfig current, ClusterConfig next) {
    try {
      sendToAnyNode(current, ConfigRoutes.CHANGE_PATH, YamlFiles.formatValue(next));
      return true;
    } catch (HttpStatusException e) {
      if (e.getStatusCode() == CONFLICT_STATUS) {
        return false;
      }
      throw new ClusterException(e.getDetail(), e);
    } catch (ClusterException e) {
      throw new ClusterException(
          "revision %d may or may not be committed, see `leglock cluster history`: %s"
              .formatted(next.revision(), e.getMessage()),
          e);
    }
  }

  /** See {@link ConfigLease} for why a change is complete after these two waits. */
  private void awaitDistribution(ClusterConfig config, boolean needsCompletion) {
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
            revisions.putAll(admin.fetchRevisions(config.listProcesses()));
          } else if (!needsCompletion) {
            return null;
          }
          // The extra 5% covers the drift between the hosts' clocks.
          return System.nanoTime() - startNs > ConfigLease.DURATION.toNanos() * 105 / 100
              ? null
              : "leases on the previous revision have not ended";
        });
    progress.accept("Config revision " + config.revision() + " is active.");
    List<String> missing =
        config.listProcesses().stream()
            .filter(process -> !process.drained())
            // A new venue is retired until it has been started.
            .filter(
                process ->
                    process.isCoordinator()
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

  private static @Nullable String findShardWithoutRevision(
      ClusterConfig config, AdminClient admin) {
    Map<String, Long> revisions = admin.fetchRevisions(config.coordinators());
    for (int shard = 0; shard < config.shards().size(); shard++) {
      List<String> nodes = config.shards().get(shard).nodes();
      List<String> missing =
          nodes.stream()
              .filter(name -> revisions.getOrDefault(name, 0L) < config.revision())
              .toList();
      if (2 * missing.size() >= nodes.size()) {
        return "revision %d is committed, but shard %d may use earlier tokens, limits and markets until it reaches %s"
            .formatted(config.revision(), shard, String.join(", ", missing));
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
          String reason = null;
          for (String name : listReachableNodes(config, admin)) {
            try {
              answer.complete(admin.sendCommand(name, path, body));
              return null;
            } catch (HttpStatusException e) {
              if (!RETRYABLE_STATUSES.contains(e.getStatusCode())) {
                answer.completeExceptionally(e);
                return null;
              }
              reason = e.getDetail();
            } catch (IOException e) {
              reason = String.valueOf(e.getMessage());
            }
          }
          return reason;
        });
    try {
      return answer.join();
    } catch (CompletionException e) {
      throw (HttpStatusException) Objects.requireNonNull(e.getCause());
    }
  }

  private static List<String> listReachableNodes(ClusterConfig config, AdminClient admin) {
    Map<String, Long> revisions = admin.fetchRevisions(config.coordinators());
    if (revisions.isEmpty()) {
      throw new ClusterException("no coordinator node is reachable: see `leglock cluster status`");
    }
    return revisions.entrySet().stream()
        .sorted(Map.Entry.<String, Long>comparingByValue().reversed())
        .map(Map.Entry::getKey)
        .toList();
  }

  private void waitWithProgress(Supplier<@Nullable String> findWaitReason) {
    Polling.waitUntilClear(timeout, findWaitReason, progress);
  }
}
