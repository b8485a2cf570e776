package io.leglock.harness.load;

import static io.leglock.protocol.validation.FieldChecks.requireRange;

import io.leglock.harness.scenario.Scenario;
import java.time.Instant;
import java.util.Iterator;
import java.util.List;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;

/**
 * The part of a scenario's load that one process offers: share {@code shareIndex} of {@code
 * shareCount} equal ones.
 *
 * @param trace replaces the scenario's workload after the warm-up
 */
public record LoadPlan(Scenario scenario, @Nullable Trace trace, int shareIndex, int shareCount) {
  private static final double GROUP_RATE_PER_THREAD = 80_000;
  private static final int MAX_THREAD_COUNT = 8;

  public LoadPlan {
    requireRange("share count", shareCount, 1, 4_096);
    requireRange("share index", shareIndex, 0, shareCount - 1);
  }

  public RunClock createClock(Instant warmUpStart) {
    return RunClock.ofOrigin(warmUpStart.plusNanos(RunClock.toNanos(scenario.warmUpSeconds())));
  }

  /** Depends on the scenario alone, so that a seed gives the same groups on every machine. */
  int getThreadCount() {
    Integer clientCount = scenario.workload().clientCount();
    if (clientCount != null) {
      return (clientCount + shareCount - 1) / shareCount;
    }
    double rate = scenario.workload().getPeakRate() / shareCount;
    return (int) Math.min(MAX_THREAD_COUNT, Math.ceil(rate / GROUP_RATE_PER_THREAD));
  }

  /** Returns the number of load threads in all shares. */
  int getClientCount() {
    return shareCount * getThreadCount();
  }

  /** Returns one thread's part of {@code count}, rounded up. */
  int divideAmongClients(int count) {
    return (count + getClientCount() - 1) / getClientCount();
  }

  SplittableRandom createRandom(int client) {
    SplittableRandom root = new SplittableRandom(scenario.seed());
    for (int skipped = 0; skipped < client; skipped++) {
      root.split();
    }
    return root.split();
  }

  /** Returns the arrivals of one load thread, as consecutive phases. */
  List<Iterator<Arrival>> createPhases(int client, SplittableRandom random) {
    long endOffsetNs = RunClock.toNanos(scenario.durationSeconds());
    PoissonArrivals generated =
        new PoissonArrivals(
            scenario.workload(),
            scenario.cluster().venueCount(),
            1.0 / getClientCount(),
            RunClock.toNanos(scenario.warmUpSeconds()),
            trace == null ? endOffsetNs : 0,
            random);
    return trace == null
        ? List.of(generated)
        : List.of(generated, trace.selectShare(client, getClientCount(), endOffsetNs));
  }
}
