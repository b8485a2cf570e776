package io.leglock.consensus;

import io.leglock.consensus.PeerMessage.AppendReply;
import io.leglock.consensus.PeerMessage.ProbeReply;
import io.leglock.consensus.PeerMessage.VoteReply;
import io.leglock.consensus.PeerMessage.VoteRequest;

/**
 * Sends a replica's messages. Votes, acknowledgements and probe replies wait for the log's sync.
 */
final class PeerSender {
  private final ConsensusContext context;
  private final int shard;
  private final ShardLog log;
  private final ReplyFence fence;
  private long requestEpoch;
  private long lastSequence;

  PeerSender(ConsensusContext context, int shard, ShardLog log, ReplyFence fence) {
    this.context = context;
    this.shard = shard;
    this.log = log;
    this.fence = fence;
  }

  /** Sets the epoch that replies echo, from the request that is being handled. */
  void setRequestEpoch(long epoch) {
    requestEpoch = epoch;
  }

  /** Returns a positive number that is higher than that of every request so far. */
  long takeSequence() {
    return ++lastSequence;
  }

  void send(int node, PeerMessage message) {
    boolean isPromise = message instanceof AppendReply || message instanceof VoteReply;
    Envelope envelope =
        new Envelope(fence.getRestartToken(), isPromise ? requestEpoch : fence.getEpoch(), message);
    // A leader's messages need no sync: its term was durable before it asked for votes.
    boolean needsSync =
        isPromise || message instanceof VoteRequest || message instanceof ProbeReply;
    if (!needsSync) {
      envelope.send(context, shard, node);
    } else if (log.isBacklogged()) {
      context.metrics().countEvent("raft_reply_dropped");
    } else {
      log.runWhenDurable(() -> envelope.send(context, shard, node));
    }
  }
}
