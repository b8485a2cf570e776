package io.leglock.harness.load;

import io.leglock.protocol.actor.Actor;
import io.leglock.protocol.actor.LoopMeter;
import io.leglock.storage.log.MemoryLog;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongConsumer;

/**
 * An event loop in simulated time, on which work takes CPU time. An iteration handles its input,
 * polls the actor, and then writes the output.
 */
final class TimedLoop {
  /** As the transport's budget for client input in a lasting backlog. */
  private static final long REQUEST_NS_PER_ITERATION = 3_000_000;

  private static final long ITERATION_CPU_NS = 20_000;
  private static final long SYNC_NS = 1_200_000;
  private static final long NEVER = Long.MAX_VALUE;

  final MemoryLog log = new MemoryLog();
  final TimedHost host;
  Actor actor;
  boolean isStopped;

  private final Timeline timeline;
  private final LoopMeter loopMeter = new LoopMeter();
  private final ArrayDeque<LongConsumer> tasks = new ArrayDeque<>();
  private final ArrayDeque<LongConsumer> requests = new ArrayDeque<>();
  private List<Runnable> output = new ArrayList<>();
  private long clockNs;
  private long nextRunNs = NEVER;
  private boolean isRunning;
  private boolean isSyncing;

  TimedLoop(Timeline timeline, TimedHost host) {
    this.timeline = timeline;
    this.host = host;
    this.clockNs = timeline.getNowNs();
  }

  /** Returns the thread's time, which runs ahead of the timeline's within an iteration. */
  long getClockNs() {
    return clockNs;
  }

  void consumeCpu(long cpuNs) {
    if (cpuNs > 0) {
      clockNs = host.computeEndNs(clockNs, cpuNs);
    }
  }

  void submitTask(boolean isClientRequest, LongConsumer task) {
    (isClientRequest ? requests : tasks).add(task);
    scheduleRun(timeline.getNowNs() + host.wakeUpNs);
  }

  /** Runs {@code write} at the end of the current iteration. */
  void addOutput(Runnable write) {
    output.add(write);
  }

  private void scheduleRun(long earliestNs) {
    if (isRunning || earliestNs >= nextRunNs) {
      return;
    }
    long runNs = host.computeEndNs(earliestNs, 0);
    if (runNs < nextRunNs) {
      nextRunNs = runNs;
      timeline.scheduleAt(runNs, this::runIteration);
    }
  }

  private void runIteration() {
    if (isStopped || timeline.getNowNs() != nextRunNs) {
      return;
    }
    isRunning = true;
    nextRunNs = NEVER;
    clockNs = timeline.getNowNs();
    loopMeter.onEvent(clockNs);
    while (!tasks.isEmpty()) {
      tasks.remove().accept(clockNs);
    }
    long requestsEndNs = clockNs + REQUEST_NS_PER_ITERATION;
    while (clockNs < requestsEndNs && !requests.isEmpty()) {
      requests.remove().accept(clockNs);
    }
    actor.onInputEnd(clockNs);
    writeOutput();
    long deadlineNs = actor.poll(clockNs);
    consumeCpu(ITERATION_CPU_NS);
    writeOutput();
    actor.onStandingDelay(loopMeter.finishIteration(clockNs));
    timeline.scheduleAt(clockNs, () -> finishIteration(deadlineNs));
  }

  private void writeOutput() {
    List<Runnable> writes = output;
    if (!writes.isEmpty()) {
      output = new ArrayList<>();
      timeline.scheduleAt(clockNs, () -> writes.forEach(Runnable::run));
    }
  }

  private void finishIteration(long deadlineNs) {
    isRunning = false;
    startSync();
    if (!tasks.isEmpty() || !requests.isEmpty() || deadlineNs <= timeline.getNowNs()) {
      scheduleRun(timeline.getNowNs());
    } else if (deadlineNs != Actor.NO_DEADLINE) {
      scheduleRun(deadlineNs + host.wakeUpNs);
    }
  }

  private void startSync() {
    Runnable completion = isSyncing ? null : log.startSync();
    if (completion != null) {
      isSyncing = true;
      timeline.scheduleAt(
          timeline.getNowNs() + SYNC_NS,
          () ->
              submitTask(
                  /* isClientRequest= */ false,
                  nowNs -> {
                    completion.run();
                    isSyncing = false;
                  }));
    }
  }
}
