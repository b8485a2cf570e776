package io.leglock.tools;

import io.leglock.cli.ClusterOption;
import io.leglock.client.GroupStatus;
import io.leglock.harness.load.LoadCounters;
import io.leglock.harness.load.LoadGenerator;
import io.leglock.harness.load.LoadPlan;
import io.leglock.harness.load.LoadProgress;
import io.leglock.harness.load.RunClock;
import io.leglock.runtime.config.ClusterConfig;
import io.leglock.runtime.config.YamlFiles;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "load",
    description = "Offers a scenario's load, without its faults, to a running cluster.")
final class LoadCommand implements Callable<Integer> {
  /** The counts include the warm-up. {@code check} scores the measured period. */
  private record Summary(
      long measuredStartMicros,
      long measuredEndMicros,
      long committed,
      long aborted,
      long refused,
      long unknown,
      LoadGenerator.SendLagMs sendLagMs) {}

  @Mixin private ScenarioOptions scenario = new ScenarioOptions();
  @Mixin private ClusterOption cluster = new ClusterOption();

  @Option(
      names = "--history",
      required = true,
      paramLabel = "DIRECTORY",
      description = "Receives the client histories, for `check`.")
  private @Nullable Path historyDirectory;

  @Option(
      names = "--share-index",
      paramLabel = "I",
      description = "The share that this process offers, from 0.")
  private int shareIndex;

  @Option(
      names = "--share-count",
      paramLabel = "N",
      description = "The processes that offer the rate together (default: 1).")
  private int shareCount = 1;

  @Option(
      names = "--start-at",
      paramLabel = "UNIX_SECONDS",
      description =
          "When the warm-up starts; the same for all shares. It is also the default seed.")
  private @Nullable Long startSeconds;

  @Option(
      names = "--dead-nodes",
      split = ",",
      paramLabel = "NODE",
      description = "Coordinator nodes that the test destroys. The final reads skip them.")
  private List<String> deadNodeNames = new ArrayList<>();

  @Override
  public Integer call() throws IOException, InterruptedException {
    LoadPlan plan = scenario.readPlan(listDefaults(), shareIndex, shareCount);
    Set<Integer> deadNodes = findDeadNodes();
    requireNearStartTime();
    long endOffsetNs = RunClock.toNanos(plan.scenario().durationSeconds());
    try (LoadGenerator generator = new LoadGenerator(cluster.getDirectory(), plan)) {
      generator.connectClients();
      RunClock clock =
          plan.createClock(
              startSeconds == null
                  ? Instant.now().plus(LoadGenerator.START_DELAY)
                  : Instant.ofEpochSecond(startSeconds));
      generator.startLoad(Objects.requireNonNull(historyDirectory), clock);
      new LoadProgress(generator, clock, System.err).waitUntil(endOffsetNs, () -> {});
      LoadGenerator.SendLagMs sendLag = generator.finishLoad(deadNodes, () -> {});
      LoadCounters counters = generator.getCounters();
      Summary summary =
          new Summary(
              clock.originMicros(),
              clock.originMicros() + endOffsetNs / 1_000,
              counters.getResultCount(GroupStatus.COMMITTED),
              counters.getResultCount(GroupStatus.ABORTED),
              counters.getResultCount(GroupStatus.REFUSED),
              counters.getResultCount(GroupStatus.UNKNOWN),
              sendLag);
      System.out.print(YamlFiles.formatValue(summary));
    }
    return 0;
  }

  private Set<Integer> findDeadNodes() {
    ClusterConfig config = cluster.getDirectory().readConfig();
    return deadNodeNames.stream()
        .map(name -> config.getProcess(name).requireRole("coordinator").getIndex())
        .collect(Collectors.toSet());
  }

  private Map<String, String> listDefaults() {
    ClusterConfig config = cluster.getDirectory().readConfig();
    Map<String, String> defaults = new HashMap<>();
    // The cluster remembers every ID, so a repeated seed would only read old outcomes.
    defaults.put(
        "seed", Objects.requireNonNullElse(startSeconds, System.currentTimeMillis()).toString());
    defaults.put("faults", "[]");
    defaults.put("cluster.venueCount", Integer.toString(config.venues().size()));
    // With a count of 0, the generator maps the scenario's numbered names to the named ones.
    if (config.symbolCount() > 0) {
      defaults.put("workload.symbolCount", Integer.toString(config.symbolCount()));
    }
    if (config.accountCount() > 0) {
      defaults.put("workload.accountCount", Integer.toString(config.accountCount()));
    }
    return defaults;
  }

  private void requireNearStartTime() {
    Instant now = Instant.now();
    if (startSeconds == null) {
      return;
    }
    long delaySeconds = startSeconds - now.getEpochSecond();
    if (delaySeconds <= 0 || delaySeconds > 86_400) {
      throw new IllegalArgumentException(
          "--start-at %d is not within a day after the current Unix time %d"
              .formatted(startSeconds, now.getEpochSecond()));
    }
  }
}
