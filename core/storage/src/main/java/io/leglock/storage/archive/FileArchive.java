package io.leglock.storage.archive;

import io.leglock.protocol.codec.Decoder;
import io.leglock.protocol.codec.Encodable;
import io.leglock.protocol.group.FinalGroup;
import io.leglock.protocol.group.GroupKey;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * One partition of a shard's archive in an {@link ArchiveStore}. The group file is the only source
 * of truth: the stored index covers a synced prefix of it, and opening indexes the rest again.
 */
final class FileArchive implements OutcomeArchive {
  private static final int LOOKUP_BUFFER_BYTES = 512;
  private static final int REINDEX_STEP_GROUPS = 2_048;
  private static final int FIRST_BATCH_KEY_COUNT = 20_000;

  final Scrubber scrubber;
  final PartitionRepair repair;
  final GroupFile file;
  final AccountIndex accountIndex;

  private final String name;
  private final ArchiveStore store;
  private final ArchiveWorker writer;
  private final RunSet runs;
  private final ShardIndex index;
  private ArchivePrefix indexedPrefix;

  /** Null until the opening is complete. */
  private @Nullable GroupAppender appender;

  /** With {@link #lastGroup}, lets a read of other positions skip this file. Null until read. */
  private @Nullable ArchivedGroup firstGroup;

  private @Nullable ArchivedGroup lastGroup;
  private boolean hasJoinedMarker;
  private boolean isBusy;
  private boolean isClosed;

  FileArchive(String name, GroupFile file, ArchiveStore store, int shard) throws IOException {
    writer = store.getWriter(shard);
    this.name = name;
    this.file = file;
    this.store = store;
    runs =
        new RunSet(
            store.files.getIndexDirectory(name),
            file.getKeyMultiplier(),
            file.getLength(),
            store.fileCache);
    index = new ShardIndex(runs, file.getKeyMultiplier());
    scrubber = new Scrubber(file, runs);
    repair = new PartitionRepair(store, store.getCopier(shard), file, runs, index);
    indexedPrefix = runs.getPrefix();
    hasJoinedMarker = store.files.getJoinedMarker(name).exists();
    accountIndex = store.openAccountIndex(name, file);
    store.mergeScheduler.addRunSet(runs);
    loadSummaries(store.getCopier(shard));
    if (!file.isCreated()) {
      // The creation takes two syncs, for which the owner's thread must not wait.
      writer.submitTask(file::openFile);
      appender = new GroupAppender(file, indexedPrefix, store, writer);
      return;
    }
    try {
      reindexTail();
    } catch (RuntimeException e) {
      closeIndex();
      throw e;
    }
  }

  @Override
  public void append(GroupKey id, Encodable payload) {
    requireUsable();
    lastGroup = null;
    long offset = getAppender().getEndOffset();
    getAppender().appendGroup(payload);
    index.addGroup(store.computeHash(id, file), getSize() - 1, offset);
    if (isBatchFull(getSize())) {
      markBusy();
      storeIndexBatch(index.getBatchKeyCount());
    }
  }

  /** Until this ends, each lookup is a read on another thread. */
  private void loadSummaries(ArchiveWorker worker) {
    if (runs.getRunCount() > 0) {
      worker.submitTask(
          () -> {
            while (runs.tryLoadStep()) {}
          });
    }
  }

  /** The writer passes the batch on after the sync, so the index never points past the file. */
  private void storeIndexBatch(int nextBatchCapacity) {
    getAppender().requestSync();
    ArchiveWorker.Task indexing =
        index.finishBatch(
            new ArchivePrefix(getSize(), getAppender().getEndOffset()), nextBatchCapacity);
    writer.submitTask(() -> store.indexer.submitTask(indexing));
    awaitIndexCapacity();
  }

  /** A follower cannot refuse outcomes, so it bounds its memory by waiting for a slow disk. */
  private void awaitIndexCapacity() {
    if (index.isFull()) {
      writer.awaitTasks();
      store.indexer.awaitTasks();
    }
  }

  @Override
  public @Nullable FinalGroup find(GroupKey id) {
    return mayContain(id) ? createLookup(id).readGroup() : null;
  }

  @Override
  public boolean mayContain(GroupKey id) {
    requireUsable();
    long key = computeKey(id);
    return !index.findRecentOffsets(key).isEmpty() || runs.mayContain(key);
  }

  @Override
  public ArchiveLookup createLookup(GroupKey id) {
    requireUsable();
    return new ArchiveLookup(id.toId(), this::computeKey, file, runs, index, getAppender());
  }

  private long computeKey(GroupKey id) {
    return index.toIdKey(store.computeHash(id, file));
  }

