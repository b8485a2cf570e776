package io.leglock.storage.archive;

import io.leglock.storage.log.CorruptLogException;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.TimeUnit;

/**
 * Verifies one shard's group file and index runs in repeated passes, so that damage is found while
 * other replicas can still repair it. It runs on the merge thread, which alone unmaps runs.
 */
final class Scrubber {
  /** Limits a node's scrubbing to about 8 MB/s. */
  static final long STEP_DELAY_NS = TimeUnit.MILLISECONDS.toNanos(30);

  private static final int STEP_BYTES = 256 << 10;
  private static final int STEP_BUCKET_COUNT = 32;

  private final GroupFile file;
  private final RunSet runs;
  private final Queue<IndexRun> remainingRuns = new ArrayDeque<>();
  private long offset;
  private long endOffset;
  private int bucket;

  Scrubber(GroupFile file, RunSet runs) {
    this.file = file;
    this.runs = runs;
  }

  /** Starts a pass over what is synced now, unless the previous one is incomplete. */
  void startPass() {
    if (offset >= endOffset && remainingRuns.isEmpty()) {
      offset = GroupFile.DATA_OFFSET;
      endOffset = file.getSyncedBytes();
      remainingRuns.addAll(runs.listRuns());
    }
  }

  /** Returns false if the pass is complete, or waits for the repair of a record. */
  boolean tryAdvance() throws IOException {
    if (!remainingRuns.isEmpty()) {
      if (!tryVerifyBuckets(remainingRuns.element())) {
        remainingRuns.remove();
        bucket = 0;
      }
      return true;
    }
    if (offset >= endOffset || file.getDamagedOffset() != OutcomeArchive.NO_DAMAGE) {
      return false;
    }
    long stepEndOffset = Math.min(endOffset, offset + STEP_BYTES);
    RecordCursor cursor = file.openCursor(offset);
    while (offset < stepEndOffset && file.readExpectedPayload(cursor) != null) {
      offset = cursor.getOffset();
    }
    return true;
  }

  /** Returns false once {@code run} is verified, replaced or marked as damaged. */
  private boolean tryVerifyBuckets(IndexRun run) {
    if (!runs.listRuns().contains(run)) {
      return false;
    }
    int endBucket = Math.min(run.getBucketCount(), bucket + STEP_BUCKET_COUNT);
    try {
      run.verifyPath();
      while (bucket < endBucket) {
        run.verifyBucket(bucket++);
      }
    } catch (CorruptLogException e) {
      return false;
    }
    return bucket < run.getBucketCount();
  }
}
