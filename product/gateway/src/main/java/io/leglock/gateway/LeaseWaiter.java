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

  private record Waiter(long startNs, long timeoutNs, CompletableFuture<Duration> result) {}

  private final PolicySource policy;

  /** A poll is scheduled if and only if this list is not empty. */
  private final List<Waiter> waiters = new ArrayList<>();

  public LeaseWaiter(PolicySource policy) {
    this.policy = policy;
  }

  /**
   * Completes with the duration of the wait, once the node has a lease or {@code timeout} has
   * passed, or at once if too many wait. The caller must then check the lease and its token.
   */
  public CompletableFuture<Duration> awaitLease(Duration timeout) {
    return policy.hasLease()
        ? CompletableFuture.completedFuture(Duration.ZERO)
        : addWaiter(timeout);
  }

  private synchronized CompletableFuture<Duration> addWaiter(Duration timeout) {
    if (waiters.size() >= MAX_WAITER_COUNT) {
      return CompletableFuture.completedFuture(Duration.ZERO);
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
      waiter.result().complete(Duration.ofNanos(System.nanoTime() - waiter.startNs()));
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

  /** Returns what is left of {@code timeout} after {@code waitDuration}. */
  public static Duration subtractWait(Duration timeout, Duration waitDuration) {
    return waitDuration.compareTo(timeout) < 0 ? timeout.minus(waitDuration) : Duration.ZERO;
  }
}
