package io.leglock.client;

import io.leglock.protocol.cluster.Topology;
import io.leglock.protocol.group.Group;
import io.leglock.protocol.group.InvalidGroupException;
import io.leglock.protocol.group.Outcome;
import io.leglock.protocol.group.Provenance;
import io.leglock.protocol.group.Submitter;
import io.leglock.protocol.message.client.ClientReply;
import io.leglock.protocol.message.client.ClientRequest;
import io.leglock.protocol.message.client.ErrorCode;
import io.leglock.protocol.message.client.Submit;
import io.leglock.protocol.message.client.SubmitReply;
import java.time.Duration;

/** Starts a group and waits for its outcome. Every attempt has the same start deadline. */
final class SubmitRequest extends Request {
  private static final long MAX_START_TIMEOUT_NS = ClientSettings.MAX_TIMEOUT.toNanos();

  /** How long a request that may have started retries refusals before it asks for an abort. */
  private static final long MAX_REFUSAL_RETRY_NS = ClientSettings.DEFAULT_START_TIMEOUT.toNanos();

  private final Group group;
  private final Submitter submitter;
  private final long startTimeoutNs;
  private final long createdNs;
  private final OpenStatusReads statusReads;
  private final ResultCallback callback;

  SubmitRequest(
      Group group,
      Submitter submitter,
      long startTimeoutNs,
      long resultTimeoutNs,
      OpenStatusReads statusReads,
      ResultCallback callback,
      long nowNs) {
    super(nowNs + replaceInvalidTimeout(startTimeoutNs) + resultTimeoutNs);
    this.group = group;
    this.submitter = submitter;
    this.startTimeoutNs = startTimeoutNs;
    this.createdNs = nowNs;
    this.statusReads = statusReads;
    this.callback = callback;
  }

  @Override
  int resolveShard(Topology topology) {
    topology.catalog().validateGroup(group);
    if (startTimeoutNs != replaceInvalidTimeout(startTimeoutNs)) {
      throw new InvalidGroupException(
          "startTimeout "
              + Duration.ofNanos(startTimeoutNs)
              + " is outside 0 to "
              + ClientSettings.MAX_TIMEOUT);
    }
    return group.id().computeShard(topology.shards().size());
  }

  @Override
  ClientRequest createMessage(long attemptId, NodeLink link, long nowNs) {
    boolean needsOutcome =
        mayHaveStarted() && nowNs - createdNs >= Math.min(startTimeoutNs, MAX_REFUSAL_RETRY_NS);
    return new Submit(
        attemptId,
        group,
        link.clock.toNodeDeadlineNs(getStartDeadlineNs()),
        needsOutcome,
        submitter);
  }

  @Override
  void reportReply(ClientReply reply, long nowNs) {
    Outcome outcome = ((SubmitReply) reply).outcome();
    Provenance provenance = outcome.provenance();
    boolean replayed = provenance == null || provenance.submitter().callId() != submitter.callId();
    statusReads.shareResult(GroupResult.ofKnownGroup(group, outcome, false));
    callback.onResult(GroupResult.ofKnownGroup(group, outcome, replayed), nowNs);
  }

  @Override
  void reportError(ErrorCode code, String detail, long nowNs) {
    callback.onResult(GroupResult.ofError(group.id(), group, code, detail, isLookedUp), nowNs);
  }

  @Override
  boolean hasSideEffects() {
    return true;
  }

  @Override
  long getStartDeadlineNs() {
    return createdNs + replaceInvalidTimeout(startTimeoutNs);
  }

  long getAgeNs(long nowNs) {
    return nowNs - createdNs;
  }

  /** An invalid timeout is reported with the other fields, once the topology is known. */
  private static long replaceInvalidTimeout(long timeoutNs) {
    return timeoutNs >= 0 && timeoutNs <= MAX_START_TIMEOUT_NS
        ? timeoutNs
        : ClientSettings.DEFAULT_START_TIMEOUT.toNanos();
  }
}
