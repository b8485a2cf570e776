package io.leglock.operations;

import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;

/** Runs one task for each input on threads of its own, and starts the tasks in order. */
public final class ParallelTasks {
  /** The thread count for tasks that compute. */
  public static final int CORE_COUNT = Runtime.getRuntime().availableProcessors();

  /** The thread count for tasks that mostly wait for a shard. */
  public static final int MAX_THREAD_COUNT = 32;

  private ParallelTasks() {}

  /**
   * Returns the results in the order of {@code inputs}. If tasks fail, it interrupts the later
   * ones, waits for them, and throws the error of the first.
   */
  public static <T, R> List<R> mapInputs(List<T> inputs, int threadCount, Function<T, R> task) {
    ExecutorService threads = Executors.newFixedThreadPool(threadCount);
    try {
      List<Future<R>> results =
          inputs.stream().map(input -> threads.submit(() -> task.apply(input))).toList();
      return results.stream().map(ParallelTasks::awaitResult).toList();
    } finally {
      stopThreads(threads);
    }
  }

  /** Like {@link #mapInputs}, for tasks without a result. */
  public static <T> void forEachInput(List<T> inputs, int threadCount, Consumer<T> task) {
    mapInputs(
        inputs,
        threadCount,
        input -> {
          task.accept(input);
          return input;
        });
  }

  /** Runs all {@code tasks} at once, and fails like {@link #mapInputs}. */
  public static void runTasks(Runnable... tasks) {
    forEachInput(List.of(tasks), tasks.length, Runnable::run);
  }

  /** Returns the result of a task, or throws its unchecked exception. */
  public static <R> R awaitResult(Future<R> result) {
    try {
      return result.get();
    } catch (ExecutionException e) {
      if (e.getCause() instanceof RuntimeException cause) {
        throw cause;
      }
      throw new IllegalStateException("a task failed", e);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new ClusterException("interrupted while waiting for a task", e);
    }
  }

  /** Cancels the waiting tasks of {@code threads}, interrupts the others and waits for them. */
  public static void stopThreads(ExecutorService threads) {
    threads.shutdownNow();
    try {
      threads.awaitTermination(Long.MAX_VALUE, TimeUnit.NANOSECONDS);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }
}
