package io.leglock.harness.load;

import io.leglock.client.ClientActor;
import io.leglock.client.GroupResult;
import io.leglock.client.LeglockClient;
import io.leglock.harness.audit.HistoryRecorder;
import io.leglock.protocol.cluster.Topology;
import io.leglock.protocol.group.Group;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Sends one client's requests and writes each result to the history. The recorded interval contains
 * the real one: the send time is read before the request, and the answer time after the reply.
 */
final class RecordingClient {
  private static final long RESUBMIT_TIMEOUT_NS = 1_000_000_000;

  private final LeglockClient client;
  private final @Nullable OutcomeStream stream;
  private final HistoryRecorder history;
  private final RunClock clock;
  private final Consumer<Throwable> failureHandler;
  private int openRequestCount;

  RecordingClient(
      LeglockClient client,
      @Nullable OutcomeStream stream,
      HistoryRecorder history,
      RunClock clock,
      Consumer<Throwable> failureHandler) {
    this.client = client;
    this.stream = stream;
    this.history = history;
    this.clock = clock;
    this.failureHandler = failureHandler;
    if (stream != null) {
      stream.setEventHandler(
          event ->
              history.recordStreamEvent(event.group(), event.outcome(), clock.getHostMicros()));
    }
  }

  void submitArrival(Arrival arrival, Consumer<GroupResult> callback, long nowNs) {
    long scheduledNs = clock.originNs() + arrival.offsetNs();
    long remainingNs = Math.max(0, scheduledNs + arrival.timeoutNs() - nowNs);
    submitGroup(false, arrival.group(), scheduledNs, remainingNs, callback, nowNs);
  }

  void resubmitGroup(Group group, Consumer<GroupResult> callback, long nowNs) {
    submitGroup(true, group, nowNs, RESUBMIT_TIMEOUT_NS, callback, nowNs);
  }

  void queryStatus(Group group, int node, Consumer<GroupResult> callback, long nowNs) {
    awaitResult(
        client.getStatus(group.id(), node),
        result -> {
          history.recordStatus(
              group.id(),
              node,
              clock.toHostMicros(nowNs),
              clock.getHostMicros(),
              result.outcome(),
              result.errorCode());
          callback.accept(result);
        });
  }

  CompletableFuture<Topology> getTopology() {
    return client.getTopology();
  }

  /** Follows the first answer that shows a group's outcome. */
  void expectStreamEvent() {
    if (stream != null) {
      stream.expectEvent();
    }
  }

  boolean isIdle() {
    return openRequestCount == 0;
  }

  boolean isStreamCaughtUp() {
    return stream == null || stream.isCaughtUp();
  }

  private void submitGroup(
      boolean resubmit,
      Group group,
      long scheduledNs,
      long timeoutNs,
      Consumer<GroupResult> callback,
      long nowNs) {
    awaitResult(
        client.trySubmit(group, Duration.ofNanos(timeoutNs)),
        result -> {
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
          callback.accept(result);
        });
  }

  /** A future would hide an exception of {@code callback}, and so an incomplete history. */
  private void awaitResult(CompletableFuture<GroupResult> future, Consumer<GroupResult> callback) {
    openRequestCount++;
    var unused =
        future.thenAccept(
            result -> {
              openRequestCount--;
              try {
                callback.accept(result);
              } catch (RuntimeException e) {
                failureHandler.accept(e);
              }
            });
  }
}
