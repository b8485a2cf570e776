package io.leglock.storage.archive;

import java.io.Closeable;
import java.nio.MappedByteBuffer;
import org.agrona.IoUtil;

/**
 * A mapped part of a file. A read of a truncated or unreadable page raises SIGBUS. It then returns
 * an arbitrary value, and the JVM throws {@link InternalError} at some later point. So a reader
 * must verify each value, and call {@link #throwPendingFault} within its handler if one is invalid.
 */
final class FileMapping implements Closeable {
  private final MappedByteBuffer buffer;

  FileMapping(MappedByteBuffer buffer) {
    this.buffer = buffer;
  }

  long readLong(int offset) {
    return buffer.getLong(offset);
  }

  /**
   * HotSpot throws the error on the next return from its runtime. Every tier calls that to allocate
   * a nested array of variable length. See journal/bugs/truncated-run-halts-node.md.
   */
  void throwPendingFault() {
    var unused = new byte[buffer.position()][0];
  }

  /** No thread may read during or after the call. */
  @Override
  public void close() {
    IoUtil.unmap(buffer);
  }
}
