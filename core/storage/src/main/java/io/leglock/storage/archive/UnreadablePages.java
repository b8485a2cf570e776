package io.leglock.storage.archive;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.ClosedChannelException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * {@link FileAccess} that treats a page with an unreadable sector as a page of zeros. No checksum
 * accepts those, so the page is repaired like any other damage.
 */
final class UnreadablePages {
  private static final Logger LOGGER = LoggerFactory.getLogger(UnreadablePages.class);
  static final int PAGE_BYTES = 4096;

  private UnreadablePages() {}

  /** After a read error, reads each page once more, and returns zeros for those that fail again. */
  static int readBytes(Path path, FileChannel channel, long offset, byte[] bytes)
      throws IOException {
    try {
      return FileAccess.readBytes(channel, offset, bytes);
    } catch (IOException e) {
      int byteCount = (int) Math.max(0, Math.min(bytes.length, channel.size() - offset));
      LOGGER.warn(
          "cannot read {} bytes at offset {} of {}: {}", byteCount, offset, path, e.toString());
      for (int start = 0; start < byteCount; ) {
        int startInPage = (int) ((offset + start) % PAGE_BYTES);
        int partBytes = Math.min(PAGE_BYTES - startInPage, byteCount - start);
        byte[] page = tryReadPage(channel, offset + start - startInPage);
        System.arraycopy(
            page == null ? new byte[PAGE_BYTES] : page, startInPage, bytes, start, partBytes);
        start += partBytes;
      }
      return byteCount;
    }
  }

  /**
   * The kernel reads a page before it changes a part of it. If the write fails and its first or
   * last page is unreadable, this overwrites that page with zeros and repeats the write.
   */
  static void writeBytes(FileChannel channel, long offset, ByteBuffer bytes) throws IOException {
    try {
      FileAccess.writeBytes(channel, offset, bytes);
    } catch (IOException e) {
      boolean hasClearedFirst = tryClearPage(channel, offset);
      if (!tryClearPage(channel, offset + bytes.limit() - 1) && !hasClearedFirst) {
        throw e;
      }
      FileAccess.writeBytes(channel, offset, bytes.rewind());
    }
  }

  /** Returns false, and writes nothing, if the page that contains {@code offset} is readable. */
  private static boolean tryClearPage(FileChannel channel, long offset) throws IOException {
    long pageOffset = offset - offset % PAGE_BYTES;
    if (tryReadPage(channel, pageOffset) != null) {
      return false;
    }
    FileAccess.writeBytes(channel, pageOffset, ByteBuffer.allocate(PAGE_BYTES));
    return true;
  }

  private static byte @Nullable [] tryReadPage(FileChannel channel, long pageOffset)
      throws ClosedChannelException {
    byte[] page = new byte[PAGE_BYTES];
    try {
      FileAccess.readBytes(channel, pageOffset, page);
      return page;
    } catch (ClosedChannelException e) {
      throw e;
    } catch (IOException e) {
      return null;
    }
  }
}
