package io.leglock.harness.load;

import io.leglock.client.ClientActor;
import io.leglock.client.ClientSettings;
import io.leglock.harness.audit.HistoryRecorder;
import io.leglock.operations.ClusterException;
import io.leglock.operations.Polling;
import io.leglock.protocol.cluster.Topology;
import io.leglock.protocol.group.Group;
import io.leglock.protocol.message.Message;
import io.leglock.protocol.metrics.Metrics;
import io.leglock.protocol.metrics.StageHistogram;
import io.leglock.runtime.config.ClusterConfig;
import io.leglock.runtime.config.ClusterDirectory;
import io.leglock.runtime.warmup.ClassPreloader;
import io.leglock.transport.ActorHost;
import io.leglock.transport.TlsSettings;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.HdrHistogram.Histogram;
import org.agrona.CloseHelper;
import org.jspecify.annotations.Nullable;

/** Offers a {@link LoadPlan} to a cluster. Each thread has its own clients and history file. */
public final class LoadGenerator implements Closeable {
  /** The time that a generator needs to start its drivers, before the warm-up. */
  public static final Duration START_DELAY = Duration.ofSeconds(1);

  /** The timeout of {@link #connectClients}. */
  public static final Duration CONNECT_TIMEOUT = Duration.ofMinutes(2);

  /** The label of the stage from the scheduled time to the submission. */
  public static final String SEND_LAG_STAGE = "send_lag";

  private static final Duration DRAIN_TIMEOUT = Duration.ofMinutes(2);
  private static final Duration STREAM_TIMEOUT = Duration.ofSeconds(30);

  /** The timeout of {@link #finishLoad}. */
  public static final Duration FINISH_TIMEOUT = DRAIN_TIMEOUT.plus(STREAM_TIMEOUT);

  /** How long complete streams stay open, so that a late duplicate is recorded. */
  private static final Duration STREAM_LINGER_TIME = Duration.ofSeconds(1);

  private static final int MAX_IN_FLIGHT_PER_CLIENT = 1_000_000;

  private record Worker<D extends ClientDriver>(LoadThread thread, D driver) {}

  /**
   * The clients of one process, without those of retry storms, and how long all took to connect.
   */
  public record Clients(int count, double connectMs) {
    public static final Clients NONE = new Clients(0, 0);
  }

  /** How long after its scheduled time a group of the measured period was sent. */
  public record SendLagMs(double mean, double p50, double p99, double p999, double max) {}

  private final ClusterDirectory cluster;
  private final LoadPlan plan;
  private final Topology topology;
  private final @Nullable TlsSettings tls;
  private final LoadCounters counters;
  private final BasketMix baskets;
  private final LoadMarkets markets;
  private final Map<Integer, LoadThread> loadThreads = new TreeMap<>();
  private final Map<Integer, LoadThread> stormThreads = new TreeMap<>();
  private final List<Worker<LoadDriver>> loadWorkers = new ArrayList<>();
  private final List<Worker<StormDriver>> stormWorkers = new ArrayList<>();
  private volatile @Nullable Throwable failure;

  public LoadGenerator(ClusterDirectory cluster, LoadPlan plan) {
    this.cluster = cluster;
    this.plan = plan;
    ClusterConfig config = cluster.readConfig();
    topology = config.toTopology();
    tls = cluster.findClientTls(config);
    counters = new LoadCounters(topology);
    baskets = new BasketMix(plan);
    markets = new LoadMarkets(cluster, plan, baskets::resolveTemplates);
  }

  /** Connects all clients at once, and waits until each is ready. */
  public Clients connectClients() {
    ClassPreloader.preloadModules(Message.class, ActorHost.class, ClientActor.class);
    boolean isPerAccount = plan.scenario().workload().clientPerAccount();
    List<String> accountTokens = isPerAccount ? cluster.readAccountTokens() : List.of();
    ClientSettings adminSettings = createSettings(cluster.readAdminToken());
    long startNs = System.nanoTime();
    List<CompletableFuture<?>> connections = new ArrayList<>();
    for (int number : plan.streamThreads().toArray()) {
      LoadThread thread = createThread(loadThreads, number);
      for (int client : plan.listClients(number)) {
        connections.add(
            isPerAccount
                ? thread.addAccountClient(client, createSettings(accountTokens.get(client)))
                : thread.addSharedClient(client, adminSettings));
      }
      if (plan.scenario().getMaxStormGroupCount() > 0) {
        connections.add(
            createThread(stormThreads, number)
                .addSharedClient(
                    plan.getStormClient(number), adminSettings.withRetryBackoff(Duration.ZERO)));
      }
    }
    Polling.waitUntilClear(
        CONNECT_TIMEOUT,
        () -> {
          checkThreads();
          connections.removeIf(CompletableFuture::isDone);
          return connections.isEmpty() ? null : connections.size() + " clients are not connected";
        });
    return new Clients(
        loadThreads.values().stream().mapToInt(LoadThread::getClientCount).sum(),
        Math.rint((System.nanoTime() - startNs) / 1e6));
  }

  /** Starts the load on the connected clients. */
  public void startLoad(Path historyDirectory, RunClock clock) throws IOException {
    Files.createDirectories(historyDirectory);
    for (Map.Entry<Integer, LoadThread> entry : loadThreads.entrySet()) {
      int number = entry.getKey();
      LoadThread thread = entry.getValue();
      HistoryRecorder history = createHistory(historyDirectory, number, clock);
      loadWorkers.add(
          new Worker<>(
              thread,
              thread.startDriver(
                  history,
                  clock,
                  clients -> createLoadDriver(number, clients, clock, thread.getMetrics()))));
    }
    for (Map.Entry<Integer, LoadThread> entry : stormThreads.entrySet()) {
      LoadThread thread = entry.getValue();
      HistoryRecorder history =
          createHistory(historyDirectory, plan.getStormClient(entry.getKey()), clock);
      stormWorkers.add(new Worker<>(thread, thread.startDriver(history, clock, StormDriver::new)));
    }
  }

