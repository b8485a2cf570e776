package io.leglock.storage.archive;

import io.leglock.protocol.codec.Decoder;
import io.leglock.storage.disk.DurableFiles;
import io.leglock.storage.disk.FileLabel;
import io.leglock.storage.disk.LockedDirectory;
import io.leglock.storage.disk.PageCache;
import io.leglock.storage.disk.Quarantine;
import io.leglock.storage.log.CorruptLogException;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Random;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The append-only file of one shard's groups. One thread writes it while another reads it.
 *
 * <p>A {@link GroupHeader} precedes records in {@link RecordFormat}, and is rewritten after each
 * sync. Its length is a lower bound of what was synced: an invalid record below it is corruption,
 * not a torn tail.
 */
final class GroupFile implements Closeable {
  static final int DATA_OFFSET = 512;

  private static final Logger LOGGER = LoggerFactory.getLogger(GroupFile.class);
  private static final int RESTORE_STEP_BYTES = 1 << 20;

  final RecordFormat format;

  private final LockedDirectory directory;
  private final Path path;
  private final NavigableSet<Long> damagedOffsets = new ConcurrentSkipListSet<>();
  private final FileCache cache;

  /** A replaced channel stays open, because another thread may be reading it. */
  private final List<Closeable> replacedHandles = new ArrayList<>();

  private volatile ResourceCache<FileChannel>.Handle handle;
  private volatile GroupHeader header;
  private volatile boolean isCreated;
  private volatile @Nullable Object fileKey;

  /** While set, the handle is pinned: a new descriptor could miss an error of the writeback. */
  private boolean hasUnsyncedRecords;

  /** The copy that will replace a deleted or replaced file, whose handle is pinned, or null. */
  private @Nullable FileChannel restoredCopy;

  /**
   * Reads the header of {@code path}. If that file is absent or lacks {@code label}, the first
   * access atomically creates an empty one.
   */
  GroupFile(LockedDirectory directory, Path path, FileLabel label, Random random, FileCache cache)
      throws IOException {
    this.directory = directory;
    this.path = path;
    this.cache = cache;
    format = RecordFormat.of(label);
    Files.deleteIfExists(DurableFiles.getTemporaryPath(path));
    GroupHeader stored = DurableFiles.exists(path) ? readOrRebuildHeader(label, random) : null;
    header = stored != null ? stored : GroupHeader.of(label, random.nextLong() | 1, DATA_OFFSET);
    isCreated = stored != null;
    handle = cache.channels.createHandle(this::openOrCreate);
  }

  static long computeChecksum(byte[] bytes, int offset, int length) {
    CRC32C checksum = new CRC32C();
    checksum.update(bytes, offset, length);
    return checksum.getValue();
  }

  long getKeyMultiplier() {
    return header.keyMultiplier();
  }

  long getSyncedBytes() {
    return header.syncedBytes();
  }

  boolean isCreated() {
    return isCreated;
  }

  /** Opens the file, and creates it if it is new. */
  void openFile() throws IOException {
    handle.pin();
    handle.unpin();
  }

  long getLength() throws IOException {
    return isCreated ? handle.applyPinned(FileChannel::size) : DATA_OFFSET;
  }

  int readBytes(long offset, byte[] bytes) throws IOException {
    return handle.applyPinned(channel -> UnreadablePages.readBytes(path, channel, offset, bytes));
  }

  /** Syncs at once if too many files have unsynced records. */
  synchronized void writeBytes(long offset, ByteBuffer bytes) throws IOException {
    FileChannel channel = handle.pin();
    try {
      UnreadablePages.writeBytes(channel, offset, bytes);
      if (!hasUnsyncedRecords && cache.unsyncedFilePermits.tryAcquire()) {
        handle.pin();
        hasUnsyncedRecords = true;
      } else if (!hasUnsyncedRecords) {
        channel.force(false);
      }
    } finally {
      handle.unpin();
    }
  }

  /** Rewrites the reindexed bytes that neither the header nor the index shows to be synced. */
  void rewriteTail(long indexedOffset, long endOffset) throws IOException {
    PageCache.rewriteRange(path, Math.max(getSyncedBytes(), indexedOffset), endOffset);
  }

