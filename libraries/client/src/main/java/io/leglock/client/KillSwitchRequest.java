package io.leglock.client;

import io.leglock.protocol.message.client.ErrorCode;
import io.leglock.protocol.message.client.Halt;
import io.leglock.protocol.message.client.HaltRequest;

/** Reads or sets one shard's kill switch. Every attempt carries the time of the original call. */
final class KillSwitchRequest extends ClusterRequest {
  private static final int MAX_CLOCK_RESAMPLES = 4;

  private final HaltRequest.Action action;
  private int conflictCount;

  KillSwitchRequest(
      int shard,
      HaltRequest.Action action,
      Halt halt,
      long issuedNs,
      Caller author,
      long resultDeadlineNs) {
    super(
        shard,
        (attemptId, link) ->
            new HaltRequest(
                attemptId,
                shard,
                action,
                halt,
                link.clock.toNodeDeadlineNs(issuedNs),
                author.tokenName()),
        resultDeadlineNs);
    this.action = action;
    callerToken = author.token();
  }

  /** A loose bound on the leader's clock can date an "off" before the "on" that preceded it. */
  @Override
  boolean tryResampleClock(ErrorCode code) {
    return code == ErrorCode.CONFLICT && ++conflictCount <= MAX_CLOCK_RESAMPLES;
  }

  /** UNKNOWN would tell the caller to repeat an "off" that is known to be outdated. */
  @Override
  void reportError(ErrorCode code, String detail, long nowNs) {
    super.reportError(conflictCount > 0 ? ErrorCode.CONFLICT : code, detail, nowNs);
  }

  @Override
  boolean hasSideEffects() {
    return !action.isRead();
  }
}
