package io.leglock.coordinator.throttle;

/** The order in which work gets capacity. Each priority leaves a reserve to those above it. */
public enum Priority {
  /** The rest of the session budget is for ballots. */
  NEW_GROUP(0.95, 1),
  QUEUED_GROUP(0.92, 0.6),
  FLOODING_ACCOUNT(0.85, 0.3),
  REPEATED_RESERVE(0.8, 0.3);

  /** The part of a {@link SessionBudget} that may be in use. */
  public final double budgetShare;

  /** The part of a {@link StartRateLimit}'s tokens that may be in use. */
  final double burstShare;

  Priority(double budgetShare, double burstShare) {
    this.budgetShare = budgetShare;
    this.burstShare = burstShare;
  }
}
