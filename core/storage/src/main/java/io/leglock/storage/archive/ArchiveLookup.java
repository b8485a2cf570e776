package io.leglock.storage.archive;

import io.leglock.protocol.group.FinalGroup;
import io.leglock.protocol.group.GroupId;
import java.util.function.ToLongFunction;
import org.agrona.collections.LongArrayList;
import org.jspecify.annotations.Nullable;

/**
 * The search for one ID in a partition. The partition's owner creates it, which reads only memory.
 * Any thread may then call {@link #readGroup}.
 */
public final class ArchiveLookup {
  private static final int BUFFER_BYTES = 512;

  private final GroupId id;
  private final ToLongFunction<GroupId> keyFunction;
  private final long key;
  private final GroupFile file;
  private final RunSet runs;
  private final ShardIndex index;
  private final long finishedBatchCount;
  private final RecordCursor.ByteSource source;

  /** Memory is searched first, because a batch leaves it only after its run is readable. */
  private final LongArrayList recentOffsets = new LongArrayList();

  ArchiveLookup(
      GroupId id,
      ToLongFunction<GroupId> keyFunction,
      GroupFile file,
      RunSet runs,
      ShardIndex index,
      GroupAppender appender) {
    this.id = id;
    this.keyFunction = keyFunction;
    this.file = file;
    this.runs = runs;
    this.index = index;
    key = keyFunction.applyAsLong(id);
    finishedBatchCount = index.getFinishedBatchCount();
    recentOffsets.addAll(index.findRecentOffsets(key));
    source = recentOffsets.isEmpty() ? file::readBytes : appender.shareRecords();
  }

  /** Waits for the disk, and returns the group or null. */
  public @Nullable FinalGroup readGroup() {
    LongArrayList offsets = new LongArrayList();
    offsets.addAll(recentOffsets);
    runs.collectOffsets(key, offsets);
    for (int candidate = 0; candidate < offsets.size(); candidate++) {
      long offset = offsets.getLong(candidate);
      FinalGroup group =
          FinalGroup.decode(
              file.requirePayload(new RecordCursor(file.format, source, offset, BUFFER_BYTES)));
      if (group.group().id().isSameId(id)) {
        return group;
      }
      // After a misdirected write the checksum is valid, but the record is of another key.
      if (keyFunction.applyAsLong(group.group().id()) != key) {
        throw file.recordMisplacedRecord(offset);
      }
    }
    return null;
  }

  /** Returns whether the ID may have been appended since the creation. Only the owner may ask. */
  public boolean isOutdated() {
    return index.getFinishedBatchCount() != finishedBatchCount
        || !recentOffsets.containsAll(index.findRecentOffsets(key));
  }
}
