package io.leglock.storage.archive;

import java.nio.ByteBuffer;
import java.util.Iterator;
import org.jspecify.annotations.Nullable;

/** Index entries in ascending key order, which {@code blocks} supplies in the format of a run. */
final class EntryCursor {
  private final Iterator<ByteBuffer> blocks;
  private ByteBuffer block = ByteBuffer.allocate(0);

  EntryCursor(Iterator<ByteBuffer> blocks) {
    this.blocks = blocks;
  }

  /** Returns the cursor whose next key is the smallest, or null if all have ended. */
  static @Nullable EntryCursor findSmallest(EntryCursor[] cursors) {
    EntryCursor smallest = null;
    for (EntryCursor cursor : cursors) {
      if (cursor.hasEntry() && (smallest == null || cursor.peekKey() < smallest.peekKey())) {
        smallest = cursor;
      }
    }
    return smallest;
  }

  boolean hasEntry() {
    while (!block.hasRemaining() && blocks.hasNext()) {
      block = blocks.next();
    }
    return block.hasRemaining();
  }

  long peekKey() {
    return block.getLong(block.position());
  }

  /** Moves past the next entry, and returns its offset. */
  long takeOffset() {
    return block.position(block.position() + Long.BYTES).getLong();
  }
}
