package io.leglock.client;

import io.leglock.protocol.cluster.Topology;
import io.leglock.protocol.codec.Decoder;
import io.leglock.protocol.codec.Encoder;
import io.leglock.protocol.group.InvalidGroupException;
import io.leglock.protocol.message.EncodedMessage;
import io.leglock.protocol.message.Message;
import io.leglock.protocol.message.client.ClientReply;
import io.leglock.protocol.message.client.ClientRequest;
import io.leglock.protocol.message.client.CreditQuery;
import io.leglock.protocol.message.client.ErrorCode;
import io.leglock.protocol.message.client.FeedQuery;
import io.leglock.protocol.message.client.ForwardedRequest;
import io.leglock.protocol.message.client.HaltRequest;
import io.leglock.protocol.message.client.RecoveryRequest;
import io.leglock.protocol.message.client.RefusalQuery;
import io.leglock.protocol.message.client.StatusQuery;
import io.leglock.protocol.message.client.TradeDateRequest;
import io.leglock.protocol.message.client.VenueStateQuery;
import io.leglock.protocol.message.client.WaiverRequest;
import java.util.concurrent.TimeUnit;

/**
 * A trader's or an operator's request other than a submission, at a gateway. The gateway does not
 * know the caller's timeout, so it reports an outage at once, and the caller retries.
 */
final class ForwardedCall extends PageRequest {
  private static final long RESULT_TIMEOUT_NS = TimeUnit.SECONDS.toNanos(3);

  private final RequestForwarder forwarder;
  private final ForwardedConnection connection;
  private final ClientRequest request;

  ForwardedCall(
      RequestForwarder forwarder,
      ForwardedConnection connection,
      ClientRequest request,
      long nowNs) {
    super(
        NO_SHARD,
        attemptId ->
            new ForwardedRequest(
                connection.token, (ClientRequest) replaceId(request, attemptId).toRecord()),
        nowNs + RESULT_TIMEOUT_NS);
    this.forwarder = forwarder;
    this.connection = connection;
    this.request = request;
    isUnknownFinal = true;
    if (request instanceof StatusQuery query) {
      pinnedNode = query.node();
    }
  }

  @Override
  int resolveShard(Topology topology) {
    int requestedShard;
    if (request instanceof StatusQuery query) {
      return StatusRequest.resolveShard(topology, query.id(), query.node());
    } else if (request instanceof FeedQuery query) {
      requestedShard = query.shard();
    } else if (request instanceof HaltRequest halt) {
      requestedShard = halt.shard();
    } else if (request instanceof RefusalQuery query) {
      requestedShard = query.shard();
    } else if (request instanceof VenueStateQuery query) {
      requestedShard = query.shard();
    } else if (request instanceof TradeDateRequest dates) {
      requestedShard = dates.shard();
    } else if (request instanceof CreditQuery query) {
      requestedShard = query.shard();
    } else if (request instanceof WaiverRequest waiver) {
      requestedShard = waiver.shard();
    } else if (request instanceof RecoveryRequest recovery) {
      requestedShard = recovery.shard();
    } else {
      throw new InvalidGroupException("a gateway does not serve " + request.getType());
    }
    int shardCount = topology.shards().size();
    if (requestedShard < 0 || requestedShard >= shardCount) {
      throw new InvalidGroupException(
          "shard " + requestedShard + " is outside 0 to " + (shardCount - 1));
    }
    return requestedShard;
  }

  @Override
  ClientRequest createMessage(long attemptId, NodeLink link, long nowNs) {
    if (request instanceof HaltRequest halt) {
      long issuedNs =
          link.clock.toNodeDeadlineNs(RequestForwarder.clampTime(halt.issuedNs(), nowNs));
      return new ForwardedRequest(
          connection.token,
          new HaltRequest(
              attemptId, halt.shard(), halt.action(), halt.halt(), issuedNs, halt.author()));
    }
    return super.createMessage(attemptId, link, nowNs);
  }

  @Override
  boolean tryAwaitTransfer(NodeLink link, long lastPartialInputNs, long nowNs) {
    return (request instanceof FeedQuery || request instanceof RecoveryRequest)
        && super.tryAwaitTransfer(link, lastPartialInputNs, nowNs);
  }

  /** The new sample serves the caller's own retries; see {@link KillSwitchRequest}. */
  @Override
  boolean tryResampleClock(ErrorCode code) {
    return code == ErrorCode.CONFLICT && request instanceof HaltRequest && getAttemptCount() == 1;
  }

  @Override
  long getStartDeadlineNs() {
    return startedNs;
  }

  @Override
  boolean isWithdrawn() {
    return connection.isClosed;
  }

  @Override
  boolean hasSideEffects() {
    return request instanceof HaltRequest halt && !halt.action().isRead();
  }

  @Override
  void reportReply(ClientReply reply, long nowNs) {
    forwarder.finishRequest(connection, replaceId(reply, request.requestId()));
  }

  @Override
  void reportError(ErrorCode code, String detail, long nowNs) {
    forwarder.finishRequest(
        connection,
        RequestForwarder.createRejection(connection, request.requestId(), code, detail, this));
  }

  /** Every request and reply of these calls begins with its request ID. */
  private static Message replaceId(Message message, long requestId) {
    byte[] fields = new Encoder().write(message).toByteArray();
    Decoder in = new Decoder(fields);
    in.readLong();
    Encoder out = new Encoder().writeLong(requestId);
    out.writeRaw(fields, in.getPosition(), fields.length - in.getPosition());
    return new EncodedMessage().wrap(message.getType(), EncodedMessage.NO_SHARD, out);
  }
}