  @Override
  public GroupPage readGroups(
      Predicate<ArchivedGroup> startCondition, long endPosition, int maxCount) {
    requireUsable();
    if (getSize() == 0 || (lastGroup != null && !startCondition.test(lastGroup))) {
      return new GroupPage(List.of(), endPosition);
    }
    if (firstGroup == null) {
      firstGroup = readCheckpoint(0, getAppender());
    }
    if (firstGroup.position() >= endPosition) {
      return new GroupPage(List.of(), endPosition);
    }
    long recordIndex =
        startCondition.test(firstGroup)
            ? 0
            : findCheckpointBefore(startCondition, getSize(), getAppender());
    RecordCursor cursor =
        openCheckpoint(recordIndex, getAppender(), RecordCursor.SCAN_BUFFER_BYTES);
    List<ArchivedGroup> groups = new ArrayList<>();
    long byteCount = 0;
    for (;
        recordIndex < getSize() && !GroupPage.isFull(groups.size(), maxCount, byteCount);
        recordIndex++) {
      Decoder payload = file.requirePayload(cursor);
      ArchivedGroup header = ArchivedGroup.decodeWithoutFills(payload, recordIndex);
      if (recordIndex == getSize() - 1) {
        lastGroup = header;
      }
      if (header.position() >= endPosition) {
        break;
      }
      if (startCondition.test(header)) {
        groups.add(ArchivedGroup.decode(payload, recordIndex));
        byteCount += header.byteCount();
      }
    }
    return GroupPage.ofPrefix(groups, endPosition, maxCount);
  }

  @Override
  public PartitionScan openScan(PartitionScan.Bookmark start) {
    requireUsable();
    return new PartitionScan(this, getAppender().shareRecords(), start);
  }

  /**
   * Returns the record index of the last checkpoint that {@code startCondition} rejects. The steps
   * are powers of two, so the searches for consecutive pages read the same, cached records. Any
   * thread may call this with a {@code source} that it may read.
   */
  long findCheckpointBefore(
      Predicate<ArchivedGroup> startCondition, long recordCount, RecordCursor.ByteSource source) {
    long recordIndex = 0;
    for (long step = Long.highestOneBit(recordCount);
        step >= ShardIndex.CHECKPOINT_INTERVAL;
        step /= 2) {
      if (recordIndex + step < recordCount
          && !startCondition.test(readCheckpoint(recordIndex + step, source))) {
        recordIndex += step;
      }
    }
    return recordIndex;
  }

  /** May be called from any thread. */
  long findCheckpointOffset(long recordIndex) {
    return index.findCheckpointOffset(recordIndex);
  }

  private ArchivedGroup readCheckpoint(long recordIndex, RecordCursor.ByteSource source) {
    return ArchivedGroup.decodeWithoutFills(
        file.requirePayload(openCheckpoint(recordIndex, source, LOOKUP_BUFFER_BYTES)), recordIndex);
  }

  private RecordCursor openCheckpoint(
      long recordIndex, RecordCursor.ByteSource source, int bufferBytes) {
    return new RecordCursor(file.format, source, findCheckpointOffset(recordIndex), bufferBytes);
  }

  @Override
  public long getSize() {
    return appender == null ? indexedPrefix.groupCount() : appender.getGroupCount();
  }

  @Override
  public long getEndOffset() {
    return appender == null ? file.getSyncedBytes() : appender.getEndOffset();
  }

  @Override
  public CompletableFuture<byte[]> readRecords(long offset, int targetBytes) {
    requireUsable();
    RecordCursor.ByteSource source = appender == null ? file::readBytes : appender.shareRecords();
    return repair.readRecords(
        new RecordCursor(file.format, source, offset, RecordCursor.SCAN_BUFFER_BYTES),
        Math.min(getEndOffset(), offset + targetBytes));
  }

  @Override
  public long getDamagedOffset() {
    return file.getDamagedOffset();
  }

  @Override
  public CompletableFuture<Void> repairRecords(long offset, byte[] records) {
    requireUsable();
    // The source may be ahead of this replica, whose later records only the appender may write.
    // Only the header shows that the file has been extended over a gap.
    long endOffset =
        appender == null || hasGap() ? file.getSyncedBytes() : appender.getWrittenOffset();
    int byteCount = (int) Math.max(0, Math.min(records.length, endOffset - offset));
    return repair.writeRecords(
        offset, byteCount == records.length ? records : Arrays.copyOf(records, byteCount));
  }

  @Override
  public void skipRecords(ArchivePrefix prefix) {
    requireUsable();
    runs.addGap(prefix);
    getAppender().skipRecords(prefix, () -> runs.storeGap(prefix));
  }

  @Override
  public boolean hasGap() {
    return runs.hasGap();
  }

  @Override
  public long countMissingBytes() {
    return repair.countMissingBytes();
  }

  @Override
  public boolean isIntact() {
    // A damaged run becomes a gap, so the gap is tested last.
    return getDamagedOffset() == NO_DAMAGE && runs.findDamagedRun() == null && !hasGap();
  }

