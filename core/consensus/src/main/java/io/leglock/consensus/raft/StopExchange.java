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
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Leaves a stopped replica's {@link StopRecord} with its holders. A first notice finds the voters
 * that run. If there are more than the record needs, the next start can do without it, and none is
 * left: an operator might resume that start without the holders.
 */
final class StopExchange {
  /** How long the other voters get to answer once the holders have. */
  private static final int ANSWER_TIMEOUT_TICKS = 4;

  private final PeerSender sender;
  private final Consumer<List<Integer>> holderWriter;
  private final long nonce;
  private final LogSummary summary;
  private final int holderCount;

  /** The voters that have yet to answer the current notice. */
  private final Set<Integer> pendingNodes = new TreeSet<>();

  private final Map<Integer, Long> tokensByHolder = new TreeMap<>();
  private @Nullable StopRecord record;
  private int waitedTickCount;

  /**
   * Without {@code canRecord} it is complete at once.
   *
   * @param holderWriter logs the holders, which the notices then wait for
   */
  StopExchange(
      int node,
      PeerSender sender,
      Consumer<List<Integer>> holderWriter,
      long nonce,
      LogSummary summary,
      boolean canRecord) {
    this.sender = sender;
    this.holderWriter = holderWriter;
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

  void onTick() {
    if (hasOnlyHolders() && ++waitedTickCount >= ANSWER_TIMEOUT_TICKS) {
      createRecord();
    } else {
      sendNotices();
    }
  }

  void onReply(int node, StopReply reply, long restartToken) {
    if (reply.nonce() != nonce || !pendingNodes.contains(node)) {
      return;
    }
    if (reply.canHold()) {
      tokensByHolder.put(node, restartToken);
    }
    if (tokensByHolder.size() > holderCount) {
      pendingNodes.clear();
    } else if (record == null || reply.isHeld() || !reply.canHold()) {
      removeNode(node);
    }
  }

  /** A holder is never replaced, since it may have the record. */
  void removeNode(int node) {
    if (pendingNodes.remove(node) && pendingNodes.isEmpty() && hasOnlyHolders()) {
      createRecord();
    }
  }

  private boolean hasOnlyHolders() {
    return record == null && holderCount > 0 && tokensByHolder.size() == holderCount;
  }

  private void createRecord() {
    record = new StopRecord(nonce, summary, List.copyOf(tokensByHolder.keySet()));
    holderWriter.accept(record.holders());
    pendingNodes.clear();
    pendingNodes.addAll(record.holders());
    sendNotices();
  }
}
