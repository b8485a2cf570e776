package io.leglock.client;

import io.leglock.protocol.cluster.Topology;
import io.leglock.protocol.group.GroupKey;
import io.leglock.protocol.message.client.ClientReply;
import io.leglock.protocol.message.client.ClientRequest;
import io.leglock.protocol.message.client.ErrorCode;
import io.leglock.protocol.message.client.ForwardedRequest;
import io.leglock.protocol.message.client.Rejection;
import io.leglock.protocol.message.client.SubmitReply;
import io.leglock.protocol.message.client.SubmitView;
import java.util.Arrays;

/**
 * A trader's submission at a gateway. To the trader it is one attempt, which "started nothing" only
 * if that holds for every attempt of the gateway.
 */
class ForwardedSubmit extends SubmissionRequest {
  /** The ID of the client's attempt that the reply answers. */
  long clientRequestId;

  private final RequestForwarder forwarder;
  private final ForwardedConnection connection;
  private final SubmitView submit;
  private final boolean clientNeedsOutcome;

  /** Whether an admin names another submitter, which the lane must check as the admin's request. */
  private final boolean needsEnvelope;

  ForwardedSubmit(
      RequestForwarder forwarder,
      ForwardedConnection connection,
      SubmitView submit,
      long startDeadlineNs,
      long nowNs) {
    super(startDeadlineNs, RequestForwarder.RESULT_TIMEOUT_NS, nowNs);
    this.forwarder = forwarder;
    this.connection = connection;
    clientRequestId = submit.requestId();
    needsEnvelope = !submit.getTokenName().isEmpty();
    clientNeedsOutcome = submit.needsOutcome();
    this.submit = needsEnvelope ? submit.copy() : submit.copy().setTokenName(connection.tokenName);
    callerToken = needsEnvelope ? null : connection.token;
  }

  @Override
  final int resolveShard(Topology topology) {
    return submit.getGroup().id().computeShard(topology.shards().size());
  }

  @Override
  final ClientRequest createMessage(long attemptId, NodeLink link, long nowNs) {
    submit
        .setRequestId(attemptId)
        .setStartDeadlineNs(convertStartDeadlineNs(link))
        .setNeedsOutcome(hasSideEffects() && (clientNeedsOutcome || needsOutcome(nowNs)));
    return needsEnvelope ? new ForwardedRequest(connection.token, submit) : submit;
  }

  @Override
  final void onLeaderTiming(long durationNs, long nowNs) {
    forwarder.sendTiming(connection, clientRequestId, nowNs - createdNs, durationNs);
  }

  @Override
  final boolean isWithdrawn() {
    return connection.isClosed;
  }

  @Override
  final GroupKey getGroupKey() {
    return submit.getGroup().id();
  }

  @Override
  final boolean canBeShed() {
    return super.canBeShed() && !clientNeedsOutcome && !needsEnvelope;
  }

  @Override
  void reportReply(ClientReply reply, long nowNs) {
    sendReply(new SubmitReply(clientRequestId, ((SubmitReply) reply).outcome()));
  }

  @Override
  void reportError(ErrorCode code, String detail, long nowNs) {
    sendReply(RequestForwarder.createRejection(connection, clientRequestId, code, detail, this));
  }

  /** A client other than this library may give different groups one sequence number. */
  final boolean hasSameGroup(SubmitView other) {
    return Arrays.equals(submit.getGroup().toByteArray(), other.getGroup().toByteArray());
  }

  final void sendRejection(ErrorCode code, String detail) {
    sendReply(new Rejection(clientRequestId, code, detail));
  }

  private void sendReply(ClientReply reply) {
    long callSequence = toSequence(clientRequestId);
    if (equals(connection.submitsBySequence.get(callSequence))) {
      connection.submitsBySequence.remove(callSequence);
    }
    forwarder.finishRequest(connection, reply);
  }
}
