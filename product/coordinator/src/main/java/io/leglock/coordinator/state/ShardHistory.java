package io.leglock.coordinator.state;

import io.leglock.protocol.codec.Decoder;
import io.leglock.protocol.codec.Encodable;
import io.leglock.protocol.codec.Encoder;
import io.leglock.protocol.message.client.HistoryPath;
import io.leglock.protocol.message.client.HistoryPath.Branch;
import io.leglock.protocol.message.session.HistoryMark;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * The random ID that each cold start and each recovery gives the log from there on. A rollback of
 * every replica restarts them all, so the abandoned history and the new one get different IDs.
 */
public final class ShardHistory implements Encodable {
  /** Bounds the snapshot and each probe. It applies to the branches and to the recovered marks. */
  private static final int MAX_ID_COUNT = 256;

  private final List<Branch> branches = new ArrayList<>();

  /** The highest watermark of each history in the ledgers that a recovery has read. */
  private final SortedMap<Long, Long> recoveredWatermarkById = new TreeMap<>();

  private long entryCount;

  /** The highest watermark whose ID {@link #MAX_ID_COUNT} has removed. */
  private long uncheckedWatermark;

  void startBranch(long historyId, long nextSequence) {
    branches.add(new Branch(historyId, entryCount, nextSequence));
    if (branches.size() > MAX_ID_COUNT) {
      branches.remove(0);
      uncheckedWatermark = Math.max(uncheckedWatermark, branches.get(0).startSequence());
    }
  }

  /**
   * Returns the number of the entry that is being applied. It is 0 before the first branch, since
   * no snapshot of an earlier release has a count.
   */
  long getEntryNumber() {
    return branches.isEmpty() ? 0 : entryCount + 1;
  }

  void finishEntry() {
    entryCount = getEntryNumber();
  }

  void addRecoveredMark(HistoryMark mark) {
    recoveredWatermarkById.merge(mark.historyId(), mark.watermark(), Math::max);
    if (recoveredWatermarkById.size() > MAX_ID_COUNT) {
      long oldestId =
          Collections.min(recoveredWatermarkById.entrySet(), Map.Entry.comparingByValue()).getKey();
      uncheckedWatermark = Math.max(uncheckedWatermark, recoveredWatermarkById.remove(oldestId));
    }
  }

  public HistoryPath getPath() {
    return new HistoryPath(List.copyOf(branches), entryCount);
  }

  /** Returns the {@link HistoryMark#historyId} of {@code watermark}. */
  public long findHistoryId(long watermark) {
    for (int index = branches.size() - 1; index >= 0; index--) {
      if (branches.get(index).startSequence() < watermark) {
        return branches.get(index).historyId();
      }
    }
    return HistoryMark.NO_HISTORY_ID;
  }

  /**
   * Returns whether a ledger with {@code mark} has passed a sequence number of another history. A
   * rollback that lost no sequence number abandons no ledger.
   */
  public boolean isAbandoned(HistoryMark mark) {
    return mark.historyId() != findHistoryId(mark.watermark())
        && mark.watermark() > uncheckedWatermark
        && mark.watermark() > recoveredWatermarkById.getOrDefault(mark.historyId(), 0L);
  }

  @Override
  public void encode(Encoder out) {
    out.write(getPath()).writeLong(uncheckedWatermark).writeInt(recoveredWatermarkById.size());
    recoveredWatermarkById.forEach((id, watermark) -> out.write(new HistoryMark(id, watermark)));
  }

  static ShardHistory decode(Decoder in) {
    ShardHistory history = new ShardHistory();
    HistoryPath path = HistoryPath.decode(in);
    history.branches.addAll(path.branches());
    history.entryCount = path.entryCount();
    history.uncheckedWatermark = in.readLong();
    in.readList(HistoryMark::decode).forEach(history::addRecoveredMark);
    return history;
  }
}
