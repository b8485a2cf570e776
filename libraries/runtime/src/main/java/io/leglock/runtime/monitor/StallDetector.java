package io.leglock.runtime.monitor;

import io.leglock.storage.log.DurableLog;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/** Detects that a log's writes, or the thread of the actor that owns the log, make no progress. */
final class StallDetector {
  /** With one probe a second. Counting probes, not time, ignores a pause of the whole process. */
  static final int MAX_FAILED_PROBES = 5;

  private final @Nullable DurableLog log;
  private final Executor actorThread;
  private final AtomicInteger probesSinceProgress = new AtomicInteger();
  private volatile boolean isProbeQueued;
  private long lastDurablePosition;

  /** With a null {@code log}, it probes only the thread. */
  StallDetector(@Nullable DurableLog log, Executor actorThread) {
    this.log = log;
    this.actorThread = actorThread;
  }

  void sendProbe() {
    probesSinceProgress.incrementAndGet();
    if (!isProbeQueued) {
      isProbeQueued = true;
      actorThread.execute(this::checkProgress);
    }
  }

  boolean isStalled() {
    return probesSinceProgress.get() > MAX_FAILED_PROBES;
  }

  private void checkProgress() {
    long durablePosition = log == null ? 0 : log.getDurablePosition();
    if (log == null
        || durablePosition > lastDurablePosition
        || durablePosition == log.getAppendedPosition()) {
      probesSinceProgress.set(0);
    }
    lastDurablePosition = durablePosition;
    isProbeQueued = false;
  }
}
