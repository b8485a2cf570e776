package io.leglock.simulation.runtime;

import io.leglock.storage.disk.BackgroundExecutor;
import java.util.ArrayDeque;
import java.util.Queue;

/** A background thread of a process, each of whose tasks takes as long as one sync. */
public final class SimulatedExecutor implements BackgroundExecutor {
  private final SimulatedProcess process;
  private final Queue<Runnable> tasks = new ArrayDeque<>();
  private boolean isScheduled;

  public SimulatedExecutor(SimulatedProcess process) {
    this.process = process;
  }

  @Override
  public void execute(Runnable task) {
    tasks.add(task);
    scheduleNextTask();
  }

  @Override
  public void executeAfter(long delayNs, Runnable task) {
    process.scheduleUnlessStopped(delayNs, () -> execute(task));
  }

  @Override
  public void awaitTasks() {
    while (!tasks.isEmpty()) {
      tasks.remove().run();
    }
  }

  /** Does nothing, because a simulated process ends only by a crash, which cancels its tasks. */
  @Override
  public void close() {}

  private void scheduleNextTask() {
    if (isScheduled || tasks.isEmpty()) {
      return;
    }
    isScheduled = true;
    process.scheduleDiskOperation(
        () -> {
          isScheduled = false;
          if (!tasks.isEmpty()) {
            tasks.remove().run();
          }
          scheduleNextTask();
        });
  }
}
