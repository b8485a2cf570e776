package io.leglock.consensus.log;

import io.leglock.protocol.codec.Encodable;
import io.leglock.storage.log.DurableLog;
import java.util.ArrayDeque;
import java.util.List;

/** One shard's records in the lane's log, and the actions that wait for them to be durable. */
public final class ShardLog {
  private static final int MAX_DEFERRED_COUNT = 4096;

  private record Deferred(long position, Runnable action) {}

  private final DurableLog log;
  private final int shard;
  private final ArrayDeque<Deferred> deferredActions = new ArrayDeque<>();
  private long appendedPosition;

  public ShardLog(DurableLog log, int shard) {
    this.log = log;
    this.shard = shard;
  }

  public void writeTerm(int term, int votedNode) {
    writeRecord(RecordType.TERM, out -> out.writeInt(term).writeOptionalIndex(votedNode));
  }

  public void writeEntry(Entry entry, long commitIndex) {
    // Past this entry the disk may still hold entries that the next records replace.
    writeRecord(
        RecordType.ENTRY, out -> out.writeLong(Math.min(commitIndex, entry.index())).write(entry));
  }

  public void writeCommit(long commitIndex) {
    writeRecord(RecordType.COMMIT, out -> out.writeLong(commitIndex));
  }

  public void writeSnapshot(SnapshotImage image) {
    writeRecord(RecordType.SNAPSHOT, image);
  }

  public void writeTombstone(LogSummary tombstone) {
    writeRecord(RecordType.TOMBSTONE, tombstone);
  }

  public void writeLogLost(boolean isLogLost) {
    writeRecord(RecordType.LOG_LOST, out -> out.writeBoolean(isLogLost));
  }

  public void writeStopHolders(List<Integer> holders) {
    writeRecord(RecordType.STOP_HOLDERS, out -> out.writeIntList(holders));
  }

  public void writeReset() {
    writeRecord(RecordType.RESET, out -> {});
  }

  /** Returns whether all records written so far are durable. */
  public boolean isDurable() {
    return log.getDurablePosition() >= appendedPosition;
  }

  /** Runs {@code action} once the records written so far are durable, which may be at once. */
  public void runWhenDurable(Runnable action) {
    if (deferredActions.isEmpty() && isDurable()) {
      action.run();
    } else {
      deferredActions.add(new Deferred(appendedPosition, action));
    }
  }

  public void runDurableActions() {
    while (!deferredActions.isEmpty()
        && deferredActions.getFirst().position() <= log.getDurablePosition()) {
      deferredActions.removeFirst().action().run();
    }
  }

  public boolean hasDeferredActions() {
    return !deferredActions.isEmpty();
  }

  /** Returns true while callers must refuse work that would defer another action. */
  public boolean isBacklogged() {
    return deferredActions.size() >= MAX_DEFERRED_COUNT;
  }

  private void writeRecord(RecordType type, Encodable body) {
    appendedPosition = log.append(out -> out.writeInt(shard).writeEnum(type).write(body));
  }
}
