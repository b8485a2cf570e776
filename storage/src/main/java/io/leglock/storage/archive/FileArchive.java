package io.leglock.storage.archive;

import io.leglock.protocol.codec.Decoder;
import io.leglock.protocol.codec.Encodable;
import io.leglock.protocol.group.FinalGroup;
import io.leglock.protocol.group.GroupId;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.function.Consumer;
import org.agrona.collections.LongArrayList;
import org.jspecify.annotations.Nullable;

/**
 * One shard's archive in an {@link ArchiveStore}. The group file is the only source of truth: the
 * stored index covers a synced prefix of it, and opening indexes the rest again.
 */
final class FileArchive implements OutcomeArchive {
  private static final int LOOKUP_BUFFER_BYTES = 512;
  private static final int SCAN_BUFFER_BYTES = 64 << 10;
  private static final int FIRST_BATCH_KEY_COUNT = 20_000;

  private final int shard;
  private final ArchiveStore store;
  private final GroupFile file;
  private final RunSet runs;
  private final ShardIndex index;
  private final GroupAppender appender;
  private boolean isClosed;

  FileArchive(int shard, GroupFile file, ArchiveStore store) throws IOException {
    this.shard = shard;
    this.file = file;
    this.store = store;
    runs = new RunSet(store.getIndexDirectory(shard), file.getKeyMultiplier());
    index = new ShardIndex(runs, file.getKeyMultiplier());
    store.mergeScheduler.addRunSet(runs);
    try {
      appender = new GroupAppender(file, recoverTail(), store.writer, store.faults);
    } catch (IOException | RuntimeException e) {
      closeIndex();
      throw e;
    }
  }

  @Override
  public void append(GroupId id, Encodable group) {
    requireUsable();
    long offset = appender.getEndOffset();
    appender.appendGroup(group);
    index.addGroup(store.computeHash(id), getSize() - 1, offset);
    if (isBatchFull(getSize())) {
      storeIndexBatch();
    }
  }

  /** The writer passes the batch on after the sync, so the index never points past the file. */
  private void storeIndexBatch() {
    appender.requestSync();
    ArchiveWorker.Task indexing =
        index.finishBatch(new ArchivePrefix(getSize(), appender.getEndOffset()));
    store.writer.submitTask(() -> store.indexer.submitTask(indexing));
  }

  @Override
  public @Nullable FinalGroup find(GroupId id) {
    requireUsable();
    LongArrayList offsets = index.findIdOffsets(store.computeHash(id));
    for (int candidate = 0; candidate < offsets.size(); candidate++) {
      RecordCursor cursor =
          new RecordCursor(appender, offsets.getLong(candidate), LOOKUP_BUFFER_BYTES);
      FinalGroup group = FinalGroup.decode(requirePayload(cursor));
      if (group.group().id().equals(id)) {
        return group;
      }
    }
    return null;
  }

  @Override
  public int scanGroups(long position, int maxCount, Consumer<Decoder> visitor) {
    requireUsable();
    int groupCount = 0;
    if (position < getSize()) {
      RecordCursor cursor =
          new RecordCursor(appender, index.findCheckpointOffset(position), SCAN_BUFFER_BYTES);
      for (long skipCount = position % ShardIndex.CHECKPOINT_INTERVAL; skipCount > 0; skipCount--) {
        requirePayload(cursor);
      }
      for (; groupCount < Math.min(maxCount, getSize() - position); groupCount++) {
        visitor.accept(requirePayload(cursor));
      }
    }
    return groupCount;
  }

  @Override
  public long getSize() {
    return appender.getGroupCount();
  }

  @Override
  public void flush() {
    requireUsable();
    appender.requestSync();
  }

  @Override
  public long getDurableSize() {
    store.throwIfFailed();
    return appender.getDurableGroupCount();
  }

  @Override
  public boolean isBacklogged() {
    store.throwIfFailed();
    return appender.isBacklogged() || index.isBacklogged() || !store.hasSpaceFor(0);
  }

  /** Waits until every appended group is synced. */
  @Override
  public void close() {
    if (isClosed) {
      return;
    }
    isClosed = true;
    Closeable indexCloser = this::closeIndex;
    try (file;
        indexCloser) {
      appender.requestSync();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    } finally {
      store.onArchiveClosed(shard);
    }
  }

  /** May be called from any thread. */
  int getRunCount() {
    return runs.getRunCount();
  }

  /** Waits for the queued writes and runs, and cancels the merges. */
  private void closeIndex() throws IOException {
    store.writer.awaitTasks();
    store.indexer.awaitTasks();
    try (runs) {
      store.mergeScheduler.removeRunSet(runs);
    }
  }

  /** Indexes the groups after the stored index's prefix, and truncates a torn tail. */
  private ArchivePrefix recoverTail() throws IOException {
    ArchivePrefix indexed = runs.getPrefix();
    long syncedBytes = file.getSyncedBytesAtOpen();
    if (file.readBytes(indexed.endOffset() - 1, new byte[1]) == 0) {
      throw file.createCorruptionError(indexed.endOffset(), "the file is shorter than its index");
    }
    RecordCursor cursor = new RecordCursor(file::readBytes, indexed.endOffset(), SCAN_BUFFER_BYTES);
    long groupCount = indexed.groupCount();
    long offset = cursor.getOffset();
    for (Decoder payload = cursor.readPayload(); payload != null; payload = cursor.readPayload()) {
      index.addGroup(store.computeHash(FinalGroup.decodeId(payload)), groupCount++, offset);
      offset = cursor.getOffset();
      if (isBatchFull(groupCount) && offset <= syncedBytes) {
        store.indexer.submitTask(index.finishBatch(new ArchivePrefix(groupCount, offset)));
        store.indexer.awaitTasks();
        store.throwIfFailed();
      }
    }
    if (offset < syncedBytes) {
      throw file.createCorruptionError(offset, "a synced record is invalid");
    }
    file.rewriteTail(offset);
    file.syncPrefix(offset);
    return new ArchivePrefix(groupCount, offset);
  }

  /**
   * A new archive starts with small batches. Its first run and first merge recompile hot code,
   * which should happen before the load is high.
   */
  private boolean isBatchFull(long groupCount) {
    long keyLimit =
        Math.min(store.getBatchKeyLimit(), Math.max(FIRST_BATCH_KEY_COUNT, groupCount / 2));
    return index.getBatchKeyCount() >= keyLimit;
  }

  private Decoder requirePayload(RecordCursor cursor) {
    try {
      Decoder payload = cursor.readPayload();
      if (payload == null) {
        throw file.createCorruptionError(cursor.getOffset(), "an indexed record is invalid");
      }
      return payload;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void requireUsable() {
    if (isClosed) {
      throw new IllegalStateException("the archive of shard " + shard + " is closed");
    }
    store.throwIfFailed();
  }
}
