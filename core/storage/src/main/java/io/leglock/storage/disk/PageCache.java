package io.leglock.storage.disk;

import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;

/**
 * Repair after a failed fsync. Linux keeps the unwritten pages readable but marks them clean, so a
 * restarted process finds valid records that a further fsync would skip.
 */
public final class PageCache {
  private static final int BUFFER_BYTES = 64 << 10;

  private PageCache() {}

  /**
   * Writes the bytes from {@code startOffset} to {@code endOffset} again, and syncs them.
   *
   * @throws EOFException if the file ends before {@code endOffset}
   */
  public static void rewriteRange(Path path, long startOffset, long endOffset) throws IOException {
    if (startOffset >= endOffset) {
      return;
    }
    ByteBuffer buffer = ByteBuffer.allocate(BUFFER_BYTES);
    try (FileChannel file =
        FileChannel.open(path, StandardOpenOption.READ, StandardOpenOption.WRITE)) {
      for (long offset = startOffset; offset < endOffset; ) {
        buffer.clear().limit((int) Math.min(BUFFER_BYTES, endOffset - offset));
        if (file.read(buffer, offset) < 0) {
          throw new EOFException(path + " has " + offset + " bytes: expected " + endOffset);
        }
        offset += file.write(buffer.flip(), offset);
      }
      file.force(true);
    }
  }
}
