package io.leglock.participant.ledger;

import io.leglock.protocol.message.session.HistoryMark;
import io.leglock.protocol.message.session.WatermarkExceptions;
import io.leglock.protocol.paxos.Acceptor;
import java.util.List;

/** Receives the entries of a ledger in order. {@link EntryType} describes each. */
public interface LedgerVisitor {
  /**
   * The following entries restate all live state, but may omit the verdicts that this segment has.
   */
  void onCheckpoint(int venue);

  /** Follows {@link #onCheckpoint}. */
  default void onDroppedDates(List<Integer> epochDays) {}

  void onKey(EntryType type, int shard, long sequence);

  void onTerms(EntryType type, int shard, long sequence, LockTerms terms);

  default void onAcceptor(int shard, long sequence, Acceptor acceptor) {}

  default void onWatermark(
      int shard, HistoryMark mark, WatermarkExceptions exceptions, List<LedgerGap> gaps) {}

  default void onKnownTerms(int shard, KnownTerms terms) {}

  default void onVerdictWord(int shard, long firstSequence, long word) {}
}
