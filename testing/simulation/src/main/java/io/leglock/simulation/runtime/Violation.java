package io.leglock.simulation.runtime;

/** A run broke the named invariant. */
public final class Violation extends RuntimeException {
  /** What the simulation checks. docs/simulation.md defines each. */
  public enum Invariant {
    ATOMICITY,
    SINGLE_INSTANCE,
    FILLS,
    DURABILITY,
    DURABLE_THEN_SEND,
    LEASE,
    CREDIT,
    SINGLE_LEADER,
    MONOTONIC_STATUS,
    REFUSAL,
    START_DEADLINE,
    REVOCATION,
    CONFIG,
    STREAM,
    TERMINATION,
    RECOVERY,
    NO_MESSAGE_STORM,
    NO_EXCEPTION
  }

  private static final long serialVersionUID = 1L;

  public Violation(Invariant invariant, String detail) {
    super(invariant + ": " + detail);
  }

  Violation(String nodeName, RuntimeException cause) {
    super(Invariant.NO_EXCEPTION + ": " + nodeName + " threw " + cause, cause);
  }
}
