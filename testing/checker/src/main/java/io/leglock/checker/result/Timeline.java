package io.leglock.checker.result;

import io.leglock.checker.model.Request;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Activity in steps of 100 ms, by offset from the start of the measured period. All workers of an
 * audit share one timeline: groups arrive in hash order, so they rarely meet at a step's monitor.
 */
public record Timeline(ConcurrentHashMap<Long, Step> steps) {
  public static final long STEP_MICROS = 100_000;

  /** Bounds the steps that one corrupt timestamp can create. */
  private static final long MAX_LOCK_MICROS = 3_600_000_000L;

  /** Offers count in the step of their scheduled time, and results in the step of their answer. */
  public record Step(Tally tally, AtomicLong lockedLotMicros) {
    public static Step createEmpty() {
      return new Step(Tally.createCoarse(), new AtomicLong());
    }

    private Step merge(Step other) {
      tally.merge(other.tally);
      lockedLotMicros.addAndGet(other.lockedLotMicros.get());
      return this;
    }
  }

  void recordGroup(long scheduledOffsetMicros, Request answer, long latencyMicros) {
    Tally offers = getStep(scheduledOffsetMicros).tally();
    synchronized (offers) {
      offers.countOffer();
    }
    Tally answers = getStep(scheduledOffsetMicros + latencyMicros).tally();
    synchronized (answers) {
      answers.countAnswer(answer, latencyMicros);
    }
  }

  void recordLock(long startOffsetMicros, long durationMicros, long lots) {
    long endMicros = startOffsetMicros + Math.min(durationMicros, MAX_LOCK_MICROS);
    for (long micros = startOffsetMicros; micros < endMicros; ) {
      long overlapMicros =
          Math.min(endMicros - micros, STEP_MICROS - Math.floorMod(micros, STEP_MICROS));
      getStep(micros).lockedLotMicros().addAndGet(lots * overlapMicros);
      micros += overlapMicros;
    }
  }

  void merge(Timeline other) {
    other.steps.forEach((index, step) -> steps.merge(index, step, Step::merge));
  }

  private Step getStep(long offsetMicros) {
    long index = Math.floorDiv(offsetMicros, STEP_MICROS);
    Step step = steps.get(index);
    return step != null ? step : steps.computeIfAbsent(index, unused -> Step.createEmpty());
  }
}
