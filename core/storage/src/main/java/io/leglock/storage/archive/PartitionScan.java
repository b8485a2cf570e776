package io.leglock.storage.archive;

import io.leglock.protocol.codec.Decoder;
import io.leglock.protocol.feed.AccountSet;
import io.leglock.protocol.feed.FeedEntry;
import java.util.Objects;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Reads the records that one partition had when its owner created this scan, as stored bytes. Any
 * one thread may use it.
 */
public final class PartitionScan {
  /**
   * The start of a record, which may not exist yet.
   *
   * @param minPosition a lower bound of that record's position in the shard
   */
  public record Bookmark(long recordIndex, long offset, long minPosition) {
    static final Bookmark FIRST = new Bookmark(0, GroupFile.DATA_OFFSET, 0);
  }

  private final FileArchive archive;
  private final RecordCursor.ByteSource source;
  private final long recordCount;
  private final long endOffset;
  private long recordIndex;
  private long offset;
  private long position;
  private @Nullable RecordCursor cursor;

  /** The record at {@code recordIndex}, or null until {@link #seekRecord}. */
  private @Nullable Decoder payload;

  /** Whether a record has had feed keys, as all later ones then do. */
  private boolean hasKeys;

  /** The block that the account index has last selected. */
  private long selectedBlock = -1;

  /** Where the skip to the current record started, or null if the scan did not skip to it. */
  private @Nullable Bookmark skipStart;

  PartitionScan(FileArchive archive, RecordCursor.ByteSource source, Bookmark start) {
    this.archive = archive;
    this.source = source;
    recordCount = archive.getSize();
    endOffset = archive.getEndOffset();
    recordIndex = start.recordIndex();
    offset = start.offset();
    position = start.minPosition();
  }

  boolean hasRecord() {
    return recordIndex < recordCount;
  }

  boolean isPositioned() {
    return payload != null;
  }

  /** Returns the position of the current record, which is only a lower bound before the seek. */
  long getPosition() {
    return position;
  }

  /** Returns a bookmark that no record from {@code nextPosition} on precedes, of any account. */
  Bookmark getBookmark(long nextPosition) {
    return skipStart != null && position > nextPosition
        ? skipStart
        : new Bookmark(recordIndex, offset, position);
  }

  /** Skips the blocks without a record of {@code accounts}, and returns whether there were any. */
  boolean trySkipBlocks(AccountSet accounts) {
    if (recordIndex / AccountIndex.BLOCK_RECORD_COUNT == selectedBlock) {
      return false;
    }
    AccountIndex.BlockStart target =
        archive.accountIndex.findSkipTarget(accounts, recordIndex, recordCount);
    if (target != null) {
      skipStart = getBookmark(position);
      recordIndex = target.recordIndex();
      offset = target.offset();
      openCursor();
    }
    selectedBlock = recordIndex / AccountIndex.BLOCK_RECORD_COUNT;
    return target != null;
  }

  /**
   * Advances to the first record that {@code startCondition} accepts, as it must all later ones.
   */
  void seekRecord(Predicate<ArchivedGroup> startCondition) {
    openCursor();
    if (startCondition.test(decodeHeader())) {
      return;
    }
    long checkpointIndex = archive.findCheckpointBefore(startCondition, recordCount, source);
    if (checkpointIndex > recordIndex) {
      recordIndex = checkpointIndex;
      offset = archive.findCheckpointOffset(checkpointIndex);
      openCursor();
    }
    while (hasRecord() && !startCondition.test(decodeHeader())) {
      advanceRecord();
    }
  }

  /** Points {@code entry} at the current record, with {@code positionOffset} added. */
  FeedEntry wrapRecord(FeedEntry entry, long positionOffset) {
    Decoder record = requirePayload();
    return entry.wrapPayload(
        position + positionOffset,
        record.getBuffer(),
        record.getPosition(),
        record.getRemainingByteCount());
  }

  void advanceRecord() {
    RecordCursor openCursor = Objects.requireNonNull(cursor);
    skipStart = null;
    recordIndex++;
    offset = openCursor.getOffset();
    position++;
    if (hasRecord()) {
      readRecord(openCursor);
    }
  }

  private void openCursor() {
    int bufferBytes = (int) Math.min(RecordCursor.SCAN_BUFFER_BYTES, endOffset - offset + 1);
    cursor = new RecordCursor(archive.file.format, source, offset, bufferBytes);
    readRecord(cursor);
  }

  private void readRecord(RecordCursor openCursor) {
    Decoder record = archive.file.requirePayload(openCursor);
    payload = record;
    hasKeys = hasKeys || decodeHeader().finalGroup().outcome().provenance() != null;
    position = hasKeys ? ArchivedGroup.decodePosition(record) : recordIndex;
  }

  private ArchivedGroup decodeHeader() {
    return ArchivedGroup.decodeWithoutFills(requirePayload(), recordIndex);
  }

  private Decoder requirePayload() {
    return Objects.requireNonNull(payload);
  }
}
