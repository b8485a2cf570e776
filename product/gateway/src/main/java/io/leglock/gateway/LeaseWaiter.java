package io.leglock.gateway;

import io.leglock.protocol.access.PolicySource;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;

/** Holds submissions while the node has no config lease, as after a pause. It is thread-safe. */
public final class LeaseWaiter {
  private static final int MAX_WAITER_COUNT = 8_192;
  private static final Executor POLL_EXECUTOR =
      CompletableFuture.delayedExecutor(10, TimeUnit.MILLISECONDS, Runnable::run);

  private record Waiter(long startNs, long timeoutNs, CompletableFuture<Void> result) {}

  private final PolicySource policy;

  /** A poll is scheduled if and only if this list is not empty. */
  private final List<Waiter> waiters = new ArrayList<>();

  public LeaseWaiter(PolicySource policy) {
    this.policy = policy;
  }

  /**
   * Completes once the node has a lease or {@code timeout} has passed, or at once if too many wait.
   * The caller must then check the lease and its token.
   */
  public CompletableFuture<Void> awaitLease(Duration timeout) {
    return policy.hasLease() ? CompletableFuture.completedFuture(null) : addWaiter(timeout);
  }

  private synchronized CompletableFuture<Void> addWaiter(Duration timeout) {
    if (waiters.size() >= MAX_WAITER_COUNT) {
      return CompletableFuture.completedFuture(null);
    }
    if (waiters.isEmpty()) {
      POLL_EXECUTOR.execute(this::pollLease);
    }
    Waiter waiter = new Waiter(System.nanoTime(), timeout.toNanos(), new CompletableFuture<>());
    waiters.add(waiter);
    return waiter.result();
  }

  private void pollLease() {
    for (Waiter waiter : removeFinishedWaiters()) {
      waiter.result().complete(null);
    }
  }

  private synchronized List<Waiter> removeFinishedWaiters() {
    boolean hasLease = policy.hasLease();
    long nowNs = System.nanoTime();
    List<Waiter> finishedWaiters = new ArrayList<>();
    waiters.removeIf(
        waiter ->
            (hasLease || nowNs - waiter.startNs() >= waiter.timeoutNs())
                && finishedWaiters.add(waiter));
    if (!waiters.isEmpty()) {
      POLL_EXECUTOR.execute(this::pollLease);
    }
    return finishedWaiters;
  }
}
