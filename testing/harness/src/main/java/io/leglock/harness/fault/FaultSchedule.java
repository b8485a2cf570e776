package io.leglock.harness.fault;

import io.leglock.checker.model.Fault;
import io.leglock.checker.remote.HostGroup;
import io.leglock.harness.load.LoadGenerator;
import io.leglock.harness.load.RunClock;
import io.leglock.harness.scenario.ChaosSpec;
import io.leglock.harness.scenario.FaultSpec;
import io.leglock.harness.scenario.Scenario;
import io.leglock.operations.ClusterException;
import io.leglock.operations.LocalCluster;
import io.leglock.operations.Polling;
import io.leglock.protocol.group.NameFormat;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;

/**
 * Runs the faults of a scenario. Each has its own thread, so a slow one delays no other. Every host
 * runs the whole schedule from the same seed, and decides only on times and states that all hosts
 * know.
 */
public final class FaultSchedule {
  /** The faults of a chaos round start within this interval. */
  private static final long ROUND_SPREAD_NS = 1_000_000_000L;

  private static final Duration RECOVERY_TIMEOUT = Duration.ofSeconds(30);

  private interface FaultTask {
    void run() throws IOException, InterruptedException;
  }

  private final Scenario scenario;
  private final RunClock clock;
  private final LoadGenerator generator;
  private final HostGroup hosts;
  private final SplittableRandom rootRandom;
  private final FaultInjector injector;
  private final long endOffsetNs;
  private final ExecutorService executor = Executors.newCachedThreadPool();
  private final List<Future<?>> tasks = new ArrayList<>();
  private final List<Long> roundRecoveryMs = new CopyOnWriteArrayList<>();

  public FaultSchedule(Scenario scenario, FaultContext context) {
    this.scenario = scenario;
    clock = context.clock();
    generator = context.generator();
    hosts = context.hosts();
    rootRandom = new SplittableRandom(scenario.seed());
    injector =
        new FaultInjector(
            context,
            new TargetSelector(scenario, rootRandom),
            new MarketChanger(scenario.createMarkets(), context.cluster().getDirectory()));
    endOffsetNs = RunClock.toNanos(scenario.durationSeconds());
  }

  /** Commits the venues' trading hours. Call it before {@link #startFaults}. */
  public void scheduleClosures() {
    for (FaultSpec spec : scenario.faults()) {
      if (spec.action() == FaultSpec.Action.CLOSE) {
        long startNs = RunClock.toNanos(spec.atSeconds());
        injector.scheduleClosure(spec, computeDurationNs(spec, 0, startNs), rootRandom.split());
      }
    }
  }

  /** Returns the indexes of the coordinator nodes that never restart. */
  public Set<Integer> listDestroyedNodes() {
    return injector.getDestroyedNames().stream()
        .map(NameFormat.COORDINATOR::parse)
        .collect(Collectors.toSet());
  }

  public void startFaults() {
    CompletableFuture<Long> noDelayNs = CompletableFuture.completedFuture(0L);
    CompletableFuture<Long> previousDelayNs = noDelayNs;
    double previousAtSeconds = 0;
    for (FaultSpec spec : scenario.faults()) {
      if (spec.action() == FaultSpec.Action.CLOSE) {
        continue;
      }
      String key = "fault " + tasks.size();
      SplittableRandom random = rootRandom.split();
      // A storm starts at once, so it would overtake the failover that it is meant to follow.
      boolean followsPrevious =
          spec.action() == FaultSpec.Action.RETRY_STORM && spec.atSeconds() >= previousAtSeconds;
      CompletableFuture<Long> inheritedDelayNs = followsPrevious ? previousDelayNs : noDelayNs;
      CompletableFuture<Long> startDelayNs = new CompletableFuture<>();
      tasks.add(
          startTask(
              () -> {
                try {
                  runOccurrences(key, spec, random, inheritedDelayNs.join(), startDelayNs);
                } finally {
                  startDelayNs.complete(0L);
                }
              }));
      previousDelayNs = startDelayNs;
      previousAtSeconds = spec.atSeconds();
    }
    ChaosSpec chaos = scenario.chaos();
    if (chaos != null) {
      tasks.add(startTask(() -> runChaos(chaos, rootRandom)));
    }
  }

  /** Throws if a fault could not be injected, or if the cluster did not recover from one. */
  public void checkFaults() {
    awaitTasks(tasks.stream().filter(Future::isDone).toList());
  }

  /** Bounds {@link #awaitHealed}. Faults with the same target run one after another. */
  public Duration computeMaxRepairDuration() {
    List<FaultSpec> specs = new ArrayList<>(scenario.faults());
    ChaosSpec chaos = scenario.chaos();
    if (chaos != null) {
      Collections.nCopies(chaos.maxOverlapCount(), chaos.faults()).forEach(specs::addAll);
    }
    double totalMs =
        specs.stream().mapToDouble(spec -> spec.durationMs().stream().reduce(0.0, Math::max)).sum();
    boolean hasRestart =
        specs.stream()
            .anyMatch(
                spec ->
                    spec.action().restartsTarget()
                        || spec.action().changesRelease()
                        || spec.action() == FaultSpec.Action.DESTROY);
    return (hasRestart ? LocalCluster.READY_TIMEOUT : Duration.ZERO)
        .plusMillis(Math.round(totalMs));
  }

