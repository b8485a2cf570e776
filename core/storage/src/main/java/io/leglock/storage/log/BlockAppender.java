package io.leglock.storage.log;

import com.sun.nio.file.ExtendedOpenOption;
import io.leglock.storage.disk.PageCache;
import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Appends to one file at a time, with one O_DIRECT and O_DSYNC write of whole blocks for each call.
 *
 * <p>Frames are packed, so a write repeats the synced bytes of its first block. A torn write leaves
 * each sector old or new, and those bytes are the same in both.
 *
 * <p>A write that extends the file also commits the file system's journal. So such a write carries
 * zeros for the next writes to overwrite, unless writes are so large that zeros would cost more.
 */
final class BlockAppender implements Closeable {
  private static final Logger LOGGER = LoggerFactory.getLogger(BlockAppender.class);
  private static final int BLOCK_BYTES = 4096;
  private static final int MIN_PREALLOCATION_BYTES = 32 << 10;
  private static final int MAX_PREALLOCATION_BYTES = 512 << 10;
  private static final int LARGE_WRITE_BYTES = 64 << 10;
  private static final byte[] ZERO_BLOCK = new byte[BLOCK_BYTES];

  /** Between calls it holds the bytes from {@code blockOffset} to the end of the data. */
  private final ByteBuffer buffer;

  private boolean isDirect;
  private @Nullable FileChannel channel;
  private long blockOffset;
  private long fileBytes;

  BlockAppender(long fileSystemBlockBytes, int bufferBytes) {
    buffer = ByteBuffer.allocateDirect(bufferBytes + BLOCK_BYTES - 1).alignedSlice(BLOCK_BYTES);
    isDirect = BLOCK_BYTES % fileSystemBlockBytes == 0;
  }

  /** Directs appends to {@code offset} in {@code file}. */
  void openFile(Path file, long offset) throws IOException {
    close();
    int tailBytes = (int) (offset % BLOCK_BYTES);
    blockOffset = offset - tailBytes;
    fileBytes = Files.size(file);
    try (InputStream in = Files.newInputStream(file)) {
      in.skipNBytes(blockOffset);
      buffer.clear().put(in.readNBytes(tailBytes));
    }
    channel = openChannel(file);
    if (!isDirect) {
      // A failed buffered write can leave a valid frame that is only in the page cache.
      PageCache.rewriteRange(file, 0, offset);
    }
  }

  void appendBytes(byte[] bytes, int byteCount) throws IOException {
    for (int start = 0; start < byteCount; ) {
      int partBytes = Math.min(byteCount - start, buffer.remaining());
      buffer.put(bytes, start, partBytes);
      start += partBytes;
      writeBuffer(byteCount < LARGE_WRITE_BYTES);
    }
  }

  @Override
  public void close() throws IOException {
    if (channel != null) {
      channel.close();
    }
  }

  private void writeBuffer(boolean mayPreallocate) throws IOException {
    int dataBytes = buffer.position();
    buffer.put(ZERO_BLOCK, 0, Math.floorMod(-dataBytes, BLOCK_BYTES));
    if (mayPreallocate && blockOffset + buffer.position() > fileBytes) {
      long zeroBytes =
          Math.min(Math.max(fileBytes, MIN_PREALLOCATION_BYTES), MAX_PREALLOCATION_BYTES);
      for (; zeroBytes > 0 && buffer.hasRemaining(); zeroBytes -= BLOCK_BYTES) {
        buffer.put(ZERO_BLOCK);
      }
    }
    buffer.flip();
    while (buffer.hasRemaining()) {
      Objects.requireNonNull(channel).write(buffer, blockOffset + buffer.position());
    }
    fileBytes = Math.max(fileBytes, blockOffset + buffer.limit());
    int fullBlockBytes = dataBytes - dataBytes % BLOCK_BYTES;
    blockOffset += fullBlockBytes;
    buffer.limit(dataBytes).position(fullBlockBytes).compact();
  }

  private FileChannel openChannel(Path file) throws IOException {
    if (isDirect) {
      try {
        return FileChannel.open(
            file, StandardOpenOption.WRITE, StandardOpenOption.DSYNC, ExtendedOpenOption.DIRECT);
      } catch (IOException | UnsupportedOperationException e) {
        LOGGER.info("O_DIRECT is unavailable for {}, using O_DSYNC alone: {}", file, e.toString());
        isDirect = false;
      }
    }
    return FileChannel.open(file, StandardOpenOption.WRITE, StandardOpenOption.DSYNC);
  }
}
