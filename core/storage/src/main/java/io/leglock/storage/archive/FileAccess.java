package io.leglock.storage.archive;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;

/** Positional reads and writes that continue after a short transfer. */
final class FileAccess {
  private FileAccess() {}

  /** Fills {@code bytes} from {@code offset}, or as far as the file goes, and returns the count. */
  static int readBytes(FileChannel channel, long offset, byte[] bytes) throws IOException {
    ByteBuffer buffer = ByteBuffer.wrap(bytes);
    int readCount = 0;
    while (buffer.hasRemaining() && readCount >= 0) {
      readCount = channel.read(buffer, offset + buffer.position());
    }
    return buffer.position();
  }

  /** Writes {@code buffer}, whose position is 0, at {@code offset}. */
  static void writeBytes(FileChannel channel, long offset, ByteBuffer buffer) throws IOException {
    while (buffer.hasRemaining()) {
      channel.write(buffer, offset + buffer.position());
    }
  }
}
