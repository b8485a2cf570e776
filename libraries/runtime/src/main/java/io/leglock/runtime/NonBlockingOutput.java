package io.leglock.runtime;

import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.OutputStream;
import java.io.PrintStream;
import java.time.Duration;
import java.util.Arrays;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Writes on a thread of its own, so that a full pipe or a hung disk behind stderr stops no actor.
 * It drops what exceeds its buffer, and then says so.
 */
final class NonBlockingOutput extends OutputStream {
  static final int MAX_QUEUED_BYTES = 1 << 20;

  /** Keeps a message ahead of its effects. It is well below the failure timeout of a lane. */
  private static final Duration WRITE_TIMEOUT = Duration.ofMillis(10);

  private static final Duration DRAIN_TIMEOUT = Duration.ofSeconds(1);

  private final PrintStream target;
  private final Executor writer =
      Executors.newSingleThreadExecutor(new DefaultThreadFactory("stderr", true));
  private final AtomicInteger queuedBytes = new AtomicInteger();
  private long droppedBytes;

  NonBlockingOutput(PrintStream target) {
    this.target = target;
  }

  @Override
  public void write(int value) {
    write(new byte[] {(byte) value}, 0, 1);
  }

  @Override
  public synchronized void write(byte[] bytes, int offset, int length) {
    if (queuedBytes.get() + length > MAX_QUEUED_BYTES) {
      droppedBytes += length;
      return;
    }
    byte[] copy = Arrays.copyOfRange(bytes, offset, offset + length);
    long precedingDroppedBytes = droppedBytes;
    droppedBytes = 0;
    boolean wasIdle = queuedBytes.getAndAdd(length) == 0;
    writer.execute(() -> writeToTarget(precedingDroppedBytes, copy));
    if (wasIdle) {
      awaitWrites(WRITE_TIMEOUT);
    }
  }

  /** Call it before the JVM ends. */
  void drainQueue() {
    awaitWrites(DRAIN_TIMEOUT);
  }

  private void writeToTarget(long precedingDroppedBytes, byte[] bytes) {
    if (precedingDroppedBytes > 0) {
      target.printf(
          "%nleglock: dropped %d bytes while stderr was blocked%n", precedingDroppedBytes);
    }
    target.write(bytes, 0, bytes.length);
    target.flush();
    queuedBytes.addAndGet(-bytes.length);
  }

  private void awaitWrites(Duration timeout) {
    CompletableFuture.supplyAsync(() -> true, writer)
        .completeOnTimeout(false, timeout.toNanos(), TimeUnit.NANOSECONDS)
        .join();
  }
}
