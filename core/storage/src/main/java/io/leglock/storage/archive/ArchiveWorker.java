package io.leglock.storage.archive;

import io.leglock.storage.disk.BackgroundExecutor;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/** Runs background tasks in order, and none after any worker of its store has failed. */
final class ArchiveWorker implements AutoCloseable {
  /** A disk operation. */
  interface Task {
    void run() throws IOException;
  }

  /** A part of a long disk operation. */
  interface Step {
    /** Returns false if there was nothing to do. */
    boolean tryAdvance() throws IOException;
  }

  private static final long IDLE_DELAY_NS = TimeUnit.SECONDS.toNanos(1);

  private final BackgroundExecutor executor;
  private final AtomicReference<@Nullable Runnable> pendingProbe = new AtomicReference<>();
  private final AtomicReference<@Nullable RuntimeException> failure;

  ArchiveWorker(BackgroundExecutor executor, AtomicReference<@Nullable RuntimeException> failure) {
    this.executor = executor;
    this.failure = failure;
  }

  /** Queues {@code task}. Each archive bounds what it queues. */
  void submitTask(Task task) {
    executor.execute(() -> runTask(task));
  }

  /** Runs {@code probe} before the next task, so a long queue does not delay it. One can wait. */
  void runProbe(Runnable probe) {
    pendingProbe.set(probe);
    submitTask(() -> {});
  }

  void repeatEverySecond(Task task) {
    repeatSteps(
        () -> {
          task.run();
          return false;
        },
        IDLE_DELAY_NS);
  }

  /** Repeats {@code step}: after {@code stepDelayNs} if it advanced, and otherwise after 1 s. */
  void repeatSteps(Step step, long stepDelayNs) {
    scheduleStep(IDLE_DELAY_NS, step, stepDelayNs);
  }

  /** Waits for the tasks that were submitted before the call. */
  void awaitTasks() {
    executor.awaitTasks();
  }

  @Override
  public void close() {
    executor.close();
  }

  private void scheduleStep(long delayNs, Step step, long stepDelayNs) {
    Task task =
        () -> scheduleStep(step.tryAdvance() ? stepDelayNs : IDLE_DELAY_NS, step, stepDelayNs);
    executor.executeAfter(delayNs, () -> runTask(task));
  }

  private void runTask(Task task) {
    Runnable probe = pendingProbe.getAndSet(null);
    if (probe != null) {
      probe.run();
    }
    try {
      if (failure.get() == null) {
        task.run();
      }
    } catch (RuntimeException e) {
      failure.compareAndSet(null, e);
    } catch (IOException | Error e) {
      failure.compareAndSet(
          null, new UncheckedIOException(new IOException("cannot write the archive: " + e, e)));
    }
  }
}
