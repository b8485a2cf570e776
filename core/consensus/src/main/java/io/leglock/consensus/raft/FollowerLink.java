package io.leglock.consensus.raft;

import io.leglock.consensus.Health;
import io.leglock.consensus.log.Entry;
import io.leglock.consensus.log.EntryBuffer;
import io.leglock.consensus.log.SnapshotImage;
import io.leglock.consensus.raft.PeerMessage.Append;
import io.leglock.consensus.raft.PeerMessage.AppendReply;
import io.leglock.consensus.raft.PeerMessage.Heartbeat;
import io.leglock.consensus.raft.PeerMessage.HeartbeatReply;
import io.leglock.consensus.raft.PeerMessage.SnapshotTransfer;
import java.util.ArrayDeque;

/**
 * The leader's traffic with one follower.
 *
 * <pre>
 * matching  -> streaming  when the follower accepts the one outstanding append
 * streaming -> matching   after a rejection, a lost message, a disconnection or a restart
 * </pre>
 *
 * <p>While streaming, each entry leaves at once, whatever is in flight. Every message has a
 * sequence number, which its reply echoes. Heartbeats fill every silence, and their replies detect
 * a lost append, so nothing is retransmitted to a follower that is dead or still syncing.
 */
final class FollowerLink {
  private static final int MAX_APPEND_BYTES = 256 << 10;
  private static final int MAX_IN_FLIGHT_BYTES = 2 << 20;
  private static final int RESPONSIVE_TICKS = 4;
  private static final int LAG_ROUND_TICKS = 40;
  private static final int MIN_BOUNDED_LAG_ROUNDS = 2;

  /** An append replaces a tick's heartbeat only if it is this recent, which bounds a silence. */
  private static final long RECENT_APPEND_NS = 10_000_000;

  private record SentAppend(long lastIndex, int byteCount) {}

  private final int node;
  private final ConsensusContext context;
  private final RaftCore core;
  private final EntryBuffer entries;
  private final PeerSender sender;
  private final ArrayDeque<SentAppend> inFlightAppends = new ArrayDeque<>();
  private int inFlightBytes;
  private long sentIndex;
  private long lastAppendSequence;
  private long answeredSequence;

  /**
   * A reply to this or an earlier message precedes the last rewind, and so may precede a restart.
   */
  private long rewindSequence;

  private long contactTick;
  private long lastAppendNs;
  private Health health = Health.INCOMPLETE;
  private boolean isConnected;
  private boolean isStreaming;
  private boolean hasAcceptedSinceTick;
  private long lagTargetIndex = Long.MAX_VALUE;
  private long lagTargetTick;
  private int boundedLagRoundCount;