  /** Durably extends the empty file with a hole. */
  synchronized void extendWithHole(long endOffset) throws IOException {
    writeBytes(endOffset - 1, ByteBuffer.allocate(1));
    syncContent();
  }

  /** Requests the first record from the other replicas, without a warning. */
  void markRecordsMissing() {
    damagedOffsets.add((long) DATA_OFFSET);
  }

  /** Syncs the written bytes, and leaves the header as it is. */
  synchronized void syncContent() throws IOException {
    FileChannel channel = handle.pin();
    try {
      channel.force(false);
      releaseUnsyncedPin();
    } finally {
      handle.unpin();
    }
  }

  /** Syncs the first {@code byteCount} bytes, and drops any others. */
  synchronized void syncPrefix(long byteCount) throws IOException {
    FileChannel channel = handle.pin();
    try {
      channel.truncate(byteCount).force(false);
      releaseUnsyncedPin();
      GroupHeader synced = header.withSyncedBytes(byteCount);
      UnreadablePages.writeBytes(channel, 0, ByteBuffer.wrap(synced.encode()));
      header = synced;
    } finally {
      handle.unpin();
    }
  }

  RecordCursor openCursor(long offset) {
    return new RecordCursor(format, this::readBytes, offset, RecordCursor.SCAN_BUFFER_BYTES);
  }

  /** Reads a record that must exist. If it is invalid, records the damage and returns null. */
  @Nullable Decoder readExpectedPayload(RecordCursor cursor) throws IOException {
    Decoder payload = cursor.readPayload();
    if (payload == null && damagedOffsets.add(cursor.getOffset())) {
      LOGGER.warn("{} has a damaged record at offset {}", path, cursor.getOffset());
    }
    return payload;
  }

