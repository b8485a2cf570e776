package io.leglock.storage.archive;

import io.leglock.protocol.codec.Decoder;
import io.leglock.protocol.codec.Encoder;
import io.leglock.protocol.group.FinalGroup;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The disk work of copying one partition between replicas, on a copier thread: it reads records for
 * a peer, writes those of a peer, and indexes the gaps of the {@link RunSet}. The monitor is held
 * for a whole task, so none uses the files after {@link #close}.
 */
final class PartitionRepair {
  private static final Logger LOGGER = LoggerFactory.getLogger(PartitionRepair.class);
  private static final int INDEX_STEP_BYTES = 2 << 20;

  private final ArchiveStore store;
  private final ArchiveWorker copier;
  private final GroupFile file;
  private final RunSet runs;
  private final ShardIndex index;

  /** {@link #batch} indexes this gap from its start to {@link #indexed}. */
  private RunSet.@Nullable Gap gap;

  private IndexBatch batch = new IndexBatch(0);
  private ArchivePrefix indexed = ArchivePrefix.EMPTY;
  private volatile long indexedOffset;
  private boolean isStepQueued;
  private boolean isClosed;

  PartitionRepair(
      ArchiveStore store, ArchiveWorker copier, GroupFile file, RunSet runs, ShardIndex index) {
    this.store = store;
    this.copier = copier;
    this.file = file;
    this.runs = runs;
    this.index = index;
  }

  /** See {@link OutcomeArchive#readRecords}. */
  CompletableFuture<byte[]> readRecords(RecordCursor cursor, long endOffset) {
    CompletableFuture<byte[]> result = new CompletableFuture<>();
    copier.submitTask(() -> result.complete(copyRecords(cursor, endOffset)));
    return result;
  }

  /** See {@link OutcomeArchive#repairRecords}. */
  CompletableFuture<Void> writeRecords(long offset, byte[] records) {
    CompletableFuture<Void> result = new CompletableFuture<>();
    copier.submitTask(
        () -> {
          store.faults.applyToWrite();
          repairRange(offset, records);
          result.complete(null);
          indexGap();
        });
    return result;
  }

  /** Turns a damaged run into a gap, on the merge thread. Returns false if there is none. */
  boolean tryDiscardDamagedRun() throws IOException {
    IndexRun run = runs.findDamagedRun();
    if (run == null) {
      return false;
    }
    LOGGER.warn("{} is damaged; rebuilding it from the group file", run.getPath());
    runs.discardRun(run);
    startIndexing();
    return true;
  }

  void startIndexing() {
    if (runs.hasGap()) {
      copier.submitTask(this::indexGap);
    }
  }

  /** Returns the size of the records in the first gap that are not indexed yet. */
  long countMissingBytes() {
    RunSet.Gap first = runs.hasGap() ? runs.findFirstGap() : null;
    if (first == null) {
      return 0;
    }
    long offset = Math.max(first.start().endOffset(), indexedOffset);
    return Math.max(0, first.end().endOffset() - offset);
  }

  synchronized void close() {
    isClosed = true;
  }

  private synchronized byte[] copyRecords(RecordCursor cursor, long endOffset) throws IOException {
    Encoder records = new Encoder();
    while (!isClosed && cursor.getOffset() < endOffset) {
      long offset = cursor.getOffset();
      if (file.readExpectedPayload(cursor) == null) {
        break;
      }
      cursor.copyBytes(offset, records);
    }
    return records.toByteArray();
  }

  private synchronized void repairRange(long offset, byte[] records) throws IOException {
    if (!isClosed) {
      file.repairRange(offset, records, /* isCopy= */ runs.hasGap());
    }
  }

  /** Continues until no gap is left, or until a missing record, whose repair calls this again. */
  private synchronized void indexGap() throws IOException {
    if (!isClosed && tryIndexStep() && !isStepQueued) {
      isStepQueued = true;
      copier.submitTask(this::runQueuedStep);
    }
  }

  private synchronized void runQueuedStep() throws IOException {
    isStepQueued = false;
    indexGap();
  }

  private boolean tryIndexStep() throws IOException {
    RunSet.Gap first = runs.findFirstGap();
    if (first == null) {
      return false;
    }
    if (!first.equals(gap)) {
      gap = first;
      batch = new IndexBatch(0);
      indexed = first.start();
    }
    long endPosition =
        Math.min(
            first.end().groupCount(),
            Math.max(
                indexed.groupCount(),
                first.start().groupCount() + store.getBatchKeyLimit(/* isBusy= */ true)));
    if (!tryIndexRecords(endPosition)) {
      return false;
    }
    if (indexed.groupCount() == endPosition) {
      // After a crash, the page cache can hold records that were never synced.
      file.syncContent();
      runs.fillGap(first, batch, indexed);
      gap = null;
      batch = new IndexBatch(0);
    }
    return true;
  }

  /** Returns false if it has met a record that is damaged or not copied yet. */
  private boolean tryIndexRecords(long endPosition) throws IOException {
    RecordCursor cursor = file.openCursor(indexed.endOffset());
    long stepEndOffset = indexed.endOffset() + INDEX_STEP_BYTES;
    long position = indexed.groupCount();
    boolean isValid = true;
    while (isValid && position < endPosition && cursor.getOffset() < stepEndOffset) {
      long offset = cursor.getOffset();
      Decoder payload = file.readExpectedPayload(cursor);
      isValid = payload != null;
      if (payload != null) {
        index.addGroup(
            batch, store.computeHash(FinalGroup.decodeId(payload), file), position++, offset);
      }
    }
    indexed = new ArchivePrefix(position, cursor.getOffset());
    indexedOffset = indexed.endOffset();
    return isValid;
  }
}