  /** Creates a link whose first append carries the last of {@code entries}. */
  FollowerLink(
      int node, ConsensusContext context, RaftCore core, EntryBuffer entries, PeerSender sender) {
    this.node = node;
    this.context = context;
    this.core = core;
    this.entries = entries;
    this.sender = sender;
    sentIndex = entries.getLastIndex() - 1;
    contactTick = context.clock().getTick();
    core.forgetMatch(node);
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

  /**
   * Returns whether, in each of the last rounds of one second, this follower synced what was
   * committed at the round's start (thesis 4.2.1).
   */
  boolean hasBoundedLag() {
    return boundedLagRoundCount >= MIN_BOUNDED_LAG_ROUNDS;
  }

  /** Returns the index after which this follower may still need entries. */
  long getReceivedIndex() {
    return isStreaming ? core.getMatchIndex(node) : sentIndex;
  }

  /** Returns the highest sequence number that the follower has answered in this term. */
  long getAnsweredSequence() {
    return answeredSequence;
  }

  Health getHealth() {
    return isResponsive() && isComplete() ? health : Health.INELIGIBLE;
  }

  /** Returns whether the follower had the whole state when it last replied. */
  boolean isComplete() {
    return !health.equals(Health.INCOMPLETE);
  }

  void setHealth(Health health) {
    this.health = health;
  }

  void onDisconnect() {
    isConnected = false;
    sentIndex = getReceivedIndex();
    isStreaming = false;
  }

  /** Sends the entries that are new, as far as the follower can take them. */
  void sendEntries() {
    if (lastAppendSequence == 0) {
      rewindTo(sentIndex);
    }
    while (isStreaming
        && !needsSnapshot()
        && sentIndex < entries.getLastIndex()
        && inFlightBytes < MAX_IN_FLIGHT_BYTES) {
      Append append = sendAppend();
      int byteCount = 0;
      for (Entry entry : append.entries()) {
        byteCount += entry.getSizeBytes();
      }
      sentIndex = append.getLastIndex();
      inFlightAppends.add(new SentAppend(sentIndex, byteCount));
      inFlightBytes += byteCount;
    }
  }

  /** Sends a fresh snapshot if the follower needs entries that are no longer in memory. */
  void sendSnapshotIfNeeded(Applier applier) {
    if (needsSnapshot() && isResponsive() && inFlightAppends.isEmpty()) {
      SnapshotImage image = applier.takeSnapshot();
      sentIndex = image.position().index();
      isStreaming = false;
      // No other snapshot follows until a later heartbeat finds the follower idle.
      inFlightAppends.add(new SentAppend(sentIndex, 0));
      lastAppendSequence = sender.takeSequence();
      rewindSequence = lastAppendSequence;
      sender.send(node, new SnapshotTransfer(core.getTerm(), image));
      context.metrics().countEvent("raft_snapshot_sent");
    }
  }

  void onTick() {
    // Acknowledgements wait for the follower's disk, so appends alone do not prove contact.
    if (context.clock().getNowNs() - lastAppendNs > RECENT_APPEND_NS || !hasAcceptedSinceTick) {
      sendHeartbeat();
    }
    hasAcceptedSinceTick = false;
    if (context.clock().getTick() >= lagTargetTick) {
      boolean hasReachedTarget = core.getMatchIndex(node) >= lagTargetIndex;
      boundedLagRoundCount = hasReachedTarget ? boundedLagRoundCount + 1 : 0;
      lagTargetIndex = Math.max(core.getCommitIndex(), core.getEffectiveMembership().index());
      lagTargetTick = context.clock().getTick() + LAG_ROUND_TICKS;
    }
  }

  void sendHeartbeat() {
    sender.send(
        node,
        new Heartbeat(
            core.getTerm(), entries.getPosition(core.getCommitIndex()), sender.takeSequence()));
  }

  void onHeartbeatReply(HeartbeatReply reply) {
    recordContact(reply.sequence());
    boolean awaitsReply = !isStreaming || !inFlightAppends.isEmpty();
    if (awaitsReply && reply.sequence() > lastAppendSequence && !reply.isBusy()) {
      rewindTo(getReceivedIndex());
    }
  }

  void onAppendReply(AppendReply reply) {
    recordContact(reply.sequence());
    if (reply.sequence() <= rewindSequence) {
      return;
    }
    if (reply.index() > entries.getLastIndex()) {
      context.metrics().countEvent("raft_message_rejected");
      return;
    }
    if (!reply.isSuccess()) {
      rewindTo(reply.index());
      return;
    }
    core.recordMatch(node, reply.index());
    sentIndex = Math.max(sentIndex, reply.index());
    isStreaming = true;
    hasAcceptedSinceTick = true;
    while (!inFlightAppends.isEmpty() && inFlightAppends.element().lastIndex() <= reply.index()) {
      inFlightBytes -= inFlightAppends.remove().byteCount();
    }
  }

  /** Discards the follower's acknowledgements, and asks for a new one. */
  void verifyMatch() {
    rewindTo(sentIndex);
  }

  private void rewindTo(long index) {
    core.forgetMatch(node);
    sentIndex = index;
    isStreaming = false;
    inFlightAppends.clear();
    inFlightBytes = 0;
    rewindSequence = sender.takeSequence();
    if (!needsSnapshot()) {
      sendAppend();
    }
  }

  private Append sendAppend() {
    lastAppendSequence = sender.takeSequence();
    lastAppendNs = context.clock().getNowNs();
    Append append =
        new Append(
            core.getTerm(),
            entries.getPosition(sentIndex),
            entries.listEntriesAfter(sentIndex, MAX_APPEND_BYTES),
            core.getCommitIndex(),
            lastAppendSequence);
    sender.send(node, append);
    return append;
  }

  private boolean needsSnapshot() {
    return sentIndex < entries.getBaseIndex();
  }

  private void recordContact(long replySequence) {
    answeredSequence = Math.max(answeredSequence, replySequence);
    contactTick = context.clock().getTick();
    isConnected = true;
  }
}
