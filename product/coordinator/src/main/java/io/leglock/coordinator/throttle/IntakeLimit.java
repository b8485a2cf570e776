package io.leglock.coordinator.throttle;

import io.leglock.protocol.message.client.IntakeNotice;
import java.util.concurrent.TimeUnit;

/**
 * Keeps refusals from using the time of a saturated leader. It is one rate that the gateways allow
 * each account, so the accounts get max-min fair shares, and a small one loses nothing.
 *
 * <p>The limit begins when a thread with no spare time gets more than it starts. It then holds the
 * submissions a little above the starts, rises while the thread has spare time, and ends once no
 * account can reach it. See journal/shedding-at-gateways.md.
 */
public final class IntakeLimit {
  /** About the time in which a change reaches the gateways and shows in the submissions. */
  private static final long PERIOD_NS = TimeUnit.MILLISECONDS.toNanos(25);

  /** The surplus lets the {@link StartRateLimit} find a higher capacity. */
  private static final double INTAKE_TO_START_RATIO = 1.1;

  /**
   * The leader's queue takes a surplus of this many milliseconds' starts before the limit begins.
   */
  private static final double MAX_SURPLUS_MS = 250;

  /** The intake changes at most in proportion to the rate, and a period late, so this is stable. */
  private static final double GAIN = 0.7;

  /** A surplus of this many milliseconds' starts is more than noise. */
  private static final double MIN_OVERLOAD_SURPLUS_MS = 25;

  private static final long OVERLOAD_END_NS = TimeUnit.MILLISECONDS.toNanos(500);
  private static final double INITIAL_ACCOUNT_SHARE = 0.125;
  private static final double MIN_ACCOUNT_RATE_PER_MS = 1e-4;
  private static final double MAX_STEP_FACTOR = 3;
  private static final double SPARE_STEP_FACTOR = 1.1;

  private final StartRateLimit startLimit;
  private double accountRatePerMs = Double.POSITIVE_INFINITY;
  private long periodStartNs;
  private int submissionCount;
  private double surplusCount;
  private long overloadStartNs;
  private long overloadEndNs = Long.MIN_VALUE;

  public IntakeLimit(StartRateLimit startLimit, long nowNs) {
    this.startLimit = startLimit;
    this.periodStartNs = nowNs;
  }

  public void countSubmission() {
    submissionCount++;
  }

  /** See {@link IntakeNotice#accountIntervalNs}. */
  public long getAccountIntervalNs() {
    return isActive() ? (long) Math.ceil(1e6 / accountRatePerMs) : IntakeNotice.UNLIMITED;
  }

  /** Returns whether the thread is overloaded, and was not at {@code timeNs}. */
  public boolean hasOverloadAfter(long timeNs) {
    return periodStartNs < overloadEndNs && overloadStartNs > timeNs;
  }

  /** Returns whether the gateways must now be told the rate. */
  public boolean tryUpdateRate(long nowNs) {
    if (nowNs - periodStartNs < PERIOD_NS) {
      return false;
    }
    double elapsedMs = (nowNs - periodStartNs) / 1e6;
    double intakePerMs = submissionCount / elapsedMs;
    double targetPerMs = INTAKE_TO_START_RATIO * startLimit.getRecentStartsPerMs();
    periodStartNs = nowNs;
    submissionCount = 0;
    if (isActive() || surplusCount > MIN_OVERLOAD_SURPLUS_MS * targetPerMs) {
      overloadStartNs = nowNs < overloadEndNs ? overloadStartNs : nowNs;
      overloadEndNs = nowNs + OVERLOAD_END_NS;
    }
    if (isActive()) {
      adjustRate(intakePerMs, targetPerMs);
      return true;
    }
    surplusCount =
        startLimit.hasSpareTime()
            ? surplusCount / 2
            : Math.max(0, surplusCount + (intakePerMs - targetPerMs) * elapsedMs);
    if (surplusCount > MAX_SURPLUS_MS * targetPerMs) {
      surplusCount = 0;
      accountRatePerMs = INITIAL_ACCOUNT_SHARE * targetPerMs;
    }
    return isActive();
  }

  private boolean isActive() {
    return Double.isFinite(accountRatePerMs);
  }

  private void adjustRate(double intakePerMs, double targetPerMs) {
    double minFactor = startLimit.hasSpareTime() ? SPARE_STEP_FACTOR : 1 / MAX_STEP_FACTOR;
    double factor =
        Math.max(minFactor, Math.min(MAX_STEP_FACTOR, Math.pow(targetPerMs / intakePerMs, GAIN)));
    accountRatePerMs = Math.max(MIN_ACCOUNT_RATE_PER_MS, accountRatePerMs * factor);
    if (accountRatePerMs > 2 * Math.max(intakePerMs, targetPerMs)) {
      accountRatePerMs = Double.POSITIVE_INFINITY;
    }
  }
}
