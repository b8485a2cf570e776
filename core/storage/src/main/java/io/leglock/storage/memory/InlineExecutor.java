package io.leglock.storage.memory;

import io.leglock.storage.disk.BackgroundExecutor;

/** Runs each task at once, on the caller's thread. No time passes, so no delayed task runs. */
public final class InlineExecutor implements BackgroundExecutor {
  @Override
  public void execute(Runnable task) {
    task.run();
  }

  @Override
  public void executeAfter(long delayNs, Runnable task) {}

  @Override
  public void awaitTasks() {}

  @Override
  public void close() {}
}
