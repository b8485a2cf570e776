package io.leglock.server.warmup;

import io.leglock.coordinator.CoordinatorLane;
import io.leglock.protocol.metrics.Metrics;
import java.lang.management.CompilationMXBean;
import java.lang.management.ManagementFactory;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Has the JIT compiler compile the leader's code on a node that only follows busy shards, as one
 * does after a restart. Uncompiled code is too slow for their load, so the node defers planned
 * handovers until then. It can still win an election. See journal/failover.md.
 */
public final class FollowerWarmUp implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(FollowerWarmUp.class);

  /** Below this rate, a leader keeps up while its code is compiled. */
  private static final long BUSY_GROUPS_PER_SECOND = 5_000;

  private static final long INTERVAL_MS = 500;
  private static final int GROUPS_PER_ROUND = 3_000;

  /** Enough calls to queue every per-group method for the optimizing compiler. */
  private static final int MIN_ROUND_COUNT = 20;

  private static final int MAX_BUSY_INTERVAL_COUNT = 30;

  /** The warm-up ends when the compilers are busy for less than this share of the time. */
  private static final double MAX_COMPILER_UTILIZATION = 0.5;

  private final List<CoordinatorLane> lanes;
  private final Thread thread = new Thread(this::runUntilCompiled, "warm-up");
  private int roundCount;
  private double compilerUtilization = 1;
  private volatile boolean isClosed;

  private FollowerWarmUp(List<CoordinatorLane> lanes) {
    this.lanes = lanes;
  }

  public static FollowerWarmUp start(List<CoordinatorLane> lanes) {
    FollowerWarmUp warmUp = new FollowerWarmUp(lanes);
    warmUp.thread.setDaemon(true);
    warmUp.thread.start();
    return warmUp;
  }

  private void runUntilCompiled() {
    boolean isBusy = false;
    int busyIntervalCount = 0;
    while (!isClosed && !isCompiled() && busyIntervalCount < MAX_BUSY_INTERVAL_COUNT) {
      long startNs = System.nanoTime();
      long startOutcomeCount = countOutcomes();
      // On a leader, real groups do the same work.
      boolean isNeeded = isBusy && !leadsAnyShard();
      setWarmingUp(isNeeded);
      if (isNeeded) {
        runRounds(startNs);
      } else {
        LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(INTERVAL_MS));
      }
      isBusy =
          (countOutcomes() - startOutcomeCount) * 1e3 / getElapsedMs(startNs)
              >= BUSY_GROUPS_PER_SECOND;
      busyIntervalCount += isBusy ? 1 : 0;
    }
    setWarmingUp(false);
    if (roundCount > 0) {
      LOG.info("warmed up the leader's code with {} groups", roundCount * GROUPS_PER_ROUND);
    }
  }

  private void runRounds(long startNs) {
    long startCompilationMs = getCompilationMs();
    do {
      new CoordinatorWarmUp(new Metrics()).runGroups(GROUPS_PER_ROUND);
      roundCount++;
    } while (roundCount < MIN_ROUND_COUNT && getElapsedMs(startNs) < INTERVAL_MS);
    // One round per interval keeps the methods in the compiler's queue, which drops unused ones.
    LockSupport.parkNanos(startNs + TimeUnit.MILLISECONDS.toNanos(INTERVAL_MS) - System.nanoTime());
    // Smoothed, because the JVM counts a compilation only when it ends.
    double utilization = (getCompilationMs() - startCompilationMs) / getElapsedMs(startNs);
    compilerUtilization = (compilerUtilization + utilization) / 2;
  }

  private boolean isCompiled() {
    return roundCount >= MIN_ROUND_COUNT && compilerUtilization < MAX_COMPILER_UTILIZATION;
  }

  private void setWarmingUp(boolean isWarmingUp) {
    lanes.forEach(lane -> lane.setWarmingUp(isWarmingUp));
  }

  private long countOutcomes() {
    return lanes.stream().mapToLong(CoordinatorLane::getOutcomeCount).sum();
  }

  private boolean leadsAnyShard() {
    return lanes.stream()
        .flatMap(lane -> lane.getShardStatuses().stream())
        .anyMatch(status -> status.leaderNode() == status.node());
  }

  private static double getElapsedMs(long startNs) {
    return (System.nanoTime() - startNs) / 1e6;
  }

  private static long getCompilationMs() {
    CompilationMXBean compiler = ManagementFactory.getCompilationMXBean();
    return compiler == null ? 0 : compiler.getTotalCompilationTime();
  }

  @Override
  public void close() {
    isClosed = true;
    LockSupport.unpark(thread);
  }
}
