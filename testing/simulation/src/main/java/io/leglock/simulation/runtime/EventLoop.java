package io.leglock.simulation.runtime;

import static io.leglock.simulation.runtime.Scheduler.MICROSECOND_NS;

import io.leglock.protocol.actor.Actor;
import io.leglock.protocol.actor.Address;
import java.util.ArrayDeque;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** Runs one actor as its production host does: a batch of events, a poll, and syncs behind it. */
public final class EventLoop {
  /** Storage whose syncs take simulated time. */
  public interface Disk {
    /** Starts a sync and returns the action that completes it, or null if nothing is pending. */
    @Nullable Runnable startSync();
  }

  private static final long MAX_WAKE_UP_NS = 200 * MICROSECOND_NS;
  private static final long MIN_POLL_INTERVAL_NS = 20 * MICROSECOND_NS;
  private static final long NEVER = Long.MAX_VALUE;

  final Address address;
  final Actor actor;

  private final SimulatedProcess process;
  private final Scheduler scheduler;
  private final SeededRandom random;
  private final Disk disk;
  private final ArrayDeque<LongConsumer> tasks = new ArrayDeque<>();
  private long nextRunNs = NEVER;
  private boolean isSyncing;
  private boolean isStopped;

  public EventLoop(SimulatedProcess process, Address address, Actor actor, Disk disk) {
    this.process = process;
    this.address = address;
    this.actor = actor;
    this.disk = disk;
    scheduler = process.context.scheduler();
    random = process.context.random();
  }

  void submitTask(LongConsumer task) {
    tasks.add(task);
    if (tasks.size() == 1) {
      wakeUp();
    }
  }

  void wakeUp() {
    scheduleRun(random.nextLong(MAX_WAKE_UP_NS));
  }

  void stopLoop() {
    isStopped = true;
  }

  private void scheduleRun(long delayNs) {
    long runNs = Math.max(scheduler.getNowNs() + delayNs, process.getPauseEndNs());
    if (runNs < nextRunNs) {
      nextRunNs = runNs;
      scheduler.scheduleAfter(runNs - scheduler.getNowNs(), this::onTimer);
    }
  }

  private void onTimer() {
    if (isStopped || scheduler.getNowNs() != nextRunNs) {
      return;
    }
    nextRunNs = NEVER;
    if (scheduler.getNowNs() < process.getPauseEndNs()) {
      wakeUp();
    } else {
      process.runProductCode(this::runBatch);
    }
  }

  private void runBatch() {
    long nowNs = process.getClock().getNowNs();
    while (!tasks.isEmpty()) {
      tasks.remove().accept(nowNs);
    }
    actor.onInputEnd(nowNs);
    long deadlineNs = actor.poll(nowNs);
    if (deadlineNs != Actor.NO_DEADLINE) {
      scheduleRun(Math.max(MIN_POLL_INTERVAL_NS, process.getClock().toDelayNs(deadlineNs)));
    }
    startSync();
  }

  private void startSync() {
    Runnable completion = isSyncing ? null : disk.startSync();
    if (completion != null) {
      isSyncing = true;
      process.scheduleDiskOperation(
          () -> {
            completion.run();
            isSyncing = false;
            startSync();
            wakeUp();
          });
    }
  }
}
