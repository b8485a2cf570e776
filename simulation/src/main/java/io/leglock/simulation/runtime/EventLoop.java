package io.leglock.simulation.runtime;

import static io.leglock.simulation.runtime.Scheduler.MICROSECOND_NS;
import static io.leglock.simulation.runtime.Scheduler.MILLISECOND_NS;

import io.leglock.protocol.actor.Actor;
import io.leglock.protocol.actor.Address;
import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.List;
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
  private final List<Disk> disks;
  private final BitSet syncingDisks = new BitSet();
  private final ArrayDeque<LongConsumer> tasks = new ArrayDeque<>();
  private long nextRunNs = NEVER;
  private boolean isStopped;

  public EventLoop(SimulatedProcess process, Address address, Actor actor, List<Disk> disks) {
    this.process = process;
    this.address = address;
    this.actor = actor;
    this.disks = disks;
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

  boolean isDiskIdle() {
    return syncingDisks.isEmpty();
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
    for (int diskIndex = 0; diskIndex < disks.size(); diskIndex++) {
      startSync(diskIndex);
    }
  }

  private void startSync(int diskIndex) {
    Runnable completion = syncingDisks.get(diskIndex) ? null : disks.get(diskIndex).startSync();
    if (completion != null) {
      syncingDisks.set(diskIndex);
      scheduleCompletion(diskIndex, completion);
    }
  }

  private void scheduleCompletion(int diskIndex, Runnable completion) {
    scheduler.scheduleAfter(
        process.getSyncDelayNs() + random.nextLong(100 * MICROSECOND_NS, 3 * MILLISECOND_NS),
        () -> {
          if (isStopped) {
            return;
          }
          if (process.isDiskStalled()) {
            scheduleCompletion(diskIndex, completion);
            return;
          }
          process.runProductCode(completion);
          syncingDisks.clear(diskIndex);
          startSync(diskIndex);
          wakeUp();
        });
  }
}
