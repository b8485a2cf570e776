package io.leglock.harness.load;

import io.leglock.client.ClientActor;
import io.leglock.client.ResultCallback;
import io.leglock.harness.audit.HistoryRecorder;
import io.leglock.protocol.group.Group;

/**
 * Sends requests and writes each result to the history. The recorded interval contains the real
 * one: the send time was read before the request, and the answer time is read after the reply.
 */
record RecordingClient(ClientActor actor, HistoryRecorder history, RunClock clock) {
  private static final long RESUBMIT_TIMEOUT_NS = 1_000_000_000;

  void submitArrival(Arrival arrival, ResultCallback callback, long nowNs) {
    long scheduledNs = clock.originNs() + arrival.offsetNs();
    long remainingNs = Math.max(0, scheduledNs + arrival.timeoutNs() - nowNs);
    submitGroup(false, arrival.group(), scheduledNs, remainingNs, callback, nowNs);
  }

  void resubmitGroup(Group group, ResultCallback callback, long nowNs) {
    submitGroup(true, group, nowNs, RESUBMIT_TIMEOUT_NS, callback, nowNs);
  }

  void queryStatus(Group group, int node, ResultCallback callback, long nowNs) {
    actor.queryStatus(
        group.id(),
        node,
        (result, resultNs) -> {
          history.recordStatus(
              group.id(),
              node,
              clock.toHostMicros(nowNs),
              clock.getHostMicros(),
              result.outcome(),
              result.errorCode());
          callback.onResult(result, resultNs);
        },
        nowNs);
  }

  private void submitGroup(
      boolean resubmit,
      Group group,
      long scheduledNs,
      long timeoutNs,
      ResultCallback callback,
      long nowNs) {
    actor.submit(
        group,
        timeoutNs,
        (result, resultNs) -> {
          history.recordSubmit(
              resubmit,
              group,
              ClientActor.ANY_NODE,
              clock.toHostMicros(scheduledNs),
              clock.toHostMicros(nowNs),
              clock.getHostMicros(),
              result.outcome(),
              result.errorCode(),
              result.lookedUp());
          callback.onResult(result, resultNs);
        },
        nowNs);
  }
}
