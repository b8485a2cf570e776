package io.leglock.harness.load;

import static io.leglock.protocol.validation.FieldChecks.requireRange;

import io.leglock.harness.scenario.Scenario;
import io.leglock.harness.scenario.Workload;
import io.leglock.protocol.group.GroupId;
import java.time.Instant;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The part of a scenario's load that one process offers: share {@code shareIndex} of {@code
 * shareCount} equal ones.
 *
 * @param trace replaces the scenario's workload after the warm-up
 */
public record LoadPlan(Scenario scenario, @Nullable Trace trace, int shareIndex, int shareCount) {
  private static final double GROUP_RATE_PER_THREAD = 80_000;

  /** Nearly every group of separate clients costs a write and a read of its own. */
  private static final double UNBATCHED_GROUP_RATE_PER_THREAD = 20_000;

  private static final int MAX_THREAD_COUNT = 12;

  public LoadPlan {
    requireRange("share count", shareCount, 1, 4_096);
    requireRange("share index", shareIndex, 0, shareCount - 1);
    if (scenario.workload().clientPerAccount()) {
      requireRange(
          "workload.accountCount",
          scenario.workload().accountCount(),
          shareCount,
          Integer.MAX_VALUE);
    }
  }

  public RunClock createClock(Instant warmUpStart) {
    return RunClock.ofOrigin(warmUpStart.plusNanos(RunClock.toNanos(scenario.warmUpSeconds())));
  }

  /** Depends on the scenario alone, so that a seed gives the same groups on every machine. */
  int getThreadCount() {
    Workload workload = scenario.workload();
    if (workload.clientPerAccount()) {
      return Math.min(
          workload.accountCount() / shareCount, selectThreadCount(UNBATCHED_GROUP_RATE_PER_THREAD));
    }
    return workload.clientCount() == null
        ? selectThreadCount(GROUP_RATE_PER_THREAD)
        : Math.min(
            getClientCount(), Objects.requireNonNullElse(workload.threadCount(), MAX_THREAD_COUNT));
  }

  private int selectThreadCount(double ratePerThread) {
    double rate = scenario.workload().getPeakRate() / shareCount;
    return Objects.requireNonNullElse(
        scenario.workload().threadCount(),
        (int) Math.min(MAX_THREAD_COUNT, Math.ceil(rate / ratePerThread)));
  }

  /** Returns the clients of one share, if they use all accounts. */
  private int getClientCount() {
    Integer clientCount = scenario.workload().clientCount();
    return clientCount == null ? getThreadCount() : (clientCount + shareCount - 1) / shareCount;
  }

  /** Returns the number of load threads in all shares. */
  int getTotalThreadCount() {
    return shareCount * getThreadCount();
  }

  /** Returns the threads of this share, which are numbered across all shares. */
  IntStream streamThreads() {
    return IntStream.range(shareIndex * getThreadCount(), (shareIndex + 1) * getThreadCount());
  }

  /**
   * Returns the numbers of the clients of {@code thread} in ascending order. With {@code
   * clientPerAccount}, they are its accounts.
   */
  int[] listClients(int thread) {
    int threadCount = getTotalThreadCount();
    return scenario.workload().clientPerAccount()
        ? AccountShare.divideAccounts(scenario.workload().accountCount(), threadCount)[thread]
        : IntStream.iterate(
                thread % getThreadCount(),
                index -> index < getClientCount(),
                index -> index + getThreadCount())
            .map(index -> thread / getThreadCount() * getClientCount() + index)
            .toArray();
  }

  /** Returns a client number that {@link #listClients} never returns. */
  int getStormClient(int thread) {
    return thread
        + (scenario.workload().clientPerAccount()
            ? scenario.workload().accountCount()
            : shareCount * getClientCount());
  }

  /** Returns one thread's part of {@code count}, rounded up. */
  int divideAmongThreads(int count) {
    return (count + getTotalThreadCount() - 1) / getTotalThreadCount();
  }

  SplittableRandom createRandom(int thread) {
    SplittableRandom root = new SplittableRandom(scenario.seed());
    for (int skipped = 0; skipped < thread; skipped++) {
      root.split();
    }
    return root.split();
  }

  /** Returns the arrivals of one load thread, as consecutive phases. */
  List<Iterator<Arrival>> createPhases(int thread, SplittableRandom random) {
    long endOffsetNs = RunClock.toNanos(scenario.durationSeconds());
    Workload workload = scenario.workload();
    int[] clients = listClients(thread);
    int threadCount = getTotalThreadCount();
    // A trace is split by ID or account, so that the repetitions of an ID keep their order.
    Predicate<GroupId> isInShare =
        workload.clientPerAccount()
            ? id -> Arrays.binarySearch(clients, id.account()) >= 0
            : id -> Math.floorMod(id.hashCode(), threadCount) == thread;
    PoissonArrivals generated =
        new PoissonArrivals(
            workload,
            scenario.cluster().venueCount(),
            workload.clientPerAccount()
                ? AccountShare.ofAccounts(workload, clients)
                : AccountShare.ofFraction(
                    workload, (double) clients.length / (shareCount * getClientCount())),
            RunClock.toNanos(scenario.warmUpSeconds()),
            trace == null ? endOffsetNs : 0,
            random);
    return trace == null
        ? List.of(generated)
        : List.of(generated, trace.selectShare(isInShare, endOffsetNs));
  }
}