  /** Like {@link #readExpectedPayload}, but throws instead of returning null. */
  Decoder requirePayload(RecordCursor cursor) {
    try {
      Decoder payload = readExpectedPayload(cursor);
      if (payload == null) {
        throw new CorruptLogException(path.toString(), cursor.getOffset(), "a record is invalid");
      }
      return payload;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  CorruptLogException recordMisplacedRecord(long offset) {
    damagedOffsets.add(offset);
    return new CorruptLogException(
        path.toString(), offset, "a record does not match its index key");
  }

  long getDamagedOffset() {
    return Objects.requireNonNullElse(damagedOffsets.ceiling(0L), OutcomeArchive.NO_DAMAGE);
  }

  /**
   * Overwrites whole records. Intact bytes keep their values, so a torn write loses nothing. The
   * end of a gap's copy, with {@code isCopy}, is not logged as a repair.
   */
  synchronized void repairRange(long offset, byte[] records, boolean isCopy) throws IOException {
    writeBytes(offset, ByteBuffer.wrap(records));
    syncContent();
    long endOffset = offset + records.length;
    if (endOffset < getSyncedBytes() && openCursor(endOffset).readPayload() == null) {
      damagedOffsets.add(endOffset);
    } else if (!isCopy) {
      LOGGER.info("{} is repaired up to offset {}", path, endOffset);
    }
    damagedOffsets.subSet(offset, endOffset).clear();
  }

  /**
   * Rewrites an overwritten header. If the path no longer leads to the open file, whose content is
   * still intact, copies one more part of it back. The writer thread calls it. It skips a file that
   * the cache has closed.
   *
   * @return whether there is more to copy
   */
  synchronized boolean tryAdvanceRestore() throws IOException {
    ResourceCache<FileChannel>.Handle current = handle;
    if (!current.tryPin()) {
      return false;
    }
    try {
      FileChannel channel = current.getPinned();
      if (!header.equals(GroupHeader.read(toByteSource(channel)))) {
        LOGGER.warn("{} has a damaged header; rewriting it", path);
        UnreadablePages.writeBytes(channel, 0, ByteBuffer.wrap(header.encode()));
      }
      if (restoredCopy == null) {
        if (Objects.equals(fileKey, readFileKey())) {
          return false;
        }
        handle.pin();
        Quarantine.moveFile(path, path + " was deleted or replaced while it was open");
        restoredCopy =
            DurableFiles.openPrivateFile(
                DurableFiles.getTemporaryPath(path),
                StandardOpenOption.CREATE,
                StandardOpenOption.WRITE);
      }
      return directory.hasSpaceFor(0) && copyNextPart(restoredCopy);
    } finally {
      current.unpin();
    }
  }

  @Override
  public synchronized void close() throws IOException {
    releaseUnsyncedPin();
    handle.close();
    for (Closeable replaced : replacedHandles) {
      replaced.close();
    }
    if (restoredCopy != null) {
      restoredCopy.close();
    }
  }

  private void releaseUnsyncedPin() {
    if (hasUnsyncedRecords) {
      hasUnsyncedRecords = false;
      handle.unpin();
      cache.unsyncedFilePermits.release();
    }
  }

  private boolean copyNextPart(FileChannel copy) throws IOException {
    byte[] bytes = new byte[RESTORE_STEP_BYTES];
    int byteCount = readBytes(copy.size(), bytes);
    FileAccess.writeBytes(copy, copy.size(), ByteBuffer.wrap(bytes, 0, byteCount));
    copy.force(false);
    if (byteCount < bytes.length) {
      DurableFiles.replaceFile(DurableFiles.getTemporaryPath(path), path);
      copy.close();
      releaseUnsyncedPin();
      ResourceCache<FileChannel>.Handle replaced = handle;
      replacedHandles.add(replaced);
      handle = cache.channels.createHandle(this::openOrCreate);
      openFile();
      replaced.unpin();
      restoredCopy = null;
      LOGGER.info("{} is restored from the open file", path);
    }
    return true;
  }

  /** If the file was deleted while the cache had closed it, all its records count as damaged. */
  private FileChannel openOrCreate() throws IOException {
    if (!DurableFiles.exists(path)) {
      if (isCreated) {
        Quarantine.moveFile(path, path + " was deleted");
      }
      if (getSyncedBytes() > DATA_OFFSET) {
        markRecordsMissing();
      }
      DurableFiles.replacePrivateFile(path, header.encode());
    }
    isCreated = true;
    fileKey = readFileKey();
    return FileChannel.open(path, StandardOpenOption.READ, StandardOpenOption.WRITE);
  }

  private RecordCursor.ByteSource toByteSource(FileChannel channel) {
    return (offset, bytes) -> UnreadablePages.readBytes(path, channel, offset, bytes);
  }

  private @Nullable Object readFileKey() throws IOException {
    try {
      return Files.readAttributes(path, BasicFileAttributes.class).fileKey();
    } catch (NoSuchFileException e) {
      return null;
    }
  }

  /** Returns the stored or rebuilt header. Quarantines a file without {@code label}, for null. */
  private @Nullable GroupHeader readOrRebuildHeader(FileLabel label, Random random)
      throws IOException {
    try (FileChannel file = FileChannel.open(path)) {
      GroupHeader stored = GroupHeader.read(toByteSource(file));
      if (stored != null) {
        stored.requireKnownVersion(path);
        if (stored.hasLabel(label)) {
          return stored;
        }
      } else {
        // All up to the last valid record counts as synced, so that none is truncated.
        RecordCursor cursor = RecordCursor.openFile(format, toByteSource(file));
        long endOffset = DATA_OFFSET;
        while (cursor.findPayload() != null) {
          endOffset = cursor.getOffset();
        }
        if (endOffset > DATA_OFFSET) {
          LOGGER.warn("{} has a damaged header; rebuilding it and the index", path);
          return GroupHeader.of(label, random.nextLong() | 1, endOffset);
        }
        if (file.size() > UnreadablePages.PAGE_BYTES) {
          // If the last page is unreadable too, more than a sector has failed, so the node stops.
          FileAccess.readBytes(file, file.size() - 1, new byte[1]);
        }
      }
    }
    Quarantine.moveFile(path, path + " is not the group file of " + label);
    return null;
  }
}
