package io.leglock.storage.memory;

import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;

/** A file. After a power loss, its size and each sector are any version since the last sync. */
final class FileInode extends Inode {
  /**
   * Far smaller than a real sector, so that short writes tear in many ways. It holds the fields of
   * a group file's header, which is overwritten in place.
   */
  static final int SECTOR_BYTES = 32;

  @SuppressWarnings("ArrayRecordComponent")
  private record UndoRecord(int offset, byte[] oldBytes, int oldSize) {}

  /** Each runs after every write, to update a memory mapping. */
  final List<Runnable> writeListeners = new ArrayList<>();

  /** A read or a partial write of one of these pages fails, until a write covers all of it. */
  final BitSet unreadablePages = new BitSet();

  /** The unsynced changes, newest first. */
  private final Deque<UndoRecord> undoLog = new ArrayDeque<>();

  private final BitSet dirtySectors = new BitSet();

  /** What the disk holds of each sector that a failed sync has marked clean. */
  private final Map<Integer, byte[]> staleSectors = new TreeMap<>();

  /** Has only zeros from {@code size} onward. */
  private byte[] bytes = new byte[0];

  private int size;

  /** Has the contract of {@link java.nio.channels.FileChannel#read(ByteBuffer, long)}. */
  int readBytes(ByteBuffer destination, long offset, int maxByteCount) {
    if (offset >= size) {
      return -1;
    }
    int byteCount = Math.min(Math.min(destination.remaining(), maxByteCount), size - (int) offset);
    destination.put(bytes, (int) offset, byteCount);
    return byteCount;
  }

  void writeBytes(ByteBuffer source, int offset, int byteCount) {
    int endOffset = offset + byteCount;
    if (endOffset > bytes.length) {
      bytes = Arrays.copyOf(bytes, Math.max(endOffset, 2 * bytes.length));
    }
    undoLog.push(new UndoRecord(offset, Arrays.copyOfRange(bytes, offset, endOffset), size));
    source.get(bytes, offset, byteCount);
    dirtySectors.set(offset / SECTOR_BYTES, (endOffset + SECTOR_BYTES - 1) / SECTOR_BYTES);
    size = Math.max(size, endOffset);
    writeListeners.forEach(Runnable::run);
  }

  void truncateTo(long newSize) {
    if (newSize < size) {
      int byteCount = size - (int) newSize;
      writeBytes(ByteBuffer.allocate(byteCount), (int) newSize, byteCount);
      size = (int) newSize;
    }
  }

  @Override
  void syncChanges() {
    undoLog.clear();
    staleSectors.keySet().removeIf(dirtySectors::get);
    dirtySectors.clear();
    staleSectors.forEach(
        (sector, oldBytes) -> undoLog.push(new UndoRecord(sector * SECTOR_BYTES, oldBytes, size)));
  }

  /** As on Linux, the dirty sectors stay readable, and later syncs skip them until a new write. */
  void failSync() {
    byte[] synced = copyPersisted(() -> false).bytes;
    for (int sector : dirtySectors.stream().toArray()) {
      int endOffset = Math.min(synced.length, (sector + 1) * SECTOR_BYTES);
      staleSectors.put(sector, Arrays.copyOfRange(synced, sector * SECTOR_BYTES, endOffset));
    }
    dirtySectors.clear();
  }

  @Override
  FileInode copyPersisted(BooleanSupplier isPersisted) {
    byte[] image = bytes.clone();
    int imageSize = size;
    boolean isSizePersisted = false;
    BitSet persistedSectors = new BitSet();
    for (UndoRecord undo : undoLog) {
      isSizePersisted = isSizePersisted || isPersisted.getAsBoolean();
      imageSize = isSizePersisted ? imageSize : undo.oldSize();
      int endOffset = undo.offset() + undo.oldBytes().length;
      for (int offset = undo.offset(); offset < endOffset; ) {
        int sector = offset / SECTOR_BYTES;
        int byteCount = Math.min(endOffset, (sector + 1) * SECTOR_BYTES) - offset;
        if (persistedSectors.get(sector) || isPersisted.getAsBoolean()) {
          persistedSectors.set(sector);
        } else {
          System.arraycopy(undo.oldBytes(), offset - undo.offset(), image, offset, byteCount);
        }
        offset += byteCount;
      }
    }
    Arrays.fill(image, imageSize, image.length, (byte) 0);
    FileInode copy = new FileInode();
    copy.bytes = image;
    copy.size = imageSize;
    return copy;
  }

  @Override
  public long size() {
    return size;
  }
}
