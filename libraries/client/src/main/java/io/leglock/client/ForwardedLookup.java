package io.leglock.client;

import io.leglock.protocol.access.PolicySource;
import io.leglock.protocol.message.client.ClientReply;
import io.leglock.protocol.message.client.ErrorCode;
import io.leglock.protocol.message.client.SubmitView;

/**
 * A submission at a gateway with no config lease, whose token may therefore be revoked. It starts
 * nothing and reveals no outcome, and is refused only if its ID is not known to have begun.
 */
final class ForwardedLookup extends ForwardedSubmit {
  ForwardedLookup(
      RequestForwarder forwarder, ForwardedConnection connection, SubmitView submit, long nowNs) {
    super(forwarder, connection, submit, nowNs - MAX_START_TIMEOUT_NS, nowNs);
    isUnknownFinal = true;
  }

  @Override
  boolean hasSideEffects() {
    return false;
  }

  @Override
  void reportReply(ClientReply reply, long nowNs) {
    reportError(ErrorCode.UNKNOWN, "", nowNs);
  }

  @Override
  void reportError(ErrorCode code, String detail, long nowNs) {
    boolean mayHaveBegun =
        isReportedUnknown()
            || switch (code) {
              case UNKNOWN, CONFLICT, SHARD_STOPPED, TRADE_DATE_DROPPED -> true;
              default -> false;
            };
    sendRejection(
        mayHaveBegun ? ErrorCode.UNKNOWN : ErrorCode.NO_QUORUM, PolicySource.NO_LEASE_REASON);
  }
}
