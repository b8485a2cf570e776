package io.leglock.client;

import io.leglock.protocol.group.GroupKey;

/** Starts a group and waits for its outcome. Every attempt has the same start deadline. */
abstract class SubmissionRequest extends Request {
  static final long MAX_START_TIMEOUT_NS = ClientSettings.MAX_TIMEOUT.toNanos();

  /** How long a request that may have started retries refusals before it asks for an abort. */
  private static final long MAX_REFUSAL_RETRY_NS = ClientSettings.DEFAULT_START_TIMEOUT.toNanos();

  final long createdNs;

  /** Whether a {@link LoadShedder} has passed or held this request, which it does only once. */
  boolean hasMetShedder;

  private final long startDeadlineNs;

  SubmissionRequest(long startDeadlineNs, long resultTimeoutNs, long nowNs) {
    super(Math.max(startDeadlineNs, nowNs) + resultTimeoutNs);
    this.startDeadlineNs = startDeadlineNs;
    createdNs = nowNs;
  }

  abstract GroupKey getGroupKey();

  /** Returns whether a refusal for load may end this request without the leader's checks. */
  boolean canBeShed() {
    return hasSideEffects() && !mayHaveStarted() && !getGroupKey().isTextEncodedUuid();
  }

  /** Returns whether a refusal of the next attempt must be logged as an abort. */
  final boolean needsOutcome(long nowNs) {
    return mayHaveStarted() && nowNs >= Math.min(startDeadlineNs, createdNs + MAX_REFUSAL_RETRY_NS);
  }

  final long convertStartDeadlineNs(NodeLink link) {
    return link.clock.toNodeDeadlineNs(startDeadlineNs);
  }

  @Override
  boolean hasSideEffects() {
    return true;
  }

  @Override
  final boolean needsLookup() {
    return true;
  }

  @Override
  final long getStartDeadlineNs() {
    return startDeadlineNs;
  }
}
