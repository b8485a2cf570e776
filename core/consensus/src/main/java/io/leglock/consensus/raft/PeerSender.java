package io.leglock.consensus.raft;

import io.leglock.consensus.log.ShardLog;
import io.leglock.consensus.raft.PeerMessage.Append;
import io.leglock.consensus.raft.PeerMessage.AppendReply;
import io.leglock.consensus.raft.PeerMessage.ProbeReply;
import io.leglock.consensus.raft.PeerMessage.StopNotice;
import io.leglock.consensus.raft.PeerMessage.VoteReply;
import io.leglock.protocol.actor.Address;
import io.leglock.protocol.codec.Encoder;
import io.leglock.protocol.message.EncodedMessage;
import io.leglock.protocol.message.MessageType;

/**
 * Sends a replica's messages. Votes, acknowledgements, probe replies and stop notices wait for the
 * log's sync.
 */
final class PeerSender {
  private static final int MAX_RETAINED_BYTES = 128 << 10;

  private final EncodedMessage encodedAppend = new EncodedMessage();
  private final ConsensusContext context;
  private final int shard;
  private final ShardLog log;
  private final ReplyFence fence;
  private final ReplicaHealth health;
  private Encoder appendFields = new Encoder();
  private long requestChallenge;
  private long lastSequence;

  PeerSender(
      ConsensusContext context, int shard, ShardLog log, ReplyFence fence, ReplicaHealth health) {
    this.context = context;
    this.shard = shard;
    this.log = log;
    this.fence = fence;
    this.health = health;
  }

  /** Sets the challenge that replies echo, from the request that is being handled. */
  void setRequestChallenge(long challenge) {
    requestChallenge = challenge;
  }

  /** Returns a positive number that is higher than that of every request so far. */
  long takeSequence() {
    return ++lastSequence;
  }

  void send(int node, PeerMessage message) {
    boolean isPromise = message instanceof AppendReply || message instanceof VoteReply;
    Envelope envelope =
        new Envelope(
            fence.getRestartToken(),
            isPromise ? requestChallenge : fence.getChallenge(),
            health.getReportedHealth(),
            message);
    // Requests need no sync: a candidate wins only once its term and its own vote are durable.
    boolean needsSync = isPromise || message instanceof ProbeReply || message instanceof StopNotice;
    if (message instanceof Append) {
      sendAppend(node, envelope);
    } else if (!needsSync) {
      envelope.send(context, shard, node);
    } else if (log.isBacklogged()) {
      context.metrics().countEvent("raft_reply_dropped");
    } else {
      log.runWhenDurable(() -> envelope.send(context, shard, node));
    }
  }

  /** Entries are most of what a leader sends, so they pass through a reused buffer. */
  private void sendAppend(int node, Envelope envelope) {
    envelope.writeMessageFields(appendFields.clear(), shard);
    context
        .network()
        .send(
            Address.ofCoordinator(node, context.self().lane()),
            encodedAppend.wrap(MessageType.CONSENSUS_MESSAGE, shard, appendFields));
    if (appendFields.getLength() > MAX_RETAINED_BYTES) {
      appendFields = new Encoder();
    }
  }
}
