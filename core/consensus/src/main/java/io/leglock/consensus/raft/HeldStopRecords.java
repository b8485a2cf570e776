package io.leglock.consensus.raft;

import io.leglock.consensus.log.LogSummary;
import io.leglock.consensus.raft.PeerMessage.StopNotice;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The {@link StopRecord}s that one replica holds for its peers. They are never stored. */
final class HeldStopRecords {
  private final Map<Integer, StopRecord> recordsByNode = new HashMap<>();

  /** The start that each record is bound to. */
  private final Map<Integer, Long> noncesByNode = new HashMap<>();

  /**
   * Returns whether the record is now held.
   *
   * @param restartToken this replica's, which a probe of a new start changes. So a notice that such
   *     a probe has overtaken is rejected.
   */
  boolean tryHoldRecord(int node, StopNotice notice, long restartToken, LogSummary own) {
    StopRecord record = notice.record();
    if (record == null || notice.holderToken() != restartToken || !record.hasMembershipOf(own)) {
      return false;
    }
    recordsByNode.put(node, record);
    noncesByNode.remove(node);
    return true;
  }

  /**
   * Drops each record that {@code sender} does not hold although it is a voter. That voter takes
   * part in Raft again, so it may have done so with a start that an operator resumed.
   */
  void onRaftMessage(int sender) {
    if (!recordsByNode.isEmpty()) {
      recordsByNode
          .values()
          .removeIf(
              record -> record.summary().hasVoter(sender) && !record.holders().contains(sender));
    }
  }

  /** Returns the record for the start {@code nonce} of {@code node}, if that is its first. */
  @Nullable StopRecord findRecord(int node, long nonce, LogSummary own) {
    StopRecord record = recordsByNode.get(node);
    if (record == null || nonce == record.nonce()) {
      return null;
    }
    boolean isFirstStart = noncesByNode.computeIfAbsent(node, unused -> nonce) == nonce;
    if (!isFirstStart || !record.hasMembershipOf(own)) {
      recordsByNode.remove(node);
      return null;
    }
    return record;
  }
}
