package io.leglock.checker.rule;

import io.leglock.checker.fault.QuorumLosses;
import io.leglock.checker.model.AuditSettings;
import io.leglock.checker.model.Fault;
import io.leglock.checker.model.GroupRecords;
import io.leglock.checker.model.Request;
import io.leglock.checker.model.Rule;

/**
 * P5: a refusal starts nothing, and a shard without a quorum starts nothing and reports only
 * outcomes.
 */
final class QuorumRules {
  private final QuorumLosses losses;
  private final long toleranceMicros;

  QuorumRules(AuditSettings settings) {
    losses = new QuorumLosses(settings);
    toleranceMicros = settings.clockToleranceMs() * 1000L;
  }

  /** Returns the number of the group's requests that were sent while its shard had no quorum. */
  int checkGroup(GroupRecords group, int shard, Findings findings) {
    boolean hasRefusal = false;
    int requestCount = 0;
    for (Request request : group.requests()) {
      hasRefusal |= request.isSubmission() && !request.mayHaveStartedGroup();
      if (!request.isStreamEvent()
          && losses.coversInterval(shard, request.sentMicros(), request.sentMicros())) {
        requestCount++;
        checkRead(request, shard, findings);
      }
    }
    long observedMicros = group.findFirstObservedMicros();
    if (observedMicros == Fault.NEVER) {
      return requestCount;
    }
    Request starter = group.findEarliestRequest(Request::mayHaveStartedGroup, Request::sentMicros);
    if (hasRefusal
        && (starter == null || observedMicros + toleranceMicros < starter.sentMicros())) {
      findings.add(
          Rule.REFUSED_BUT_STARTED,
          "the group had begun at "
              + observedMicros
              + ", but every submission sent by then was refused");
    } else if (starter != null
        && losses.coversInterval(shard, starter.sentMicros(), observedMicros)) {
      findings.add(
          Rule.STARTED_WITHOUT_QUORUM,
          "the group was first sent at %d and had begun at %d, while its shard had no quorum"
              .formatted(starter.sentMicros(), observedMicros));
    }
    return requestCount;
  }

  private void checkRead(Request request, int shard, Findings findings) {
    boolean needsQuorum =
        request.result() == Request.Result.PENDING || request.result() == Request.Result.NOT_FOUND;
    if (needsQuorum
        && losses.coversInterval(shard, request.sentMicros(), request.answeredMicros())) {
      findings.add(
          Rule.READ_WITHOUT_QUORUM,
          "the request sent at %d got %s while its shard had no quorum"
              .formatted(request.sentMicros(), request.result()));
    }
  }
}
