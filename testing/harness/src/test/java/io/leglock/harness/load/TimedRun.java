package io.leglock.harness.load;

import static io.leglock.harness.load.Timeline.MILLISECOND_NS;
import static io.leglock.harness.load.Timeline.SECOND_NS;

import io.leglock.client.GroupResult;
import io.leglock.client.GroupStatus;
import io.leglock.harness.load.TimedCluster.CpuCosts;
import io.leglock.harness.scenario.FaultSpec;
import io.leglock.harness.scenario.Scenario;
import io.leglock.harness.scenario.ScenarioReader;
import io.leglock.protocol.group.Group;
import io.leglock.protocol.group.NameFormat;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.HdrHistogram.Histogram;

/**
 * Runs a scenario's workload, pauses, kills and retry storms on a {@link TimedCluster}. The results
 * depend only on the scenario and the costs. There is no checker, and a killed node stays down.
 */
final class TimedRun {
  private static final long ELECTION_NS = 4 * SECOND_NS;
  private static final long COUNT_INTERVAL_NS = SECOND_NS / 10;

  final Histogram commitLatenciesNs = new Histogram(3);

  private final Scenario scenario;
  private final TimedCluster cluster;
  private final Timeline timeline;
  private final SplittableRandom random;
  private final long originNs;
  private final long durationNs;
  private final List<Group> sentGroups = new ArrayList<>();
  private final Map<String, Integer> failuresByCause = new TreeMap<>();
  private final int[] commitCounts;
  private Predicate<Group> isScored = group -> true;
  private int offeredCount;
  private int refusedCount;
  private int ordinaryOfferedCount;
  private int ordinaryCommitCount;
  private int pendingCount;

  /** Each of {@code overrides} is a {@code path=value} of the scenario. */
  TimedRun(Path scenarioFile, CpuCosts costs, String... overrides) {
    scenario =
        ScenarioReader.readFile(
            scenarioFile,
            Arrays.stream(overrides)
                .map(override -> override.split("=", 2))
                .collect(
                    Collectors.toMap(pair -> pair[0], pair -> pair[1], (earlier, later) -> later)));
    cluster = new TimedCluster(scenario, costs);
    timeline = cluster.timeline;
    random = new SplittableRandom(scenario.seed());
    originNs = timeline.getNowNs() + ELECTION_NS + toNs(scenario.warmUpSeconds());
    durationNs = toNs(scenario.durationSeconds());
    commitCounts = new int[(int) Math.ceil((double) durationNs / COUNT_INTERVAL_NS)];
    scenario.faults().forEach(this::scheduleFault);
  }

  /** Arguments: a scenario file, the two {@link CpuCosts}, a wake-up time in ns, and overrides. */
  public static void main(String[] arguments) {
    CpuCosts costs = new CpuCosts(Long.parseLong(arguments[1]), Long.parseLong(arguments[2]));
    String[] overrides = Arrays.copyOfRange(arguments, 4, arguments.length);
    System.out.println(
        new TimedRun(Path.of(arguments[0]), costs, overrides)
            .setWakeUpNs(Long.parseLong(arguments[3]))
            .runLoad());
  }

  /** Sets how long each coordinator's sleeping threads wait for a core. */
  TimedRun setWakeUpNs(long wakeUpNs) {
    for (int node = 0; node < scenario.cluster().nodeCount(); node++) {
      cluster.hostsByName.get("C" + node).wakeUpNs = wakeUpNs;
    }
    return this;
  }

  /** Limits the ratios and the latencies to the groups that {@code filter} accepts. */
  TimedRun setScoredGroups(Predicate<Group> filter) {
    isScored = filter;
    return this;
  }

  TimedRun runLoad() {
    new PoissonArrivals(
            scenario.workload(),
            scenario.cluster().venueCount(),
            1,
            toNs(scenario.warmUpSeconds()),
            durationNs,
            new SplittableRandom(scenario.seed()))
        .forEachRemaining(this::submitArrival);
    // The client's result timeout ends this loop.
    while (pendingCount > 0) {
      timeline.runUntil(timeline.getNowNs() + COUNT_INTERVAL_NS);
    }
    return this;
  }

  double getCommitRatio() {
    return (double) commitLatenciesNs.getTotalCount() / offeredCount;
  }

  /** Omits the scenario's {@code extraAccounts}. */
  double getOrdinaryCommitRatio() {
    return (double) ordinaryCommitCount / ordinaryOfferedCount;
  }

  double getRefusalRatio() {
    return (double) refusedCount / offeredCount;
  }

  /** Returns the share of the groups that the rate limit of a leader or a venue refused. */
  double getCongestionRatio() {
    long count = 0;
    for (String cause : List.of("SHARD_CONGESTED", "VENUE_CONGESTED")) {
      count +=
          cluster
              .metrics
              .getCounter("groups_refused", "reason", "OVERLOADED", "cause", cause)
              .get();
    }
    return (double) count / offeredCount;
  }

