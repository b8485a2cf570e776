package io.leglock.consensus;

import io.leglock.consensus.PeerMessage.Append;
import io.leglock.consensus.PeerMessage.AppendReply;
import io.leglock.consensus.PeerMessage.Heartbeat;
import io.leglock.consensus.PeerMessage.HeartbeatReply;
import io.leglock.consensus.PeerMessage.SnapshotTransfer;
import io.leglock.protocol.actor.Actor;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.IntPredicate;

/**
 * The leader's traffic with one follower. One request is outstanding at a time, so entries batch
 * while the follower syncs. Heartbeats fill every silence, and their replies detect a lost request,
 * so nothing is retransmitted to a follower that is dead or still syncing.
 *
 * <p>A follower that acknowledges only committed entries was not needed for their quorum, so its
 * next request waits for {@link #SPARE_DELAY_NS}. It then syncs several entries at once. If a
 * member of the quorum stalls, this follower's acknowledgement is the first, and it waits no more.
 * See journal/fewer-syncs.md.
 *
 * <p>A follower that syncs on its own thread answers no heartbeat while its disk stalls. An append
 * permits that only if commits wait for this follower, and the others provide quorum contact.
 */
final class FollowerLink {
  private static final int MAX_APPEND_BYTES = 512 << 10;
  private static final int RESPONSIVE_TICKS = 4;
  private static final int DEFERRAL_TICKS = 40;
  static final long SPARE_DELAY_NS = TimeUnit.MILLISECONDS.toNanos(5);

  private final int node;
  private final ConsensusContext context;
  private final RaftCore core;
  private final EntryBuffer entries;
  private final PeerSender sender;
  private final IntPredicate hasQuorumContactWithout;
  private long sequence;

  /** The sequence of the request that waits for {@code nextAppendNs}, or 0. */
  private long unsentSequence;

  private long nextAppendNs = Long.MIN_VALUE;
  private long readRound;
  private long contactTick;
  private long deferralEndTick;
  private boolean isConnected;
  private boolean hasSentSinceTick;
  private boolean needsSnapshot;
  private boolean isSpare;
  private boolean mayBeBlocked;

  FollowerLink(
      int node,
      ConsensusContext context,
      RaftCore core,
      EntryBuffer entries,
      PeerSender sender,
      IntPredicate hasQuorumContactWithout) {
    this.node = node;
    this.context = context;
    this.core = core;
    this.entries = entries;
    this.sender = sender;
    this.hasQuorumContactWithout = hasQuorumContactWithout;
    contactTick = context.clock().getTick();
  }

  int getNode() {
    return node;
  }

  long getSilentTicks() {
    return context.clock().getTick() - contactTick;
  }

  boolean isResponsive() {
    return isConnected && getSilentTicks() <= RESPONSIVE_TICKS;
  }

  boolean answersDuringDiskStall() {
    return isResponsive() && !mayBeBlocked;
  }

  void deferLeadership() {
    deferralEndTick = context.clock().getTick() + DEFERRAL_TICKS;
  }

  boolean isLeadershipDeferred() {
    return context.clock().getTick() < deferralEndTick;
  }

  void onDisconnect() {
    isConnected = false;
  }

  /** Sends the next request, or leaves it to {@link #poll} if this follower is spare. */
  void requestAppend(long newReadRound, long newSequence) {
    readRound = newReadRound;
    unsentSequence = newSequence;
    long unused = poll();
  }

  /** Sends the waiting request if it is due, and otherwise returns its deadline. */
  long poll() {
    if (unsentSequence != 0) {
      if (isMatched() && context.clock().getNowNs() < nextAppendNs) {
        return nextAppendNs;
      }
      sequence = unsentSequence;
      unsentSequence = 0;
      sendAppend();
    }
    return Actor.NO_DEADLINE;
  }

  private boolean isMatched() {
    return core.getMatchIndex(node) > 0;
  }

  private void sendAppend() {
    long previousIndex = core.getNextIndex(node) - 1;
    needsSnapshot = previousIndex < entries.getBaseIndex();
    if (needsSnapshot) {
      return;
    }
    List<Entry> batch =
        isMatched()
            ? entries.listEntriesAfter(previousIndex, RaftCore.MAX_APPEND_COUNT, MAX_APPEND_BYTES)
            : List.of();
    mayBeBlocked = !isSpare && hasQuorumContactWithout.test(node);
    sender.send(
        node,
        new Append(
            core.getTerm(),
            entries.getPosition(previousIndex),
            batch,
            core.getCommitIndex(),
            readRound,
            sequence,
            mayBeBlocked));
    hasSentSinceTick = true;
  }

  /** Sends a fresh snapshot if the follower needs entries that are no longer in memory. */
  void sendSnapshotIfNeeded(Applier applier) {
    if (needsSnapshot && isResponsive()) {
      needsSnapshot = false;
      SnapshotImage image = applier.takeSnapshot();
      core.setNextIndex(node, image.position().index() + 1);
      // Heartbeats that were sent before the snapshot must not report it as lost.
      sequence = -sequence;
      sender.send(node, new SnapshotTransfer(core.getTerm(), image));
      context.metrics().countEvent("raft_snapshot_sent");
    }
  }

  void onTick() {
    if (!hasSentSinceTick) {
      sender.send(
          node,
          new Heartbeat(core.getTerm(), entries.getPosition(core.getCommitIndex()), sequence));
    }
    hasSentSinceTick = false;
  }

  void recordContact() {
    contactTick = context.clock().getTick();
    isConnected = true;
  }

  void onHeartbeatReply(HeartbeatReply reply) {
    recordContact();
    if (reply.sequence() == sequence && !reply.isBusy()) {
      core.retransmit(node);
    }
  }

  void onAppendReply(AppendReply reply) {
    if (reply.sequence() == sequence) {
      mayBeBlocked = false;
    }
    if (reply.isSuccess() && reply.index() > core.getMatchIndex(node)) {
      isSpare = reply.index() <= core.getCommitIndex();
      if (isSpare) {
        nextAppendNs = context.clock().getNowNs() + SPARE_DELAY_NS;
      }
    }
    if (reply.isSuccess() || reply.sequence() == sequence) {
      core.handleAppendReply(node, reply);
    }
  }
}