  private static ClientSettings createSettings(String token) {
    return ClientSettings.of(token).withMaxInFlight(MAX_IN_FLIGHT_PER_CLIENT);
  }

  private LoadThread createThread(Map<Integer, LoadThread> threads, int number) {
    LoadThread thread = new LoadThread(topology.coordinators(), tls, error -> failure = error);
    threads.put(number, thread);
    return thread;
  }

  private HistoryRecorder createHistory(Path directory, int number, RunClock clock)
      throws IOException {
    // Several loads may share the directory, and none may replace another's history.
    String name = "client-" + number + "-" + clock.originMicros() + ".history";
    return new HistoryRecorder(
        Files.createFile(directory.resolve(name)),
        number,
        topology.shards().size(),
        markets::getMarkets);
  }

  private LoadDriver createLoadDriver(
      int number, ClientPool clients, RunClock clock, Metrics metrics) {
    SplittableRandom random = plan.createRandom(number);
    return new LoadDriver(
        clients,
        clock,
        plan.createPhases(number, random.split()),
        new OutcomeProber(clients, topology, random.split()),
        plan.scenario().workload().probeRatio(),
        // Staggered, so that the ratio holds even if each thread sends only a few groups.
        (double) number / plan.getTotalThreadCount(),
        plan.divideAmongThreads(plan.scenario().getMaxStormGroupCount()),
        counters,
        new StageHistogram(metrics, SEND_LAG_STAGE),
        baskets,
        markets);
  }

  /** Returns the lines that describe the first committed basket, or an empty string. */
  public String getFirstBasket() {
    return baskets.getFirstTrade();
  }

  /** Returns the metrics of each thread's clients. */
  public List<Metrics> listMetrics() {
    return loadThreads.values().stream().map(LoadThread::getMetrics).toList();
  }

  public LoadCounters getCounters() {
    return counters;
  }

  /** Returns false on a host that offers no load. */
  public boolean isStarted() {
    return !loadWorkers.isEmpty();
  }

  /** Resends the latest {@code groupCount} groups {@code repeatCount} times, all at once. */
  public void beginRetryStorm(int groupCount, int repeatCount) {
    for (int thread = 0; thread < loadWorkers.size(); thread++) {
      Worker<LoadDriver> load = loadWorkers.get(thread);
      Worker<StormDriver> storm = stormWorkers.get(thread);
      Runnable handOver =
          () -> {
            List<Group> groups =
                load.driver().listLatestGroups(plan.divideAmongThreads(groupCount));
            storm.thread().executeTask(() -> storm.driver().beginStorm(groups, repeatCount));
          };
      load.thread().executeTask(handOver);
    }
  }

  /** Throws if a load thread has stopped, which leaves its history incomplete. */
  public void checkThreads() {
    Throwable error = failure;
    if (error instanceof ClusterException clusterError) {
      throw clusterError;
    } else if (error != null) {
      throw new IllegalStateException("a load thread failed: " + error, error);
    }
  }

  /**
   * Waits for the open requests, resolves unknown groups and reads old outcomes once more, on every
   * coordinator node except {@code deadNodes}.
   */
  public SendLagMs finishLoad(Set<Integer> deadNodes, Runnable healthCheck)
      throws InterruptedException {
    loadWorkers.forEach(
        worker -> worker.thread().executeTask(() -> worker.driver().beginFinalReads(deadNodes)));
    Polling.waitUntilClear(
        DRAIN_TIMEOUT,
        () -> {
          checkThreads();
          healthCheck.run();
          return Stream.concat(loadWorkers.stream(), stormWorkers.stream())
                  .allMatch(worker -> worker.driver().finished)
              ? null
              : "some groups are still pending or unanswered after the load ended";
        });
    if (plan.scenario().workload().clientPerAccount()) {
      awaitStreams(healthCheck);
    }
    Histogram lagMicros = new Histogram(3);
    loadWorkers.forEach(worker -> lagMicros.add(worker.driver().getSendLagMicros()));
    return new SendLagMs(
        lagMicros.getMean() / 1_000,
        getPercentileMs(lagMicros, 50),
        getPercentileMs(lagMicros, 99),
        getPercentileMs(lagMicros, 99.9),
        getPercentileMs(lagMicros, 100));
  }

  /** A timeout is no error, because the audit reports each outcome that a stream lacks. */
  private void awaitStreams(Runnable healthCheck) throws InterruptedException {
    long deadlineNs = System.nanoTime() + STREAM_TIMEOUT.toNanos();
    boolean wereCaughtUp;
    do {
      wereCaughtUp = loadWorkers.stream().allMatch(worker -> worker.driver().areStreamsCaughtUp);
      Thread.sleep(STREAM_LINGER_TIME.toMillis());
      checkThreads();
      healthCheck.run();
    } while (!wereCaughtUp && System.nanoTime() < deadlineNs);
  }

  private static double getPercentileMs(Histogram micros, double percentile) {
    return (double) micros.getValueAtPercentile(percentile) / 1_000;
  }

  @Override
  public void close() {
    markets.close();
    CloseHelper.closeAll(loadThreads.values());
    CloseHelper.closeAll(stormThreads.values());
    loadThreads.clear();
    stormThreads.clear();
  }
}
