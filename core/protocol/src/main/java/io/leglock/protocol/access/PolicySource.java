package io.leglock.protocol.access;

import io.leglock.protocol.market.Markets;

/** A process's view of the replicated access policy. It is thread-safe. */
public interface PolicySource {
  /** Why a process serves no trading request while {@link #hasLease} is false. */
  String NO_LEASE_REASON =
      "the config is unconfirmed: no shard with a leader has answered, or it was rolled back; see `leglock cluster status`";

  /** Returns the last known policy. */
  AccessPolicy getPolicy();

  default Markets getMarkets() {
    return getPolicy().markets();
  }

  /** Returns whether the next call of {@link #getPolicy} includes every completed change. */
  boolean hasLease();

  /** A policy that never changes. */
  record Fixed(AccessPolicy policy) implements PolicySource {
    @Override
    public AccessPolicy getPolicy() {
      return policy;
    }

    @Override
    public boolean hasLease() {
      return true;
    }
  }
}
