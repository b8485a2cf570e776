package io.leglock.protocol.message.client;

import io.leglock.protocol.codec.Decoder;
import io.leglock.protocol.codec.Encodable;
import io.leglock.protocol.codec.Encoder;
import java.util.List;

/**
 * Identifies the log entries that a replica has applied. Terms and indexes do not, because they
 * repeat after a rollback of every replica. See journal/history-id.md.
 *
 * @param branches the most recent ones, oldest first
 * @param entryCount the applied entries, from the first branch that the shard ever had
 */
public record HistoryPath(List<Branch> branches, long entryCount) implements Encodable {
  public static final HistoryPath NONE = new HistoryPath(List.of(), 0);

  /**
   * The part of a log from one cold start or recovery to the next.
   *
   * @param startCount the entries that precede it
   * @param startSequence the shard's next sequence number at its start
   */
  public record Branch(long historyId, long startCount, long startSequence) implements Encodable {
    @Override
    public void encode(Encoder out) {
      out.writeLong(historyId).writeLong(startCount).writeLong(startSequence);
    }

    static Branch decode(Decoder in) {
      return new Branch(in.readLong(), in.readLong(), in.readLong());
    }
  }

  /** Returns the length of the prefix that both paths are known to have. */
  public long countSharedEntries(HistoryPath other) {
    List<Long> otherIds = other.branches.stream().map(Branch::historyId).toList();
    for (int index = branches.size() - 1; index >= 0; index--) {
      int otherIndex = otherIds.lastIndexOf(branches.get(index).historyId());
      if (otherIndex >= 0) {
        return Math.min(getEndCount(index), other.getEndCount(otherIndex));
      }
    }
    return 0;
  }

  /** Returns whether each path has an entry that the other lacks. */
  public boolean divergesFrom(HistoryPath other) {
    // Entries before the oldest listed branch cannot be compared.
    long unlistedCount = Math.max(getEndCount(-1), other.getEndCount(-1));
    return Math.max(unlistedCount, countSharedEntries(other))
        < Math.min(entryCount, other.entryCount);
  }

  private long getEndCount(int branchIndex) {
    return branchIndex + 1 < branches.size()
        ? branches.get(branchIndex + 1).startCount()
        : entryCount;
  }

  @Override
  public void encode(Encoder out) {
    out.writeList(branches).writeLong(entryCount);
  }

  public static HistoryPath decode(Decoder in) {
    return new HistoryPath(in.readList(Branch::decode), in.readLong());
  }
}
