package io.leglock.storage.archive;

import io.leglock.protocol.codec.Decoder;
import io.leglock.protocol.feed.AccountSet;
import io.leglock.protocol.group.FinalGroup;
import io.leglock.storage.log.CorruptLogException;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.BitSet;
import org.agrona.collections.Long2LongHashMap;
import org.agrona.collections.LongArrayList;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Maps each account to the blocks of a partition that have its records, so that a scan can skip the
 * others. The merge thread derives it from the synced part of the group file. A scan reads every
 * record that the index does not cover, so a missing or damaged run costs only time.
 *
 * <p>A block has 256 records, a window 48 blocks, and a segment about 1,000 windows, which bounds
 * the entries of one key. See journal/account-history.md.
 *
 * <pre>
 * key (account, segment) -> window in the segment (16 bits) | bitmap of its blocks (48 bits)
 * key (block)            -> offset of the block's first record
 * </pre>
 */
final class AccountIndex implements Closeable {
  /** The first record of a block. */
  record BlockStart(long recordIndex, long offset) {}

  /** The blocks of {@code segment} that have a record of {@code accounts} within {@code prefix}. */
  private record Selection(
      AccountSet accounts, long segment, ArchivePrefix prefix, BitSet blocks) {}

  static final int BLOCK_RECORD_COUNT = 256;

  /** Limits the indexing of a stored archive to about 100 MB/s. */
  static final long STEP_DELAY_NS = 2 * MergeScheduler.STEP_DELAY_NS;

  private static final Logger LOGGER = LoggerFactory.getLogger(AccountIndex.class);
  private static final int WINDOW_BLOCK_COUNT = 48;
  private static final int WINDOW_RECORD_COUNT = WINDOW_BLOCK_COUNT * BLOCK_RECORD_COUNT;

  /** By default, a segment has 11.5 million records and a step 4.3 MB. */
  private static final int BATCHES_PER_SEGMENT = 32;

  private static final int STEP_BYTES_PER_BATCH_KEY = 12;
  private static final int MIN_STEP_BYTES = 16 << 10;

  /** A file that has stopped growing is indexed up to this fraction of a step. */
  private static final int IDLE_STEP_DIVISOR = 64;

  private final Path directory;
  private final GroupFile file;
  private final ArchiveStore store;
  private final int segmentWindowCount;
  private final int segmentBlockCount;
  private final int stepBytes;
  private final long keyMultiplier;

  /** Only the merge thread replaces it, under the monitor that each lookup holds. */
  private RunSet runs;

  private @Nullable Selection lastSelection;
  private long lastSyncedBytes;

  AccountIndex(Path directory, GroupFile file, ArchiveStore store, int batchKeyCount)
      throws IOException {
    this.directory = directory;
    this.file = file;
    this.store = store;
    segmentWindowCount = Math.max(1, BATCHES_PER_SEGMENT * batchKeyCount / WINDOW_RECORD_COUNT);
    segmentBlockCount = segmentWindowCount * WINDOW_BLOCK_COUNT;
    stepBytes = Math.max(MIN_STEP_BYTES, STEP_BYTES_PER_BATCH_KEY * batchKeyCount);
    // A run of the ID index, or one with another segment size, has another multiplier.
    keyMultiplier = file.getKeyMultiplier() + 2L * segmentWindowCount;
    runs = openRuns();
  }

  /**
   * Returns the first block after that of {@code recordIndex} that may have a record of {@code
   * accounts}, or null if a scan must continue at {@code recordIndex}. The result is below {@code
   * recordCount}. Any thread may call this.
   */
  synchronized @Nullable BlockStart findSkipTarget(
      AccountSet accounts, long recordIndex, long recordCount) {
    ArchivePrefix prefix = runs.getPrefix();
    long firstBlock = recordIndex / BLOCK_RECORD_COUNT;
    // The last indexed block can have further records, so no scan skips it.
    long lastBlock = (Math.min(prefix.groupCount(), recordCount) - 1) / BLOCK_RECORD_COUNT;
    try {
      long block = firstBlock;
      while (block < lastBlock) {
        long segment = block / segmentBlockCount;
        int next = selectBlocks(accounts, segment, prefix).nextSetBit(toSegmentIndex(block));
        block =
            Math.min(
                lastBlock, segment * segmentBlockCount + (next < 0 ? segmentBlockCount : next));
        if (next >= 0) {
          break;
        }
      }
      return block == firstBlock
          ? null
          : new BlockStart(block * BLOCK_RECORD_COUNT, findValues(toBlockKey(block)).getLong(0));
    } catch (CorruptLogException e) {
      return null; // The run is marked as damaged, and the next step discards it.
    }
  }

  /** Discards a damaged run or adds a run, on the merge thread. Returns false if neither is due. */
  boolean tryAdvance() throws IOException {
    IndexRun damagedRun = runs.findDamagedRun();
    if (damagedRun != null) {
      discardRunsFrom(damagedRun);
      return true;
    }
    long syncedBytes = file.getSyncedBytes();
    boolean isIdle = syncedBytes == lastSyncedBytes;
    lastSyncedBytes = syncedBytes;
    ArchivePrefix prefix = runs.getPrefix();
    return syncedBytes - prefix.endOffset() >= (isIdle ? stepBytes / IDLE_STEP_DIVISOR : stepBytes)
        && store.hasSpaceFor(stepBytes)
        && tryAddRun(prefix, Math.min(syncedBytes, prefix.endOffset() + stepBytes));
  }

