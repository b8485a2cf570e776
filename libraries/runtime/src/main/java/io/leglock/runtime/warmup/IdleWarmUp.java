package io.leglock.runtime.warmup;

import io.leglock.protocol.actor.Address;
import io.leglock.transport.TlsSettings;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.management.CompilationMXBean;
import java.lang.management.ManagementFactory;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Has the JIT compile a server's normal path while it listens but has no groups yet. The server
 * reports that it is not ready meanwhile, but serves groups, and the first one ends the warm-up. So
 * it does not lengthen the outage of a server that restarts under load.
 */
public final class IdleWarmUp implements AutoCloseable {
  /** How often a round runs the code of one poll, and that of one socket write. */
  public static final int ITERATIONS_PER_ROUND = 200;

  private static final Logger LOG = LoggerFactory.getLogger(IdleWarmUp.class);

  /** The launcher's C2 threshold is 15,000 invocations. */
  private static final int MIN_ROUND_COUNT = 18_000 / ITERATIONS_PER_ROUND;

  private static final long TIMEOUT_NS = TimeUnit.SECONDS.toNanos(20);

  /** The JVM drops a queued method that has not run for 50 ms, so slower rounds go on. */
  private static final long SLOW_ROUND_INTERVAL_MS = 20;

  private static final int SLOW_ROUNDS_PER_CHECK = 10;
  private static final long MAX_IDLE_COMPILATION_MS = 40;

  /** Opens the throwaway sockets. */
  public interface SocketFactory {
    SocketWarmUp openSockets() throws IOException;
  }

  private final SocketFactory socketFactory;
  private final BooleanSupplier hasTraffic;
  private volatile @Nullable Runnable protocolRound;
  private volatile boolean isRunning;
  private volatile boolean isClosed;
  private long deadlineNs;

  /** {@code self} is a venue or a node's first lane, and {@code tls} has its certificate. */
  public IdleWarmUp(Address self, @Nullable TlsSettings tls, BooleanSupplier hasTraffic) {
    this(() -> SocketWarmUp.openForNode(self, tls), hasTraffic);
  }

  public IdleWarmUp(SocketFactory socketFactory, BooleanSupplier hasTraffic) {
    this.socketFactory = socketFactory;
    this.hasTraffic = hasTraffic;
  }

  /**
   * Turns the warm-up on. It repeats {@code protocolRound} beside traffic on throwaway sockets, on
   * other threads, for several seconds of CPU time. It is off by default, because light traffic
   * gains little; see journal/batch-venue.md.
   *
   * @param protocolRound must share no state with the real server
   */
  public void enable(Runnable protocolRound) {
    this.protocolRound = protocolRound;
  }

  /** Begins once {@code isIdle} holds, so that it takes no CPU from a cluster's recovery. */
  public void startIfEnabled(BooleanSupplier isIdle) {
    Runnable round = protocolRound;
    if (round != null) {
      isRunning = true;
      Thread thread = new Thread(() -> runWhenIdle(round, isIdle), "idle-warm-up");
      thread.setDaemon(true);
      thread.start();
    }
  }

  public Optional<String> findWaitReason() {
    return isRunning ? Optional.of("warms up before its first group") : Optional.empty();
  }

  @Override
  public void close() {
    isClosed = true;
  }

  private void runWhenIdle(Runnable round, BooleanSupplier isIdle) {
    try {
      while (!isCancelled() && !isIdle.getAsBoolean()) {
        Thread.sleep(SLOW_ROUND_INTERVAL_MS);
      }
      if (!isCancelled()) {
        runWarmUp(round);
      }
    } catch (IOException | UncheckedIOException | InterruptedException e) {
      LOG.warn("the warm-up failed, so the first groups may be slow: {}", e.toString());
    } finally {
      isRunning = false;
    }
  }

  private void runWarmUp(Runnable round) throws IOException, InterruptedException {
    long startNs = System.nanoTime();
    deadlineNs = startNs + TIMEOUT_NS;
    try (SocketWarmUp sockets = socketFactory.openSockets()) {
      boolean isComplete =
          runRounds(round, sockets, MIN_ROUND_COUNT, /* intervalMs= */ 0)
              && awaitIdleCompiler(round, sockets);
      LOG.info(
          "the warm-up {} after {} ms",
          isComplete ? "finished" : "stopped early",
          TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNs));
    }
  }

  private boolean isCancelled() {
    return isClosed || hasTraffic.getAsBoolean();
  }

  private boolean awaitIdleCompiler(Runnable round, SocketWarmUp sockets)
      throws InterruptedException {
    CompilationMXBean compiler = ManagementFactory.getCompilationMXBean();
    while (compiler != null && compiler.isCompilationTimeMonitoringSupported()) {
      long previousMs = compiler.getTotalCompilationTime();
      if (!runRounds(round, sockets, SLOW_ROUNDS_PER_CHECK, SLOW_ROUND_INTERVAL_MS)) {
        return false;
      }
      if (compiler.getTotalCompilationTime() - previousMs <= MAX_IDLE_COMPILATION_MS) {
        break;
      }
    }
    return true;
  }

  /** Returns false if the warm-up must end. */
  private boolean runRounds(Runnable round, SocketWarmUp sockets, int roundCount, long intervalMs)
      throws InterruptedException {
    for (int index = 0; index < roundCount; index++) {
      if (isCancelled()) {
        return false;
      }
      sockets.startRound(ITERATIONS_PER_ROUND);
      round.run();
      long timeoutNs = deadlineNs - System.nanoTime();
      if (timeoutNs <= 0 || !sockets.awaitRound(timeoutNs)) {
        return false;
      }
      Thread.sleep(intervalMs);
    }
    return true;
  }
}
