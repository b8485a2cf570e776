package io.leglock.storage.disk;

import java.util.concurrent.Executor;

/** Runs disk operations one at a time and in order, outside the actor that submits them. */
public interface BackgroundExecutor extends Executor, AutoCloseable {
  /** Queues {@code task} after {@code delayNs}, unless this executor is closed by then. */
  void executeAfter(long delayNs, Runnable task);

  /** Returns once the tasks that were queued before the call have run. */
  void awaitTasks();

  @Override
  void close();
}
