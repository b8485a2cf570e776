package io.leglock.checker.partition;

import io.leglock.checker.format.BlockOutput;
import io.leglock.checker.format.ByteWriter;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The blocks of some partitions. Writes are thread-safe, and all of them precede the reads. */
final class Slice {
  /** A block in {@code bytes}, or at {@code fileOffset} if that is null. */
  @SuppressWarnings("ArrayRecordComponent")
  private record Block(byte @Nullable [] bytes, long fileOffset, int length, int checksum) {}

  private final Path temporaryDirectory;
  private final Map<Integer, List<Block>> blocksByPartition = new HashMap<>();
  private @Nullable FileChannel file;
  private long fileBytes;
  private boolean discarded;

  Slice(Path temporaryDirectory) {
    this.temporaryDirectory = temporaryDirectory;
  }

  /** Stores {@code block}, on disk if {@code spill} is set. Returns the disk bytes that it took. */
  synchronized int addBlock(int partition, ByteWriter block, boolean spill) throws IOException {
    if (discarded) {
      return 0;
    }
    int length = block.getLength();
    int checksum = BlockOutput.computeChecksum(block.getBytes(), 0, length);
    blocksByPartition
        .computeIfAbsent(partition, unused -> new ArrayList<>())
        .add(
            new Block(
                spill ? null : Arrays.copyOf(block.getBytes(), length),
                fileBytes,
                length,
                checksum));
    if (!spill) {
      return 0;
    }
    if (file == null) {
      // On Unix the file is unlinked when it is opened, so not even kill -9 leaves it behind.
      file =
          FileChannel.open(
              Files.createTempFile(Files.createDirectories(temporaryDirectory), "audit-", ".tmp"),
              StandardOpenOption.READ,
              StandardOpenOption.WRITE,
              StandardOpenOption.DELETE_ON_CLOSE);
    }
    ByteBuffer buffer = ByteBuffer.wrap(block.getBytes(), 0, length);
    while (buffer.hasRemaining()) {
      fileBytes += file.write(buffer);
    }
    return length;
  }

  int getPartitionBytes(int partition) {
    return Math.toIntExact(listBlocks(partition).stream().mapToLong(Block::length).sum());
  }

  byte[] readPartition(int partition) throws IOException {
    byte[] bytes = new byte[getPartitionBytes(partition)];
    int offset = 0;
    for (Block block : listBlocks(partition)) {
      readBlock(block, ByteBuffer.wrap(bytes, offset, block.length()).slice());
      if (BlockOutput.computeChecksum(bytes, offset, block.length()) != block.checksum()) {
        throw new IOException("a temporary block in " + temporaryDirectory + " fails its checksum");
      }
      offset += block.length();
    }
    return bytes;
  }

  /** Drops all blocks, present and future. Returns the disk bytes that were freed. */
  synchronized long discard() throws IOException {
    discarded = true;
    blocksByPartition.clear();
    if (file != null) {
      file.close();
    }
    return fileBytes;
  }

  private List<Block> listBlocks(int partition) {
    return blocksByPartition.getOrDefault(partition, List.of());
  }

  private void readBlock(Block block, ByteBuffer target) throws IOException {
    if (block.bytes() != null) {
      target.put(block.bytes());
    }
    while (target.hasRemaining()) {
      if (Objects.requireNonNull(file).read(target, block.fileOffset() + target.position()) < 0) {
        throw new EOFException("a temporary file in " + temporaryDirectory + " is truncated");
      }
    }
  }
}
