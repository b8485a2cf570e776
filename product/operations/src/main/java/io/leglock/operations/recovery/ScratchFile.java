package io.leglock.operations.recovery;

import io.leglock.operations.ClusterException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.StandardOpenOption;
import org.agrona.CloseHelper;

/** A nameless file in {@code java.io.tmpdir}, for data that grows with the group count. */
final class ScratchFile implements AutoCloseable {
  private final FileChannel channel;

  /** The location of appended bytes. */
  record Chunk(long offset, int length) {}

  private interface Operation<T> {
    T run() throws IOException;
  }

  ScratchFile() {
    channel =
        runOperation(
            () ->
                FileChannel.open(
                    Files.createTempFile("leglock-", ".scratch"),
                    StandardOpenOption.READ,
                    StandardOpenOption.WRITE,
                    StandardOpenOption.DELETE_ON_CLOSE));
  }

  synchronized Chunk appendChunk(ByteBuffer bytes) {
    return runOperation(
        () -> {
          Chunk chunk = new Chunk(channel.position(), bytes.remaining());
          while (bytes.hasRemaining()) {
            channel.write(bytes);
          }
          return chunk;
        });
  }

  byte[] readChunk(Chunk chunk) {
    return runOperation(
        () -> {
          ByteBuffer bytes = ByteBuffer.allocate(chunk.length());
          while (bytes.hasRemaining()) {
            if (channel.read(bytes, chunk.offset() + bytes.position()) < 0) {
              throw new IOException("the file ends within " + chunk);
            }
          }
          return bytes.array();
        });
  }

  /**
   * Returns {@code count} zeros outside the heap. They are written first, so that a full disk
   * throws here.
   */
  ByteBuffer allocateBytes(int count) {
    Chunk chunk = appendChunk(ByteBuffer.allocate(count));
    return runOperation(
        () -> channel.map(FileChannel.MapMode.READ_WRITE, chunk.offset(), chunk.length()));
  }

  @Override
  public void close() {
    CloseHelper.close(channel);
  }

  private static <T> T runOperation(Operation<T> operation) {
    try {
      return operation.run();
    } catch (IOException e) {
      throw new ClusterException(
          "cannot use a temporary file in java.io.tmpdir %s: %s"
              .formatted(System.getProperty("java.io.tmpdir"), e),
          e);
    }
  }
}
