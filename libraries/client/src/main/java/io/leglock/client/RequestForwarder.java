package io.leglock.client;

import io.leglock.protocol.actor.Network;
import io.leglock.protocol.message.Message;
import io.leglock.protocol.message.client.ClientRequest;
import io.leglock.protocol.message.client.ErrorCode;
import io.leglock.protocol.message.client.LeaderTiming;
import io.leglock.protocol.message.client.Redirect;
import io.leglock.protocol.message.client.Rejection;
import io.leglock.protocol.message.client.SubmitView;
import io.leglock.protocol.metrics.Metrics;
import io.leglock.protocol.metrics.Stage;
import io.leglock.protocol.metrics.StageHistogram;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;

/**
 * The second hop: passes traders' checked requests to the shards, with the routing and the retry
 * rules of the client library. It serves the gateway, and is not a stable API.
 */
public final class RequestForwarder {
  /**
   * After this time past its start deadline, a submission is UNKNOWN, and its client asks again.
   */
  static final long RESULT_TIMEOUT_NS = TimeUnit.SECONDS.toNanos(10);

  static final int MAX_OPEN_REQUESTS = 262_144;

  /** Past half of the limit, only the connections with fewer open requests get more. */
  static final int RESERVED_REQUESTS_PER_CONNECTION = 64;

  private final ClientActor shardClient;
  private final Network network;
  private final StageHistogram gatewayStage;
  private final AtomicLong deferralCount;

  /** {@code shardClient} comes from {@link ClientActor#createForShards}, on the same thread. */
  public RequestForwarder(ClientActor shardClient, Network network, Metrics metrics) {
    this.shardClient = shardClient;
    this.network = network;
    gatewayStage = new StageHistogram(metrics, Stage.GATEWAY);
    deferralCount = metrics.getCounter("gateway_requests_deferred");
  }

  /**
   * Forwards a valid submission. A repeated attempt takes over the open one's reply, and the
   * earlier attempt is answered as having started nothing, so that retries never multiply.
   */
  public void forwardSubmit(ForwardedConnection connection, SubmitView submit, long nowNs) {
    long sequence = Request.toSequence(submit.requestId());
    ForwardedSubmit open = connection.submitsBySequence.get(sequence);
    if (open != null && open.hasSameGroup(submit)) {
      deferAttempt(connection, open.clientRequestId);
      open.clientRequestId = submit.requestId();
    } else if (tryOpenRequest(connection, submit)) {
      long startDeadlineNs = clampTime(submit.getStartDeadlineNs(), nowNs);
      ForwardedSubmit request =
          new ForwardedSubmit(this, connection, submit, startDeadlineNs, nowNs);
      connection.submitsBySequence.putIfAbsent(sequence, request);
      shardClient.startRequest(request, nowNs);
    }
  }

  /** Answers {@code submit} with UNKNOWN or NO_QUORUM, for a gateway with no config lease. */
  public void forwardLookup(ForwardedConnection connection, SubmitView submit, long nowNs) {
    if (tryOpenRequest(connection, submit)) {
      shardClient.startRequest(new ForwardedLookup(this, connection, submit, nowNs), nowNs);
    }
  }

  /** Forwards any other request for one shard. {@code request} must be a record. */
  public void forwardCall(ForwardedConnection connection, ClientRequest request, long nowNs) {
    if (tryOpenRequest(connection, request)) {
      shardClient.startRequest(new ForwardedCall(this, connection, request, nowNs), nowNs);
    }
  }

  /** Keeps a client's time within the range in which its conversion cannot overflow. */
  static long clampTime(long timeNs, long nowNs) {
    long rangeNs = 2 * SubmissionRequest.MAX_START_TIMEOUT_NS;
    return Math.max(nowNs - rangeNs, Math.min(timeNs, nowNs + rangeNs));
  }

  /** Unless the client's own token is revoked, UNAUTHENTICATED concerns the gateway's. */
  static Rejection createRejection(
      ForwardedConnection connection,
      long requestId,
      ErrorCode code,
      String detail,
      Request request) {
    return code == ErrorCode.UNAUTHENTICATED && !connection.isClosed
        ? new Rejection(
            requestId, ErrorCode.NO_QUORUM, "the gateway's service.token is revoked or unknown")
        : new Rejection(requestId, code, detail, request.isLookedUp);
  }

  void sendTiming(ForwardedConnection connection, long requestId, long ageNs, long leaderNs) {
    gatewayStage.recordDuration(ageNs - leaderNs);
    network.send(connection.client, new LeaderTiming(requestId, ageNs));
  }

  void finishRequest(ForwardedConnection connection, Message reply) {
    connection.openRequestCount--;
    network.send(connection.client, reply);
  }

  /** A full gateway has not looked the ID up, so it defers the request and does not refuse it. */
  private boolean tryOpenRequest(ForwardedConnection connection, ClientRequest request) {
    int limit =
        connection.openRequestCount < RESERVED_REQUESTS_PER_CONNECTION
            ? MAX_OPEN_REQUESTS
            : MAX_OPEN_REQUESTS / 2;
    if (shardClient.getOpenRequestCount() >= limit) {
      deferralCount.incrementAndGet();
      deferAttempt(connection, request.requestId());
      return false;
    }
    connection.openRequestCount++;
    return true;
  }

  private void deferAttempt(ForwardedConnection connection, long requestId) {
    network.send(connection.client, new Redirect(requestId, 0, -1));
  }
}