  /** Waits until every fault has run its full length and has been undone. */
  public void awaitHealed() {
    awaitTasks(tasks);
  }

  /** Abandons the faults that are still active, and returns the record of all. */
  public List<Fault> stopFaults() throws InterruptedException {
    executor.shutdownNow();
    executor.awaitTermination(1, TimeUnit.MINUTES);
    return injector.listRecords();
  }

  /** Returns, for each chaos round, the time from its end until every shard and venue committed. */
  public List<Long> listRoundRecoveryMs() {
    return List.copyOf(roundRecoveryMs);
  }

  /** Completes {@code startDelayNs} with how late the first occurrence starts. */
  private void runOccurrences(
      String key,
      FaultSpec spec,
      SplittableRandom random,
      long delayNs,
      CompletableFuture<Long> startDelayNs)
      throws IOException, InterruptedException {
    long untilNs = computeUntilNs(spec);
    long startNs = RunClock.toNanos(spec.atSeconds());

    for (int index = 0; startNs < untilNs; index++) {
      clock.sleepUntil(startNs + delayNs);
      String occurrenceKey = key + "/" + index;
      Runnable onStart =
          () ->
              hosts.runAfterBarrier(
                  occurrenceKey + "/start",
                  () ->
                      startDelayNs.complete(
                          clock.getOffsetNs() - RunClock.toNanos(spec.atSeconds())));
      injector.runFault(
          occurrenceKey, spec, computeDurationNs(spec, index, startNs), random, onStart);
      long endNs = agreeOnOffsetNs(occurrenceKey + "/end");
      Double everySeconds = spec.everySeconds();
      if (everySeconds == null) {
        return;
      }
      startNs = Math.max(endNs, startNs + RunClock.toNanos(everySeconds));
    }
  }

  private long computeUntilNs(FaultSpec spec) {
    Double untilSeconds = spec.untilSeconds();
    return untilSeconds == null
        ? endOffsetNs
        : Math.min(endOffsetNs, RunClock.toNanos(untilSeconds));
  }

  private long computeDurationNs(FaultSpec spec, int occurrenceIndex, long startNs) {
    boolean openEnded = spec.action().hasDuration() && spec.durationMs().isEmpty();
    return openEnded ? computeUntilNs(spec) - startNs : getDurationNs(spec, occurrenceIndex);
  }

  private void runChaos(ChaosSpec chaos, SplittableRandom random) {
    for (long previousEndNs = 0; ; ) {
      String key = "round after " + previousEndNs;
      long roundNs =
          previousEndNs + RunClock.toNanos(chaos.meanGapSeconds() * random.nextDouble(0.5, 1.5));
      if (roundNs >= endOffsetNs) {
        return;
      }
      List<Future<?>> round = new ArrayList<>();
      for (int count = random.nextInt(chaos.maxOverlapCount()); count >= 0; count--) {
        FaultSpec spec = TargetSelector.drawElement(chaos.faults(), random);
        long startNs = roundNs + (round.isEmpty() ? 0 : random.nextLong(ROUND_SPREAD_NS));
        long durationNs = getDurationNs(spec, random.nextInt(Integer.MAX_VALUE));
        SplittableRandom faultRandom = random.split();
        String faultKey = key + "/" + count;
        round.add(
            startTask(
                () -> {
                  clock.sleepUntil(startNs);
                  injector.runFault(faultKey, spec, durationNs, faultRandom, () -> {});
                }));
      }
      awaitTasks(round);
      long healedNs = agreeOnOffsetNs(key + "/healed");
      awaitCommits(healedNs);
      previousEndNs = agreeOnOffsetNs(key + "/recovered");
      if (healedNs < endOffsetNs) {
        roundRecoveryMs.add((previousEndNs - healedNs) / 1_000_000);
      }
    }
  }

  /** Returns when the last host reached the barrier {@code key}. */
  private long agreeOnOffsetNs(String key) {
    List<Long> offsetsNs = hosts.collectValues(key, clock.getOffsetNs(), Long.class);
    return hosts
        .shareValues(
            key + "/latest", offsetsNs.isEmpty() ? null : Collections.max(offsetsNs), Long.class)
        .get(0);
  }

  /** A cluster that commits nothing breaks no promise, so each round must end in progress. */
  private void awaitCommits(long healedNs) {
    Polling.waitUntilClear(
        RECOVERY_TIMEOUT,
        () -> {
          List<String> stalled = generator.getCounters().listStalledSince(healedNs);
          return !generator.isStarted() || stalled.isEmpty() || clock.getOffsetNs() > endOffsetNs
              ? null
              : "no fault is active, but nothing commits at " + String.join(", ", stalled);
        });
  }

  private static long getDurationNs(FaultSpec spec, int occurrenceIndex) {
    List<Double> lengths = spec.durationMs();
    return lengths.isEmpty() ? 0 : Math.round(lengths.get(occurrenceIndex % lengths.size()) * 1e6);
  }

  private Future<?> startTask(FaultTask task) {
    return executor.submit(
        () -> {
          task.run();
          return null;
        });
  }

  private static void awaitTasks(List<Future<?>> futures) {
    try {
      for (Future<?> future : futures) {
        future.get();
      }
    } catch (ExecutionException e) {
      throw e.getCause() instanceof RuntimeException unchecked
          ? unchecked
          : new ClusterException("cannot inject a fault: " + e.getCause(), e);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new ClusterException("interrupted while a fault was active", e);
    }
  }
}
