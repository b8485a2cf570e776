package io.leglock.simulation.runtime;

import static io.leglock.simulation.runtime.Scheduler.MICROSECOND_NS;
import static io.leglock.simulation.runtime.Scheduler.MILLISECOND_NS;
import static io.leglock.simulation.runtime.Scheduler.SECOND_NS;

import java.util.ArrayList;
import java.util.List;
import java.util.function.LongConsumer;

/**
 * A process with its clock, its disk speed and one event loop for each actor.
 *
 * <pre>
 * stopped -> running <-> paused
 * running | paused -> stopped
 * </pre>
 */
public abstract class SimulatedProcess {
  protected final RunContext context;

  private final String name;
  private final NodeClock clock;
  private final List<EventLoop> loops = new ArrayList<>();
  private long startNs;
  private long pauseEndNs;
  private long diskStallEndNs;
  private long syncDelayNs;
  private int stopCount;
  private int pendingDiskOperationCount;
  private boolean isHostUp = true;

  protected SimulatedProcess(RunContext context, String name) {
    this.context = context;
    this.name = name;
    clock = new NodeClock(context.scheduler());
    clock.drawNormalDrift(context.random());
  }

  /** Creates the actors from what is on disk, in lane order. */
  protected abstract List<EventLoop> createLoops();

  /** Interrupts the pending writes. A power loss also drops or tears the unsynced ones. */
  protected abstract void crashDisk(boolean isPowerLoss);

  /** Starts the process unless it is running. */
  public final void startProcess() {
    if (!isRunning()) {
      context.trace().recordEvent("start " + name);
      startNs = context.scheduler().getNowNs();
      clock.setNowNs(context.random().nextLogUniform(SECOND_NS, 1_000_000 * SECOND_NS));
      isHostUp = true;
      runProductCode(() -> loops.addAll(createLoops()));
      wakeLoops();
    }
  }

  public final boolean isRunning() {
    return !loops.isEmpty();
  }

  public final NodeClock getClock() {
    return clock;
  }

  /** Pauses the process, replacing any current pause. */
  public final void pauseFor(long durationNs) {
    pauseEndNs = context.scheduler().getNowNs() + durationNs;
    wakeLoops();
  }

  /** Adds {@code delayNs} to every sync that starts from now on. */
  public final void setSyncDelay(long delayNs) {
    syncDelayNs = delayNs;
  }

  /** Completes no sync for {@code durationNs}, replacing any current stall. */
  public final void stallDiskFor(long durationNs) {
    diskStallEndNs = context.scheduler().getNowNs() + durationNs;
  }

  /**
   * Returns whether the process has run since {@code timeNs} and synced all it had flushed then.
   */
  public final boolean hasSyncedThrough(long timeNs) {
    return isRunning() && startNs < timeNs && pendingDiskOperationCount == 0;
  }

  public final void wakeLoops() {
    loops.forEach(EventLoop::wakeUp);
  }

  @Override
  public final String toString() {
    return name;
  }

  /** Runs {@code task} on the event loop of {@code lane}, if the process is running. */
  protected final void submitTask(int lane, LongConsumer task) {
    if (isRunning()) {
      loops.get(lane).submitTask(task);
    }
  }

  protected final void stopProcess(boolean isHostUp) {
    this.isHostUp = isHostUp;
    loops.forEach(EventLoop::stopLoop);
    loops.clear();
    pauseEndNs = 0;
    runProductCode(() -> crashDisk(!isHostUp));
    stopCount++;
    pendingDiskOperationCount = 0;
  }

  /** Runs {@code action} after {@code delayNs}, unless the process stops first. */
  final void scheduleUnlessStopped(long delayNs, Runnable action) {
    int expectedStopCount = stopCount;
    context
        .scheduler()
        .scheduleAfter(
            delayNs,
            () -> {
              if (stopCount == expectedStopCount) {
                runProductCode(action);
              }
            });
  }

  /** Runs {@code operation} after the disk's latency, and after any stall. */
  final void scheduleDiskOperation(Runnable operation) {
    pendingDiskOperationCount++;
    scheduleUnlessStopped(
        syncDelayNs + context.random().nextLong(100 * MICROSECOND_NS, 3 * MILLISECOND_NS),
        () -> {
          pendingDiskOperationCount--;
          if (context.scheduler().getNowNs() < diskStallEndNs) {
            scheduleDiskOperation(operation);
          } else {
            operation.run();
          }
        });
  }

  final void runProductCode(Runnable action) {
    try {
      action.run();
    } catch (Violation e) {
      throw e;
    } catch (RuntimeException e) {
      throw new Violation(name, e);
    }
  }

  final List<EventLoop> getLoops() {
    return loops;
  }

  final boolean isHostUp() {
    return isHostUp;
  }

  final long getPauseEndNs() {
    return pauseEndNs;
  }
}
