package io.leglock.protocol.actor;

/**
 * Measures an event loop's <em>standing delay</em>: the part of its messages' delay that less load
 * would remove.
 *
 * <pre>
 * standing delay = 2 * mean iteration time * saturation
 * </pre>
 *
 * <p>A message waits for one iteration, and its answer for the end of the next. The saturation
 * rises from 0 to 1 with the last 15% of the utilization. A thread that still sleeps works off each
 * backlog by itself, so pauses and late wake-ups alone give no standing delay.
 */
public final class LoopMeter {
  private static final long NOT_STARTED = Long.MIN_VALUE;
  private static final double MIN_SATURATED_UTILIZATION = 0.85;
  private static final double UTILIZATION_PERIOD_NS = 50e6;
  private static final double ITERATION_PERIOD_NS = 20e6;

  // These two bound the effect of one pause on the mean.
  private static final double MAX_ITERATION_NS = 20e6;
  private static final double MAX_WEIGHT = 0.4;

  private long startNs = NOT_STARTED;
  private long lastEndNs;
  private double utilization;
  private double meanIterationNs;

  /** The first event after a wait starts an iteration. */
  public void onEvent(long nowNs) {
    if (startNs == NOT_STARTED) {
      startNs = nowNs;
    }
  }

  /** Call it once the iteration's output is written. Returns the standing delay in nanoseconds. */
  public long finishIteration(long nowNs) {
    onEvent(nowNs);
    double iterationNs = (double) (nowNs - startNs);
    double cycleNs = Math.max(iterationNs, (double) (nowNs - lastEndNs));
    lastEndNs = nowNs;
    startNs = NOT_STARTED;
    utilization += (iterationNs - utilization * cycleNs) / (UTILIZATION_PERIOD_NS + cycleNs);
    meanIterationNs +=
        Math.min(MAX_WEIGHT, cycleNs / ITERATION_PERIOD_NS)
            * (Math.min(iterationNs, MAX_ITERATION_NS) - meanIterationNs);
    double saturation =
        Math.max(0, utilization - MIN_SATURATED_UTILIZATION) / (1 - MIN_SATURATED_UTILIZATION);
    return (long) (2 * meanIterationNs * saturation);
  }
}
