package io.leglock.operations.recovery;

import io.leglock.operations.ClusterException;
import io.leglock.protocol.codec.Decoder;
import io.leglock.protocol.codec.Encoder;
import io.leglock.protocol.feed.FeedEntries;
import io.leglock.storage.disk.DurableFiles;
import java.io.DataInputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.function.Consumer;
import java.util.zip.CRC32C;
import java.util.zip.CheckedInputStream;

/** Reads and writes the files of a link. A shard's file has pages, each after a 4-byte length. */
final class BackupFiles {
  private static final int BUFFER_BYTES = 256 << 10;

  /** Bounds the dirty pages, behind which the sync of a log on the same disk can wait. */
  private static final int SYNC_INTERVAL_BYTES = 8 << 20;

  /** {@code checksum} is the CRC32C of the whole file. */
  record Content(long byteCount, long checksum) {}

  private BackupFiles() {}

  /** Writes the pages that {@code pageSource} passes to its argument, and syncs them. */
  static Content writePages(Path file, Consumer<Consumer<FeedEntries>> pageSource)
      throws IOException {
    try (FileChannel channel =
        DurableFiles.openPrivateFile(
            file, StandardOpenOption.CREATE_NEW, StandardOpenOption.WRITE)) {
      CRC32C checksum = new CRC32C();
      Encoder block = new Encoder();
      pageSource.accept(
          page -> {
            block.clear().claimBytes(Integer.BYTES);
            int length = block.write(page).getLength();
            ByteBuffer bytes = ByteBuffer.wrap(block.getBuffer(), 0, length);
            checksum.update(bytes.putInt(0, length - Integer.BYTES));
            writeBlock(file, channel, bytes.rewind());
          });
      channel.force(false);
      return new Content(channel.size(), checksum.getValue());
    }
  }

  private static void writeBlock(Path file, FileChannel channel, ByteBuffer bytes) {
    try {
      long startOffset = channel.position();
      while (bytes.hasRemaining()) {
        channel.write(bytes);
      }
      if (startOffset % SYNC_INTERVAL_BYTES + bytes.limit() >= SYNC_INTERVAL_BYTES) {
        channel.force(false);
      }
    } catch (IOException e) {
      throw new ClusterException("cannot write " + file + ": " + e.getMessage(), e);
    }
  }

  static Content readPages(Path file, Consumer<FeedEntries> pageConsumer) throws IOException {
    CRC32C checksum = new CRC32C();
    long byteCount = Files.size(file);
    try (DataInputStream in =
        new DataInputStream(new CheckedInputStream(Files.newInputStream(file), checksum))) {
      for (long offset = 0; offset < byteCount; ) {
        int length = in.readInt();
        offset += Integer.BYTES + (long) length;
        if (length < 0 || offset > byteCount) {
          throw new IOException("a page has the invalid length " + length);
        }
        byte[] block = new byte[length];
        in.readFully(block);
        pageConsumer.accept(FeedEntries.decode(new Decoder(block)));
      }
    }
    return new Content(byteCount, checksum.getValue());
  }

  static Content describeFile(Path file) throws IOException {
    CRC32C checksum = new CRC32C();
    try (FileChannel channel = FileChannel.open(file)) {
      ByteBuffer buffer = ByteBuffer.allocate((int) Math.min(BUFFER_BYTES, channel.size() + 1));
      while (channel.read(buffer.clear()) >= 0) {
        checksum.update(buffer.flip());
      }
      return new Content(channel.position(), checksum.getValue());
    }
  }
}
