package io.leglock.storage.archive;

import io.leglock.protocol.codec.Encoder;
import io.leglock.storage.disk.DurableFiles;
import io.leglock.storage.disk.LockedDirectory;
import io.leglock.storage.disk.PageCache;
import io.leglock.storage.log.CorruptLogException;
import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.Random;
import java.util.zip.CRC32C;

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

  private static final int MAGIC = 0x4C474152;
  private static final int VERSION = 2;
  private static final int HEADER_CHECKSUM_OFFSET = 28;
  private static final int HEADER_BYTES = HEADER_CHECKSUM_OFFSET + Integer.BYTES;

  private final Path path;
  private final int shard;
  private final long keyMultiplier;
  private final long syncedBytesAtOpen;
  private final FileChannel channel;

  /** Opens the file of {@code shard}, creating it atomically if it is absent. */
  GroupFile(LockedDirectory directory, int shard, Random random) throws IOException {
    this.shard = shard;
    path = getPath(directory, shard);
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
    keyMultiplier = header.getLong();
    syncedBytesAtOpen = header.getLong();
    channel = FileChannel.open(path, StandardOpenOption.READ, StandardOpenOption.WRITE);
  }

  static Path getPath(LockedDirectory directory, int shard) {
    return directory.getPath().resolve("shard-" + shard + ".groups");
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

  long getSyncedBytesAtOpen() {
    return syncedBytesAtOpen;
  }

  int readBytes(long offset, byte[] bytes) throws IOException {
    return FileAccess.readBytes(channel, offset, bytes);
  }

  void writeBytes(long offset, byte[] bytes) throws IOException {
    FileAccess.writeBytes(channel, offset, ByteBuffer.wrap(bytes));
  }

  /** Rewrites the recovered bytes before {@code endOffset} that are not known to be synced. */
  void rewriteTail(long endOffset) throws IOException {
    PageCache.rewriteRange(path, syncedBytesAtOpen, endOffset);
  }

  /** Syncs the first {@code byteCount} bytes, and drops any others. */
  void syncPrefix(long byteCount) throws IOException {
    channel.truncate(byteCount).force(false);
    writeBytes(0, encodeHeader(keyMultiplier, byteCount));
  }

  CorruptLogException createCorruptionError(long offset, String problem) {
    return new CorruptLogException(path.toString(), offset, problem);
  }

  @Override
  public void close() throws IOException {
    channel.close();
  }

  /** Returns the verified header, positioned at the key multiplier. */
  private ByteBuffer readHeader() throws IOException {
    byte[] header = new byte[HEADER_BYTES];
    try (InputStream in = Files.newInputStream(path)) {
      in.readNBytes(header, 0, HEADER_BYTES);
    }
    ByteBuffer view = ByteBuffer.wrap(header);
    if (view.getInt() != MAGIC
        || view.getInt(HEADER_CHECKSUM_OFFSET)
            != (int) computeChecksum(header, 0, HEADER_CHECKSUM_OFFSET)) {
      throw createCorruptionError(0, "the header is invalid");
    }
    int version = view.getInt();
    int storedShard = view.getInt();
    if (version != VERSION || storedShard != shard) {
      throw new IOException(
          "%s has format version %d and shard %d: expected %d and %d"
              .formatted(path, version, storedShard, VERSION, shard));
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