  @Override
  public boolean tryFinishOpening() {
    requireUsable();
    try {
      if (appender == null && getDamagedOffset() == NO_DAMAGE) {
        reindexGroups();
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return appender != null;
  }

  @Override
  public boolean hasJoined() {
    return hasJoinedMarker || getSize() > 0;
  }

  @Override
  public void markJoined() {
    if (!hasJoinedMarker) {
      hasJoinedMarker = true;
      writer.submitTask(() -> store.files.getJoinedMarker(name).writeValue(0));
    }
  }

  @Override
  public void flush() {
    requireUsable();
    getAppender().requestSync();
  }

  @Override
  public void releaseMemory() {
    requireUsable();
    if (index.getBatchKeyCount() > (isBusy ? 0 : IndexBatch.EXTRA_CAPACITY)
        && !index.isBacklogged()) {
      storeIndexBatch(0);
    }
    if (isBusy && index.getBatchKeyCount() == 0) {
      index.releaseEmptyBatch();
      isBusy = false;
      store.busyPartitions.remove(name);
    }
    getAppender().releaseBuffers();
  }

  @Override
  public long getDurableSize() {
    store.throwIfFailed();
    return getAppender().getDurableGroupCount();
  }

  @Override
  public boolean isBacklogged() {
    store.throwIfFailed();
    return (appender != null && appender.isBacklogged())
        || index.isBacklogged()
        || !store.hasSpaceFor(0);
  }

  /** Waits until every appended group is synced. */
  @Override
  public void close() {
    if (isClosed) {
      return;
    }
    isClosed = true;
    store.onArchiveClosing(name);
    Closeable indexCloser = this::closeIndex;
    try (file;
        indexCloser) {
      if (appender != null) {
        appender.requestSync();
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Closes the files without waiting. The writer and the indexer must have no task for them. */
  void discardFiles() throws IOException {
    store.onArchiveClosing(name);
    try (file) {
      closeRuns();
    }
  }

  /** May be called from any thread. */
  int getRunCount() {
    return runs.getRunCount();
  }

  /** Waits for the queued writes and runs, and cancels the merges. */
  private void closeIndex() throws IOException {
    writer.awaitTasks();
    store.indexer.awaitTasks();
    closeRuns();
  }

  private void closeRuns() throws IOException {
    repair.close();
    try (runs;
        accountIndex) {
      store.mergeScheduler.removeRunSet(runs);
    }
  }

  /** Blocks until the opening is complete or meets damage. */
  private void reindexTail() {
    while (!tryFinishOpening() && getDamagedOffset() == NO_DAMAGE) {
      store.indexer.awaitTasks();
    }
  }

  /**
   * Indexes more of the groups that follow the stored index. At their end, truncates a torn tail.
   */
  private void reindexGroups() throws IOException {
    long syncedBytes = file.getSyncedBytes();
    RecordCursor cursor = file.openCursor(indexedPrefix.endOffset());
    for (int count = 0; count < REINDEX_STEP_GROUPS && !index.isBacklogged(); count++) {
      long offset = cursor.getOffset();
      Decoder payload =
          offset < syncedBytes ? file.readExpectedPayload(cursor) : cursor.readPayload();
      if (payload == null) {
        if (offset >= syncedBytes) {
          file.rewriteTail(runs.getPrefix().endOffset(), offset);
          file.syncPrefix(offset);
          appender = new GroupAppender(file, indexedPrefix, store, writer);
          repair.startIndexing();
          if (isBusy) {
            releaseMemory();
          }
        }
        return;
      }
      index.addGroup(
          store.computeHash(FinalGroup.decodeId(payload), file),
          indexedPrefix.groupCount(),
          offset);
      indexedPrefix = new ArchivePrefix(indexedPrefix.groupCount() + 1, cursor.getOffset());
      if (isBatchFull(indexedPrefix.groupCount()) && indexedPrefix.endOffset() <= syncedBytes) {
        markBusy();
        store.indexer.submitTask(index.finishBatch(indexedPrefix, index.getBatchKeyCount()));
        awaitIndexCapacity();
      }
    }
  }

  /**
   * A new archive starts with small batches. Its first run and first merge recompile hot code,
   * which should happen before the load is high.
   */
  private boolean isBatchFull(long groupCount) {
    long keyLimit =
        Math.min(store.getBatchKeyLimit(isBusy), Math.max(FIRST_BATCH_KEY_COUNT, groupCount / 2));
    return index.getBatchKeyCount() >= keyLimit;
  }

  private void markBusy() {
    isBusy = true;
    store.busyPartitions.add(name);
  }

  private GroupAppender getAppender() {
    return Objects.requireNonNull(appender, "the archive has not finished opening");
  }

  private void requireUsable() {
    if (isClosed) {
      throw new IllegalStateException("the archive " + name + " is closed");
    }
    store.throwIfFailed();
  }
}
