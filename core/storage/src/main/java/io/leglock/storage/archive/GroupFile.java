package io.leglock.storage.archive;

import io.leglock.protocol.codec.Decoder;
import io.leglock.protocol.codec.Encoder;
import io.leglock.storage.disk.DurableFiles;
import io.leglock.storage.disk.LockedDirectory;
import io.leglock.storage.disk.PageCache;
import io.leglock.storage.log.CorruptLogException;
import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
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
 * <pre>
 * header: magic "LGAR" (4) | version (4) | shard (4) | key multiplier (8) | synced length (8)
 *         | CRC32C of these (4)
 * record: payload length (varint) | payload | CRC32C of the payload (varint)
 * </pre>
 *
 * <p>The header is alone in its sector, and is rewritten after each sync. Its length is a lower
 * bound of what was synced: an invalid record below it is corruption, not a torn tail.
 */
final class GroupFile implements Closeable {
  static final int DATA_OFFSET = 512;

  private static final Logger LOGGER = LoggerFactory.getLogger(GroupFile.class);
  private static final int MAGIC = 0x4C474152;
  private static final int OLDEST_VERSION = 2;
  private static final int VERSION = 3;
  private static final int HEADER_CHECKSUM_OFFSET = 28;
  private static final int HEADER_BYTES = HEADER_CHECKSUM_OFFSET + Integer.BYTES;

  private final Path path;
  private final int shard;
  private final long keyMultiplier;
  private final FileChannel channel;
  private final NavigableSet<Long> damagedOffsets = new ConcurrentSkipListSet<>();
  private volatile long syncedBytes;

  /** Opens {@code path}, a file of {@code shard}, creating it atomically if it is absent. */
  GroupFile(LockedDirectory directory, Path path, int shard, Random random) throws IOException {
    this.shard = shard;
    this.path = path;
    if (!Files.exists(path)) {
      Path temporary = path.resolveSibling(path.getFileName() + ".tmp");
      Files.deleteIfExists(temporary);
      Files.write(
          DurableFiles.createPrivateFile(temporary),
          encodeHeader(random.nextLong() | 1, DATA_OFFSET),
          StandardOpenOption.CREATE,
          StandardOpenOption.SYNC);
      Files.move(temporary, path, StandardCopyOption.ATOMIC_MOVE);
    }
    directory.syncEntries();
    ByteBuffer header = readHeader();
    // Without a header all bytes count as synced, so that none is truncated as a torn tail.
    keyMultiplier = header == null ? random.nextLong() | 1 : header.getLong();
    syncedBytes = header == null ? Math.max(DATA_OFFSET, Files.size(path)) : header.getLong();
    channel = FileChannel.open(path, StandardOpenOption.READ, StandardOpenOption.WRITE);
  }

  static void encodeRecord(Encoder payload, Encoder out) {
    int length = payload.getLength();
    out.writeInt(length).writeRaw(payload.getBuffer(), 0, length);
    out.writeLong(computeChecksum(payload.getBuffer(), 0, length));
  }

  static long computeChecksum(byte[] bytes, int offset, int length) {
    CRC32C checksum = new CRC32C();
    checksum.update(bytes, offset, length);
    return checksum.getValue();
  }

  long getKeyMultiplier() {
    return keyMultiplier;
  }

  long getSyncedBytes() {
    return syncedBytes;
  }

  long getLength() throws IOException {
    return channel.size();
  }

  int readBytes(long offset, byte[] bytes) throws IOException {
    return FileAccess.readBytes(channel, offset, bytes);
  }

  void writeBytes(long offset, byte[] bytes) throws IOException {
    FileAccess.writeBytes(channel, offset, ByteBuffer.wrap(bytes));
  }

  /** Rewrites the recovered bytes before {@code endOffset} that are not known to be synced. */
  void rewriteTail(long endOffset) throws IOException {
    PageCache.rewriteRange(path, syncedBytes, endOffset);
  }

  /** Syncs the first {@code byteCount} bytes, and drops any others. */
  void syncPrefix(long byteCount) throws IOException {
    channel.truncate(byteCount).force(false);
    writeBytes(0, encodeHeader(keyMultiplier, byteCount));
    syncedBytes = byteCount;
  }

  RecordCursor openCursor(long offset) {
    return new RecordCursor(this::readBytes, offset, RecordCursor.SCAN_BUFFER_BYTES);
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

  /** Overwrites whole records. Intact bytes keep their values, so a torn write loses nothing. */
  void repairRange(long offset, byte[] records) throws IOException {
    writeBytes(offset, records);
    channel.force(false);
    long endOffset = offset + records.length;
    if (endOffset < syncedBytes && openCursor(endOffset).readPayload() == null) {
      damagedOffsets.add(endOffset);
    } else {
      LOGGER.info("{} is repaired up to offset {}", path, endOffset);
    }
    damagedOffsets.subSet(offset, endOffset).clear();
  }

  @Override
  public void close() throws IOException {
    channel.close();
  }

  /** Returns the verified header, positioned at the key multiplier, or null if it is damaged. */
  private @Nullable ByteBuffer readHeader() throws IOException {
    byte[] header = new byte[HEADER_BYTES];
    try (InputStream in = Files.newInputStream(path)) {
      in.readNBytes(header, 0, HEADER_BYTES);
    }
    ByteBuffer view = ByteBuffer.wrap(header);
    if (view.getInt() != MAGIC
        || view.getInt(HEADER_CHECKSUM_OFFSET)
            != (int) computeChecksum(header, 0, HEADER_CHECKSUM_OFFSET)) {
      LOGGER.warn("{} has a damaged header; rebuilding it and the index", path);
      return null;
    }
    int version = view.getInt();
    int storedShard = view.getInt();
    if (version < OLDEST_VERSION || version > VERSION || storedShard != shard) {
      throw new IOException(
          "%s has format version %d and shard %d: expected %d to %d and %d"
              .formatted(path, version, storedShard, OLDEST_VERSION, VERSION, shard));
    }
    return view;
  }

  private byte[] encodeHeader(long multiplier, long syncedBytes) {
    byte[] header = new byte[DATA_OFFSET];
    ByteBuffer view =
        ByteBuffer.wrap(header)
            .putInt(MAGIC)
            .putInt(VERSION)
            .putInt(shard)
            .putLong(multiplier)
            .putLong(syncedBytes);
    view.putInt((int) computeChecksum(header, 0, HEADER_CHECKSUM_OFFSET));
    return header;
  }
}
