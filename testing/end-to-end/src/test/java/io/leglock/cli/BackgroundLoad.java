package io.leglock.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.leglock.client.GroupResult;
import io.leglock.client.LeglockClient;
import io.leglock.operations.Polling;
import io.leglock.protocol.group.AbortCode;
import io.leglock.protocol.group.Group;
import io.leglock.protocol.group.GroupId;
import io.leglock.protocol.group.Leg;
import io.leglock.protocol.group.Outcome;
import io.leglock.protocol.group.Side;
import io.leglock.runtime.config.ClusterDirectory;
import io.leglock.server.ClusterClients;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;

/** Submits groups from a few threads, and remembers every outcome that the cluster reported. */
final class BackgroundLoad implements AutoCloseable {
  private static final int THREAD_COUNT = 8;
  private static final Set<AbortCode> RESTART_ABORT_CODES =
      Set.of(
          AbortCode.LEADER_CHANGED,
          AbortCode.NOT_ADMITTED,
          AbortCode.START_TIMEOUT,
          AbortCode.VENUE_RECOVERING,
          AbortCode.LEASE_EXPIRED,
          AbortCode.LOCK_EXPIRED);

  private final ClusterDirectory directory;
  private final LocalDate tradeDate;
  private final LeglockClient client;
  private final ExecutorService executor = Executors.newFixedThreadPool(THREAD_COUNT);
  private final List<CompletableFuture<Void>> workers = new ArrayList<>();
  private final AtomicInteger nextIndex = new AtomicInteger();
  private final Map<Group, Outcome> outcomes = new ConcurrentHashMap<>();
  private final Set<Group> openGroups = ConcurrentHashMap.newKeySet();
  private final Set<Group> interruptedGroups = new HashSet<>();
  private volatile boolean stopping;
  private volatile Leg addedLeg;

  BackgroundLoad(ClusterDirectory directory) {
    this(directory, directory.readAdminToken());
  }

  BackgroundLoad(ClusterDirectory directory, String token) {
    this(directory, token, null);
  }

  BackgroundLoad(ClusterDirectory directory, LocalDate tradeDate) {
    this(directory, directory.readAdminToken(), tradeDate);
  }

  private BackgroundLoad(ClusterDirectory directory, String token, LocalDate tradeDate) {
    this.tradeDate = tradeDate;
    this.directory = directory;
    client = ClusterClients.connectClient(directory, directory.readConfig(), token);
    for (int thread = 0; thread < THREAD_COUNT; thread++) {
      workers.add(CompletableFuture.runAsync(this::submitGroups, executor));
    }
  }

  /** Waits for 50 more commits. */
  void awaitCommits() {
    long expectedCount = countCommits() + 50;
    Polling.waitUntilClear(
        CliCluster.TIMEOUT, () -> countCommits() >= expectedCount ? null : "groups do not commit");
  }

  /** Makes {@code leg} the second leg of every other new group. */
  void addLeg(Leg leg) {
    addedLeg = leg;
  }

  Map<Group, Outcome> getOutcomes() {
    return Map.copyOf(outcomes);
  }

  void stopWorkers() {
    stopping = true;
    workers.forEach(CompletableFuture::join);
  }

  /**
   * Records the open groups, at most one for each thread. Call it while every node is stopped: a
   * new leader must abort a group that the last one left undecided.
   */
  void recordInterruptedGroups() {
    interruptedGroups.addAll(openGroups);
  }

  /**
   * Stops the load, and asserts that nearly all of it committed. If groups were interrupted, they
   * may abort only because of the restart, and the others have half of the tolerance.
   */
  void stopLoad() {
    stopWorkers();
    assertThat(
            interruptedGroups.stream().map(outcomes::get).filter(outcome -> !outcome.isCommitted()))
        .allSatisfy(outcome -> assertThat(outcome.abortReason().code()).isIn(RESTART_ABORT_CODES));
    Map<Group, Outcome> counted = new HashMap<>(outcomes);
    counted.keySet().removeAll(interruptedGroups);
    List<Outcome> aborts =
        counted.values().stream().filter(outcome -> !outcome.isCommitted()).toList();
    assertThat(1 - (double) aborts.size() / counted.size())
        .as("the commit ratio of %d groups, with the aborts %s", counted.size(), aborts)
        .isGreaterThanOrEqualTo(interruptedGroups.isEmpty() ? 0.99 : 0.995);
  }

  /** Asserts that a new client reads every reported outcome back from each of {@code nodes}. */
  void assertOutcomesUnchanged(int... nodes) {
    try (LeglockClient reader = connectClient()) {
      for (int node : nodes) {
        outcomes.forEach(
            (group, expected) -> {
              GroupResult result = reader.getStatus(group.id(), node).join();
              assertThat(result.outcome()).as("%s", result).isEqualTo(expected);
            });
      }
    }
  }

  /** Asserts the part of every reported outcome that a rebuild preserves. */
  void assertFillsUnchanged() {
    outcomes.forEach(
        (group, expected) ->
            assertThat(client.submit(group).join().outcome().fills())
                .as("%s", group)
                .containsExactlyInAnyOrderElementsOf(expected.fills()));
  }

  @Override
  public void close() {
    stopping = true;
    executor.shutdownNow();
    client.close();
  }

  private LeglockClient connectClient() {
    return ClusterClients.connectClient(
        directory, directory.readConfig(), directory.readAdminToken());
  }

  private long countCommits() {
    return outcomes.values().stream().filter(Outcome::isCommitted).count();
  }

  private void submitGroups() {
    while (!stopping) {
      int index = nextIndex.getAndIncrement();
      Group group =
          new Group(
              new GroupId(index % 3_000, "group-" + index).withTradeDate(tradeDate),
              List.of(
                  new Leg(0, index % 1_000, Side.BUY, 1, 10_025),
                  addedLeg != null && index % 2 == 0
                      ? addedLeg
                      : new Leg(1, index % 1_000, Side.SELL, 1, 9_975)));
      openGroups.add(group);
      Polling.waitUntilClear(CliCluster.TIMEOUT, () -> submitGroup(group));
      openGroups.remove(group);
    }
  }

  /** Returns null once {@code group} has an outcome, and otherwise the result. */
  private String submitGroup(Group group) {
    GroupResult result = client.submit(group, CliCluster.TIMEOUT).join();
    if (result.outcome() == null) {
      return result.toString();
    }
    outcomes.put(group, result.outcome());
    return null;
  }
}
