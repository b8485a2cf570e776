package io.leglock.consensus.raft;

import io.leglock.consensus.Health;
import java.util.concurrent.TimeUnit;

/**
 * The {@link Health} that one replica reports.
 *
 * <p>A slow leader looks healthy as soon as it has handed over its load. So it keeps reporting the
 * health that it had as leader, until its successor has had under half that delay for the hold
 * time. If the load was the cause, the successor is as slow, and the leadership does not circulate.
 */
final class ReplicaHealth {
  private static final long MIN_HOLD_NS = TimeUnit.SECONDS.toNanos(10);
  private static final long MAX_HOLD_NS = TimeUnit.MINUTES.toNanos(10);

  private final ConsensusContext context;
  private Health heldHealth = Health.BEST;
  private long holdNs;
  private long holdEndNs;
  private boolean isFit = true;

  ReplicaHealth(ConsensusContext context) {
    this.context = context;
  }

  void setFit(boolean isFit) {
    this.isFit = isFit;
  }

  Health getReportedHealth() {
    if (!isFit) {
      return Health.UNFIT;
    }
    Health measured = context.delay().getHealth();
    return isHolding() && heldHealth.delayMicros() > measured.delayMicros() ? heldHealth : measured;
  }

  void onLeadershipStarted() {
    holdEndNs = Math.min(holdEndNs, context.clock().getNowNs());
  }

  /** Starts a hold if slowness explains the transfer. Each repetition doubles the hold time. */
  void onTransferStarted(Health successorHealth) {
    Health measured = context.delay().getHealth();
    if (measured.isMuchWorseThan(successorHealth)) {
      long nowNs = context.clock().getNowNs();
      long doubledNs = nowNs - holdEndNs < MAX_HOLD_NS ? 2 * holdNs : 0;
      holdNs = Math.max(MIN_HOLD_NS, Math.min(doubledNs, MAX_HOLD_NS));
      holdEndNs = nowNs + holdNs;
      heldHealth = measured;
    }
  }

  void onLeaderHealth(Health leaderHealth) {
    if (isHolding() && 2 * leaderHealth.delayMicros() > heldHealth.delayMicros()) {
      holdEndNs = context.clock().getNowNs() + holdNs;
    }
  }

  private boolean isHolding() {
    return context.clock().getNowNs() < holdEndNs;
  }
}
