package io.leglock.consensus.raft;

import io.leglock.consensus.Health;
import io.leglock.consensus.HoldTimer;

/**
 * The {@link Health} that one replica reports.
 *
 * <p>A slow leader looks healthy as soon as it has handed over its load. So it keeps reporting the
 * health that it had as leader, until its successor has had under half that delay for the hold
 * time. If the load was the cause, the successor is as slow, and the leadership does not circulate.
 */
final class ReplicaHealth {
  private final ConsensusContext context;
  private final HoldTimer holdTimer = new HoldTimer();
  private Health heldHealth = Health.BEST;
  private boolean isEligible = true;
  private boolean isComplete;

  ReplicaHealth(ConsensusContext context) {
    this.context = context;
  }

  void setEligible(boolean isEligible) {
    this.isEligible = isEligible;
  }

  boolean isEligible() {
    return isEligible;
  }

  void setComplete(boolean isComplete) {
    this.isComplete = isComplete;
  }

  boolean isComplete() {
    return isComplete;
  }

  Health getReportedHealth() {
    if (!isComplete) {
      return Health.INCOMPLETE;
    }
    if (!isEligible) {
      return Health.INELIGIBLE;
    }
    Health measured = context.delay().getHealth();
    return isHolding() && heldHealth.delayMicros() > measured.delayMicros() ? heldHealth : measured;
  }

  void onLeadershipStarted() {
    holdTimer.endHold(context.clock().getNowNs());
  }

  /** Starts a hold if slowness explains the transfer. */
  void onTransferStarted(Health successorHealth) {
    Health measured = context.delay().getHealth();
    if (measured.isMuchWorseThan(successorHealth)) {
      holdTimer.startHold(context.clock().getNowNs());
      heldHealth = measured;
    }
  }

  void onLeaderHealth(Health leaderHealth) {
    if (isHolding() && 2 * leaderHealth.delayMicros() > heldHealth.delayMicros()) {
      holdTimer.extendHold(context.clock().getNowNs());
    }
  }

  private boolean isHolding() {
    return holdTimer.isHolding(context.clock().getNowNs());
  }
}
