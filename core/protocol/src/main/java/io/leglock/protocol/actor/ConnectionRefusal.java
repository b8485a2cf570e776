package io.leglock.protocol.actor;

/** Why a connection was refused, by either end. The ordinal is the code in an ERROR frame. */
public enum ConnectionRefusal {
  OTHER,
  /** The two ends have no wire version in common. A retry cannot succeed before an upgrade. */
  INCOMPATIBLE_VERSION,
  TOO_MANY_CONNECTIONS,
  TLS_FAILURE
}
