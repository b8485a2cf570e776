package io.leglock.client;

import io.leglock.protocol.message.client.ErrorCode;

/** What a client may conclude about a group. Only the first two are outcomes. */
public enum GroupStatus {
  /** Every leg executes. This is final. */
  COMMITTED,
  /** No leg executes. This is final. */
  ABORTED,
  /** A status read found the group started, with no outcome yet. */
  PENDING,
  /** A status read found no such group. A delayed submission can still start it. */
  NOT_FOUND,
  /** This request started nothing, and can be repeated under the same ID. */
  REFUSED,
  /**
   * This request started nothing, because it is invalid or unauthorized, reuses an ID, or names a
   * closed or dropped trade date.
   */
  REJECTED,
  /** The group may have started. Ask again with the same ID. */
  UNKNOWN;

  static GroupStatus ofError(ErrorCode code) {
    return switch (code) {
      case UNKNOWN, SHARD_STOPPED -> UNKNOWN;
      case NOT_FOUND -> NOT_FOUND;
      default -> code.isRefusal() ? REFUSED : REJECTED;
    };
  }
}
