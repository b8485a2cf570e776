package io.leglock.protocol.group;

/** Why a group aborted. {@link AbortReason} encodes the ordinal in five bits. */
public enum AbortCode {
  /** The book had too little quantity within the limit, locked quantity included. */
  NO_LIQUIDITY,
  /** The quantity existed, but other groups had locked it. */
  LIQUIDITY_LOCKED,
  /** The venue had restarted and could not vote on this group. */
  VENUE_RECOVERING,
  /** The venue took no new lock, for example for lack of disk space. */
  VENUE_REFUSED,
  /** The venue's session throttle rejected the RESERVE. */
  THROTTLED,
  /** A vote was missing when the locks could no longer be proved live. */
  LEASE_EXPIRED,
  /** BEGIN was logged after the group's start timeout. */
  START_TIMEOUT,
  /** The leader that began the group logged no decision for it. */
  LEADER_CHANGED,
  /** The venues aborted the group after a lock's TTL ended. */
  LOCK_EXPIRED,
  /** The shard refused the retry of a request whose earlier attempt went unanswered. */
  NOT_ADMITTED,
  /** The fills would have exceeded the account's notional limit. */
  LIMIT_EXCEEDED,
  /** The fills would have cost more than the group's {@code maxNetCost}. */
  NET_LIMIT_EXCEEDED,
  /** The outcome was rebuilt from the venues' ledgers, which have no reason. */
  REASON_LOST
}
