package io.leglock.consensus.raft;

import io.leglock.consensus.log.LogSummary;
import io.leglock.consensus.log.Membership;
import io.leglock.consensus.raft.PeerMessage.StopNotice;
import io.leglock.consensus.raft.PeerMessage.StopReply;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Leaves a stopped replica's {@link StopRecord} with its holders. A first notice finds the voters
 * that run, and the first of them to answer get the record.
 */
final class StopExchange {
  private final PeerSender sender;
  private final long nonce;
  private final LogSummary summary;
  private final int holderCount;

  /** The voters that have yet to answer the current notice. */
  private final Set<Integer> pendingNodes = new TreeSet<>();

  private final Map<Integer, Long> tokensByHolder = new TreeMap<>();
  private @Nullable StopRecord record;

  /** Without {@code canRecord} it is complete at once. */
  StopExchange(int node, PeerSender sender, long nonce, LogSummary summary, boolean canRecord) {
    this.sender = sender;
    this.nonce = nonce;
    this.summary = summary;
    Membership membership = summary.committed();
    holderCount = membership.getMajority() - 1;
    if (canRecord && membership.equals(summary.effective()) && membership.voters().contains(node)) {
      pendingNodes.addAll(membership.voters());
      pendingNodes.remove(node);
    }
  }

  boolean isComplete() {
    return pendingNodes.isEmpty();
  }

  void sendNotices() {
    for (int node : pendingNodes) {
      sender.send(node, new StopNotice(nonce, tokensByHolder.getOrDefault(node, 0L), record));
    }
  }

  void onReply(int node, StopReply reply, long restartToken) {
    if (reply.nonce() != nonce || !pendingNodes.contains(node)) {
      return;
    }
    if (!reply.canHold()) {
      removeNode(node);
      return;
    }
    tokensByHolder.put(node, restartToken);
    if (record == null || reply.isHeld()) {
      pendingNodes.remove(node);
    }
    if (record == null && tokensByHolder.size() == holderCount) {
      record = new StopRecord(nonce, summary, List.copyOf(tokensByHolder.keySet()));
      pendingNodes.clear();
      pendingNodes.addAll(tokensByHolder.keySet());
      sendNotices();
    }
  }

  /** A holder is never replaced, since it may have the record. */
  void removeNode(int node) {
    pendingNodes.remove(node);
  }
}
