package io.leglock.simulation;

import io.leglock.simulation.runtime.Violation;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongFunction;
import java.util.stream.Stream;

/** The {@code seedCount} seeds from {@code firstSeed}. */
record SeedRange(long firstSeed, long seedCount) {
  /**
   * The totals of a range, which do not depend on the order of its runs.
   *
   * @param traceHash the sum of the trace hashes
   */
  record Summary(long traceHash, Map<String, Long> counts, Map<Long, Violation> violationsBySeed) {}

  /** Applies {@code runner} to every seed, on {@code threadCount} threads. */
  Summary runSeeds(int threadCount, LongFunction<RunResult> runner) {
    AtomicLong nextIndex = new AtomicLong();
    AtomicLong traceHash = new AtomicLong();
    Map<String, Long> counts = new ConcurrentHashMap<>();
    Map<Long, Violation> violations = new ConcurrentHashMap<>();
    Runnable worker =
        () -> {
          for (long index = nextIndex.getAndIncrement();
              index < seedCount;
              index = nextIndex.getAndIncrement()) {
            RunResult result = runner.apply(firstSeed + index);
            traceHash.addAndGet(result.traceHash());
            result.counts().forEach((name, count) -> counts.merge(name, count, Long::sum));
            if (result.violation() != null) {
              violations.put(result.seed(), result.violation());
            }
          }
        };
    Stream.generate(() -> CompletableFuture.runAsync(worker, task -> new Thread(task).start()))
        .limit(threadCount)
        .toList()
        .forEach(CompletableFuture::join);
    return new Summary(traceHash.get(), new TreeMap<>(counts), new TreeMap<>(violations));
  }
}
