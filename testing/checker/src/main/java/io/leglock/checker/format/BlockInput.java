package io.leglock.checker.format;

import java.io.BufferedInputStream;
import java.io.DataInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/** Reads and verifies the stream of a {@link BlockOutput}. */
public final class BlockInput {
  /** Receives one verified block. */
  public interface BlockConsumer {
    void accept(ByteReader block) throws IOException;
  }

  private final DataInputStream in;
  private int blockCount;

  public BlockInput(InputStream stream) throws IOException {
    in = new DataInputStream(new BufferedInputStream(stream, 1 << 16));
    requireEqual("magic number", readInt(), BlockOutput.MAGIC);
    int version = readInt();
    if (version < BlockOutput.MIN_VERSION || version > BlockOutput.VERSION) {
      requireEqual("format version", version, BlockOutput.VERSION);
    }
  }

  /** Returns whether {@code file} starts with the magic number of a block stream. */
  public static boolean isBlockFile(Path file) throws IOException {
    try (InputStream stream = Files.newInputStream(file)) {
      byte[] prefix = stream.readNBytes(Integer.BYTES);
      return prefix.length == Integer.BYTES
          && ByteBuffer.wrap(prefix).getInt() == BlockOutput.MAGIC;
    }
  }

  /** Returns the next block, or null at the end marker. */
  public @Nullable ByteReader readBlock() throws IOException {
    int length = readInt();
    if (length == BlockOutput.END_MARKER) {
      requireEqual("block count", blockCount, readInt());
      return null;
    }
    if (length < 0 || length > BlockOutput.MAX_BLOCK_BYTES) {
      throw new IOException(
          "block %d has length %d: expected 0 to %d"
              .formatted(blockCount, length, BlockOutput.MAX_BLOCK_BYTES));
    }
    int checksum = readInt();
    byte[] bytes = new byte[length];
    if (in.readNBytes(bytes, 0, length) < length) {
      throw createTruncationError(null);
    }
    if (BlockOutput.computeChecksum(bytes, 0, length) != checksum) {
      throw new IOException("block " + blockCount + " fails its checksum");
    }
    blockCount++;
    return new ByteReader(bytes, 0, length);
  }

  /** Passes each block up to the end marker to {@code consumer}. */
  public void readRemainingBlocks(BlockConsumer consumer) throws IOException {
    for (ByteReader block = readBlock(); block != null; block = readBlock()) {
      consumer.accept(block);
    }
  }

  /** Throws if bytes follow the end marker, as in concatenated files. */
  public void requireEndOfFile() throws IOException {
    if (in.read() >= 0) {
      throw new IOException("data follows the end marker");
    }
  }

  private int readInt() throws IOException {
    try {
      return in.readInt();
    } catch (EOFException e) {
      throw createTruncationError(e);
    }
  }

  private IOException createTruncationError(@Nullable EOFException cause) {
    return new IOException("the stream is truncated after " + blockCount + " blocks", cause);
  }

  private static void requireEqual(String field, int actual, int expected) throws IOException {
    if (actual != expected) {
      throw new IOException(field + " is " + actual + ": expected " + expected);
    }
  }
}