  /** Returns the commits per second that were reported within the measured period. */
  double getGoodput() {
    return Arrays.stream(commitCounts).sum() / scenario.durationSeconds();
  }

  @Override
  public String toString() {
    StringBuilder line =
        new StringBuilder(
            "%.2f%% committed, %.2f%% without extra accounts, %.0f/s, p50 %d ms, p99 %d ms"
                .formatted(
                    100 * getCommitRatio(),
                    100 * getOrdinaryCommitRatio(),
                    getGoodput(),
                    commitLatenciesNs.getValueAtPercentile(50) / MILLISECOND_NS,
                    commitLatenciesNs.getValueAtPercentile(99) / MILLISECOND_NS));
    failuresByCause.forEach(
        (cause, count) ->
            line.append("; %s %.2f%%".formatted(cause, 100.0 * count / offeredCount)));
    return line + "\ncommits in each 100 ms: " + Arrays.toString(commitCounts);
  }

  private void submitArrival(Arrival arrival) {
    timeline.runUntil(originNs + arrival.offsetNs());
    sentGroups.add(arrival.group());
    pendingCount++;
    cluster.submitClientTask(
        (client, nowNs) ->
            client.submit(
                arrival.group(),
                arrival.timeoutNs(),
                (result, resultNs) -> recordResult(arrival, result, resultNs - originNs),
                nowNs));
  }

  private void recordResult(Arrival arrival, GroupResult result, long resultOffsetNs) {
    pendingCount--;
    boolean isCommitted = result.status() == GroupStatus.COMMITTED;
    if (isCommitted && resultOffsetNs >= 0 && resultOffsetNs < durationNs) {
      commitCounts[(int) (resultOffsetNs / COUNT_INTERVAL_NS)]++;
    }
    if (arrival.offsetNs() < 0 || !isScored.test(arrival.group())) {
      return;
    }
    offeredCount++;
    String account = NameFormat.ACCOUNT.format(arrival.group().id().account());
    if (scenario.workload().extraAccounts().stream()
        .noneMatch(extra -> extra.account().equals(account))) {
      ordinaryOfferedCount++;
      ordinaryCommitCount += isCommitted ? 1 : 0;
    }
    if (isCommitted) {
      commitLatenciesNs.recordValue(resultOffsetNs - arrival.offsetNs());
    } else if (result.status() == GroupStatus.ABORTED) {
      failuresByCause.merge(result.outcome().abortReason().code().name(), 1, Integer::sum);
    } else {
      refusedCount++;
      failuresByCause.merge(result.detail().replaceFirst("^venue \\S+ ", ""), 1, Integer::sum);
    }
  }

  private void scheduleFault(FaultSpec fault) {
    double endSeconds =
        Objects.requireNonNullElse(fault.untilSeconds(), scenario.durationSeconds());
    double everySeconds = Objects.requireNonNullElse(fault.everySeconds(), endSeconds);
    for (int index = 0; fault.atSeconds() + index * everySeconds < endSeconds; index++) {
      long startNs = originNs + toNs(fault.atSeconds() + index * everySeconds);
      switch (fault.action()) {
        case PAUSE -> {
          double durationMs = fault.durationMs().get(index % fault.durationMs().size());
          selectHost(fault).addPause(startNs, toNs(durationMs / 1_000));
        }
        case KILL -> timeline.scheduleAt(startNs, () -> cluster.killHost(selectHost(fault)));
        case RETRY_STORM -> timeline.scheduleAt(startNs, () -> resendGroups(fault));
        default -> throw new IllegalArgumentException("unsupported action " + fault.action());
      }
    }
  }

  private TimedHost selectHost(FaultSpec fault) {
    String target = fault.target().get(0);
    return cluster.hostsByName.get(
        switch (target) {
          case "seeded_coordinator", "busiest_leader" -> "C0";
          case "random_coordinator" -> "C" + random.nextInt(scenario.cluster().nodeCount());
          case "random_venue" -> "V%02d".formatted(random.nextInt(scenario.cluster().venueCount()));
          case "hot_venue" -> scenario.workload().hotVenue();
          default -> target;
        });
  }

  private void resendGroups(FaultSpec storm) {
    int firstIndex = Math.max(0, sentGroups.size() - storm.groupCount());
    for (int repeat = 0; repeat < storm.repeatCount(); repeat++) {
      for (Group group : sentGroups.subList(firstIndex, sentGroups.size())) {
        cluster.submitClientTask(
            (client, nowNs) -> client.submit(group, SECOND_NS, (result, resultNs) -> {}, nowNs));
      }
    }
  }

  private static long toNs(double seconds) {
    return Math.round(seconds * SECOND_NS);
  }
}
