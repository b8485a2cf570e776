package io.leglock.checker.partition;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;

/** Runs numbered tasks, in ascending order, on one thread for each core. */
public final class Workers {
  /** A worker holds up to 4 MiB of blocks and its open locks, so a small heap gets few of them. */
  private static final long HEAP_BYTES_PER_WORKER = 32L << 20;

  public static final int COUNT =
      (int)
          Math.max(
              1,
              Math.min(
                  Runtime.getRuntime().availableProcessors(),
                  Runtime.getRuntime().maxMemory() / HEAP_BYTES_PER_WORKER));

  /** One task. Calls with the same {@code worker} never overlap. */
  public interface Task {
    void run(int worker, int taskIndex) throws IOException, InterruptedException;
  }

  private Workers() {}

  /** Returns once every task has ended. After a failure no task starts, and it is rethrown. */
  public static void runTasks(int taskCount, Task task) throws IOException {
    AtomicInteger nextTask = new AtomicInteger();
    List<Callable<Boolean>> loops =
        IntStream.range(0, Math.min(COUNT, taskCount))
            .<Callable<Boolean>>mapToObj(
                worker ->
                    () -> {
                      try {
                        for (int index = nextTask.getAndIncrement();
                            index < taskCount;
                            index = nextTask.getAndIncrement()) {
                          task.run(worker, index);
                        }
                        return true;
                      } finally {
                        nextTask.set(taskCount);
                      }
                    })
            .toList();
    ExecutorService executor = Executors.newCachedThreadPool();
    try {
      for (Future<Boolean> loop : executor.invokeAll(loops)) {
        loop.get();
      }
    } catch (InterruptedException e) {
      throw toIoException(e);
    } catch (ExecutionException e) {
      throw toIoException(Objects.requireNonNull(e.getCause()));
    } finally {
      executor.shutdownNow();
    }
  }

  /** Unwraps or wraps the failure of a task, and keeps the interrupt status. */
  public static IOException toIoException(Throwable failure) {
    if (failure instanceof InterruptedException) {
      Thread.currentThread().interrupt();
    }
    Throwable cause = failure instanceof UncheckedIOException ? failure.getCause() : failure;
    return cause instanceof IOException ioException ? ioException : new IOException(failure);
  }
}
