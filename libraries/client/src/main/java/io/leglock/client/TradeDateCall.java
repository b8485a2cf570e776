package io.leglock.client;

import io.leglock.protocol.cluster.TradeDateChange;
import io.leglock.protocol.message.client.ClientReply;
import io.leglock.protocol.message.client.ClientRequest;
import io.leglock.protocol.message.client.TradeDateReply;
import io.leglock.protocol.message.client.TradeDateRequest;
import org.agrona.collections.LongHashSet;
import org.jspecify.annotations.Nullable;

/**
 * Reads one shard's trade dates, and then sends any change on the condition that its date has had
 * no other since. So an attempt that arrives late cannot undo a later change.
 */
final class TradeDateCall extends ClusterRequest {
  private static final long NO_SEQUENCE = -1;

  private final @Nullable TradeDateChange change;
  private final LongHashSet readAttemptIds = new LongHashSet();
  private long readSequence = NO_SEQUENCE;

  TradeDateCall(int shard, @Nullable TradeDateChange change, long resultDeadlineNs) {
    super(
        shard,
        (attemptId, link) -> new TradeDateRequest(attemptId, shard, null, 0),
        resultDeadlineNs);
    this.change = change;
  }

  @Override
  ClientRequest createMessage(long attemptId, NodeLink link, long nowNs) {
    if (readSequence == NO_SEQUENCE) {
      readAttemptIds.add(attemptId);
      return super.createMessage(attemptId, link, nowNs);
    }
    return new TradeDateRequest(attemptId, shard, change, readSequence);
  }

  @Override
  boolean tryConsumeInterimReply(ClientReply reply) {
    if (change == null || !readAttemptIds.contains(reply.requestId())) {
      return false;
    }
    if (readSequence == NO_SEQUENCE) {
      readSequence = ((TradeDateReply) reply).nextSequence();
    }
    return true;
  }
}
