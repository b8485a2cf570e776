package io.leglock.protocol.access;

/** The kinds of operation that {@link Grant#isAllowed} decides. */
public enum Permission {
  READ,
  TRADE,
  /** Turns a kill switch on, or off subject to {@link Role#mayLiftHalt}. */
  HALT,
  ADMINISTER
}
