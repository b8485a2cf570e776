package io.leglock.storage.archive;

import io.leglock.storage.disk.FileLabel;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/**
 * The start of a {@link GroupFile}, alone in its sector.
 *
 * <pre>
 * magic "LGAR" (4) | version (4) | label hash (4) | key multiplier (8) | synced length (8)
 * | CRC32C of these (4)
 * </pre>
 *
 * @param labelHash the shard's index in the versions before {@link #FIRST_LABELLED_VERSION}
 */
record GroupHeader(int version, int labelHash, long keyMultiplier, long syncedBytes) {
  static final int VERSION = 6;

  /** Its records are a subset of the next version's, so the next sync only raises the number. */
  static final int FIRST_LABELLED_VERSION = 4;

  private static final int OLDEST_VERSION = 2;
  private static final int MAGIC = 0x4C474152;
  private static final int CHECKSUM_OFFSET = 28;

  static GroupHeader of(FileLabel label, long keyMultiplier, long syncedBytes) {
    return new GroupHeader(VERSION, (int) label.computeHash(), keyMultiplier, syncedBytes);
  }

  /** Returns null if the header of {@code file} is damaged. */
  static @Nullable GroupHeader read(RecordCursor.ByteSource file) throws IOException {
    byte[] bytes = new byte[CHECKSUM_OFFSET + Integer.BYTES];
    file.readBytes(0, bytes);
    ByteBuffer view = ByteBuffer.wrap(bytes);
    if (view.getInt() != MAGIC
        || view.getInt(CHECKSUM_OFFSET)
            != (int) GroupFile.computeChecksum(bytes, 0, CHECKSUM_OFFSET)) {
      return null;
    }
    return new GroupHeader(view.getInt(), view.getInt(), view.getLong(), view.getLong());
  }

  void requireKnownVersion(Path path) throws IOException {
    if (version < OLDEST_VERSION || version > VERSION) {
      throw new IOException(
          "%s has format version %d: expected %d to %d"
              .formatted(path, version, OLDEST_VERSION, VERSION));
    }
  }

  boolean hasLabel(FileLabel label) {
    return version >= FIRST_LABELLED_VERSION && labelHash == (int) label.computeHash();
  }

  GroupHeader withSyncedBytes(long byteCount) {
    return new GroupHeader(VERSION, labelHash, keyMultiplier, byteCount);
  }

  byte[] encode() {
    byte[] bytes = new byte[GroupFile.DATA_OFFSET];
    ByteBuffer view =
        ByteBuffer.wrap(bytes)
            .putInt(MAGIC)
            .putInt(version)
            .putInt(labelHash)
            .putLong(keyMultiplier)
            .putLong(syncedBytes);
    view.putInt((int) GroupFile.computeChecksum(bytes, 0, CHECKSUM_OFFSET));
    return bytes;
  }
}
