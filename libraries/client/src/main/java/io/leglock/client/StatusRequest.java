package io.leglock.client;

import io.leglock.protocol.cluster.Topology;
import io.leglock.protocol.group.GroupId;
import io.leglock.protocol.group.InvalidGroupException;
import io.leglock.protocol.message.client.ClientReply;
import io.leglock.protocol.message.client.ClientRequest;
import io.leglock.protocol.message.client.ErrorCode;
import io.leglock.protocol.message.client.StatusQuery;
import io.leglock.protocol.message.client.StatusReply;
import org.jspecify.annotations.Nullable;

/** Reads a group without starting it. */
final class StatusRequest extends Request {
  final GroupId id;

  /** An outcome that this client reported for the group while this read was open. */
  @Nullable GroupResult reportedOutcome;

  private final OpenStatusReads statusReads;
  private final ResultCallback callback;

  StatusRequest(
      GroupId id,
      int node,
      long resultDeadlineNs,
      OpenStatusReads statusReads,
      ResultCallback callback) {
    super(resultDeadlineNs);
    this.id = id;
    this.pinnedNode = node;
    this.statusReads = statusReads;
    this.callback = callback;
  }

  @Override
  int resolveShard(Topology topology) {
    int resolvedShard = resolveShard(topology, id, pinnedNode);
    statusReads.addRead(this);
    return resolvedShard;
  }

  static int resolveShard(Topology topology, GroupId id, int node) {
    topology.catalog().validateId(id);
    int nodeCount = topology.coordinators().size();
    if (node < ClientActor.ANY_NODE || node >= nodeCount) {
      throw new InvalidGroupException("node " + node + " is outside 0 to " + (nodeCount - 1));
    }
    return id.computeShard(topology.shards().size());
  }

  @Override
  ClientRequest createMessage(long attemptId, NodeLink link, long nowNs) {
    return new StatusQuery(attemptId, id, pinnedNode);
  }

  @Override
  void reportReply(ClientReply reply, long nowNs) {
    reportResult(GroupResult.ofStatus((StatusReply) reply), nowNs);
  }

  /** A read that fails says nothing about the group, so it is never reported as REFUSED. */
  @Override
  void reportError(ErrorCode code, String detail, long nowNs) {
    reportResult(
        GroupResult.ofError(id, null, code.isRefusal() ? ErrorCode.UNKNOWN : code, detail), nowNs);
  }

  @Override
  boolean hasSideEffects() {
    return false;
  }

  private void reportResult(GroupResult result, long nowNs) {
    if (shard != NO_SHARD) {
      statusReads.removeRead(this);
      statusReads.shareResult(result);
    }
    callback.onResult(
        result.outcome() == null && reportedOutcome != null ? reportedOutcome : result, nowNs);
  }
}