  /** No step may run during or after this call. */
  @Override
  public void close() throws IOException {
    store.mergeScheduler.removeRunSet(runs);
    runs.close();
  }

  private RunSet openRuns() throws IOException {
    RunSet opened = new RunSet(directory, keyMultiplier, file.getLength(), store.fileCache);
    store.mergeScheduler.addRunSet(opened);
    return opened;
  }

  /** Opening the set again deletes the runs that follow a missing one. */
  private synchronized void discardRunsFrom(IndexRun damagedRun) throws IOException {
    LOGGER.warn("{} is damaged; rebuilding it from the group file", damagedRun.getPath());
    close();
    Files.deleteIfExists(damagedRun.getPath());
    lastSelection = null;
    runs = openRuns();
  }

  /** Stops at an invalid record, which is damaged or which a new replica has yet to copy. */
  private boolean tryAddRun(ArchivePrefix start, long endOffset) throws IOException {
    IndexBatch batch = new IndexBatch(0);
    Long2LongHashMap bitmapsByAccount = new Long2LongHashMap(0);
    RecordCursor cursor = file.openCursor(start.endOffset());
    long recordIndex = start.groupCount();
    long offset = start.endOffset();
    for (; offset < endOffset; recordIndex++, offset = cursor.getOffset()) {
      Decoder payload = cursor.readPayload();
      if (payload == null) {
        break;
      }
      long block = recordIndex / BLOCK_RECORD_COUNT;
      if (recordIndex % BLOCK_RECORD_COUNT == 0) {
        batch.addOffset(toBlockKey(block), offset);
      }
      if (recordIndex % WINDOW_RECORD_COUNT == 0) {
        drainBitmaps(bitmapsByAccount, recordIndex - 1, batch);
      }
      long account = FinalGroup.decodeAccount(payload);
      bitmapsByAccount.put(
          account, bitmapsByAccount.get(account) | (1L << (block % WINDOW_BLOCK_COUNT)));
    }
    if (recordIndex == start.groupCount()) {
      return false;
    }
    drainBitmaps(bitmapsByAccount, recordIndex - 1, batch);
    runs.addRun(batch, new ArchivePrefix(recordIndex, offset));
    return true;
  }

  /** Moves the bitmaps of the window of {@code recordIndex} to {@code batch}. */
  private void drainBitmaps(Long2LongHashMap bitmapsByAccount, long recordIndex, IndexBatch batch) {
    long window = recordIndex / WINDOW_RECORD_COUNT;
    long windowBits = (window % segmentWindowCount) << WINDOW_BLOCK_COUNT;
    bitmapsByAccount.forEachLong(
        (account, bitmap) ->
            batch.addOffset(
                toAccountKey(account, window / segmentWindowCount), windowBits | bitmap));
    bitmapsByAccount.clear();
  }

  /** Selects every block once over half are selected, since further lookups would save little. */
  private BitSet selectBlocks(AccountSet accounts, long segment, ArchivePrefix prefix) {
    Selection last = lastSelection;
    if (last != null
        && last.segment() == segment
        && last.prefix().equals(prefix)
        && last.accounts().equals(accounts)) {
      return last.blocks();
    }
    long remainingBlockCount =
        prefix.groupCount() / BLOCK_RECORD_COUNT + 1 - segment * segmentBlockCount;
    int blockCount = (int) Math.min(segmentBlockCount, remainingBlockCount);
    BitSet blocks = new BitSet();
    for (int account : accounts.listAccounts()) {
      findValues(toAccountKey(account, segment)).forEachLong(value -> addBlocks(value, blocks));
      if (blocks.cardinality() > blockCount / 2) {
        blocks.set(0, blockCount);
        break;
      }
    }
    lastSelection = new Selection(accounts, segment, prefix, blocks);
    return blocks;
  }

  private static void addBlocks(long value, BitSet blocks) {
    int firstBlock = (int) (value >>> WINDOW_BLOCK_COUNT) * WINDOW_BLOCK_COUNT;
    for (long bits = value & ((1L << WINDOW_BLOCK_COUNT) - 1); bits != 0; bits &= bits - 1) {
      blocks.set(firstBlock + Long.numberOfTrailingZeros(bits));
    }
  }

  private LongArrayList findValues(long key) {
    LongArrayList values = new LongArrayList();
    runs.collectOffsets(key, values);
    return values;
  }

  private int toSegmentIndex(long block) {
    return (int) (block % segmentBlockCount);
  }

  /** An account's key is even and a block's is odd, and the odd multiplier keeps keys distinct. */
  private long toAccountKey(long account, long segment) {
    return 2 * ((segment << Integer.SIZE) | account) * keyMultiplier;
  }

  private long toBlockKey(long block) {
    return (2 * block + 1) * keyMultiplier;
  }
}
