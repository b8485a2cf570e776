package io.leglock.client;

import io.leglock.protocol.cluster.Topology;
import io.leglock.protocol.group.Group;
import io.leglock.protocol.group.GroupKey;
import io.leglock.protocol.group.InvalidGroupException;
import io.leglock.protocol.group.OrderDetails;
import io.leglock.protocol.group.Outcome;
import io.leglock.protocol.group.Provenance;
import io.leglock.protocol.group.Submitter;
import io.leglock.protocol.message.client.ClientReply;
import io.leglock.protocol.message.client.ClientRequest;
import io.leglock.protocol.message.client.ErrorCode;
import io.leglock.protocol.message.client.Submit;
import io.leglock.protocol.message.client.SubmitReply;
import io.leglock.protocol.metrics.StageHistogram;
import java.time.Duration;

/** A call of {@code submit}. */
final class SubmitRequest extends SubmissionRequest {
  private final Group group;
  private final Submitter submitter;
  private final long startTimeoutNs;
  private final StageHistogram clientStage;
  private final OpenStatusReads statusReads;
  private final ResultCallback callback;

  SubmitRequest(
      Group group,
      Submitter submitter,
      long startTimeoutNs,
      long resultTimeoutNs,
      OpenStatusReads statusReads,
      StageHistogram clientStage,
      ResultCallback callback,
      long nowNs) {
    super(nowNs + replaceInvalidTimeout(startTimeoutNs), resultTimeoutNs, nowNs);
    this.group = group;
    this.submitter = submitter;
    this.startTimeoutNs = startTimeoutNs;
    this.clientStage = clientStage;
    this.statusReads = statusReads;
    this.callback = callback;
  }

  @Override
  int resolveShard(Topology topology) {
    topology.catalog().validateGroup(group);
    OrderDetails.validateTag(submitter.details().tag());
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
    return new Submit(
        attemptId, group, convertStartDeadlineNs(link), needsOutcome(nowNs), submitter);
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
  GroupKey getGroupKey() {
    return group.id();
  }

  @Override
  void onLeaderTiming(long durationNs, long nowNs) {
    clientStage.recordDuration(nowNs - createdNs - durationNs);
  }

  /** An invalid timeout is reported with the other fields, once the topology is known. */
  private static long replaceInvalidTimeout(long timeoutNs) {
    return timeoutNs >= 0 && timeoutNs <= MAX_START_TIMEOUT_NS
        ? timeoutNs
        : ClientSettings.DEFAULT_START_TIMEOUT.toNanos();
  }
}
