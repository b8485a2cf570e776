package io.leglock.storage.disk;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.TimeUnit;

/** The production {@link BackgroundExecutor}: one daemon thread. */
public final class BackgroundThread implements BackgroundExecutor {
  private final ScheduledThreadPoolExecutor executor;

  public BackgroundThread(String threadName) {
    executor =
        new ScheduledThreadPoolExecutor(
            1,
            runnable -> {
              Thread thread = new Thread(runnable, threadName);
              thread.setDaemon(true);
              return thread;
            });
    executor.setExecuteExistingDelayedTasksAfterShutdownPolicy(false);
  }

  @Override
  public void execute(Runnable task) {
    executor.execute(task);
  }

  @Override
  @SuppressWarnings("FutureReturnValueIgnored") // A task records its own failure.
  public synchronized void executeAfter(long delayNs, Runnable task) {
    if (!executor.isShutdown()) {
      executor.schedule(task, delayNs, TimeUnit.NANOSECONDS);
    }
  }

  @Override
  public void awaitTasks() {
    CompletableFuture.runAsync(() -> {}, executor).join();
  }

  @Override
  public synchronized void close() {
    executor.shutdown();
  }
}
