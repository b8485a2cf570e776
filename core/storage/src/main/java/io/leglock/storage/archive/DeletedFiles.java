package io.leglock.storage.archive;

import io.leglock.storage.disk.DurableFiles;
import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayDeque;
import java.util.Queue;

/**
 * Deleted files that stay open, so that their blocks are freed in steps. Freeing a gigabyte at once
 * can stall every sync on the disk for longer than a lock's TTL. See journal/large-archive.md.
 */
final class DeletedFiles implements Closeable {
  static final int STEP_BYTES = 8 << 20;

  /** Bounds the descriptors. Beyond it, the smallest file is freed at once. */
  static final int MAX_FILE_COUNT = 64;

  private final Queue<FileChannel> channels = new ArrayDeque<>();

  /** Deletes {@code path}, which must not be mapped. A file with another hard link stays whole. */
  void deleteFile(Path path) throws IOException {
    if (DurableFiles.hasSingleLink(path)) {
      channels.add(FileChannel.open(path, StandardOpenOption.WRITE));
    }
    Files.deleteIfExists(path);
    if (channels.size() > MAX_FILE_COUNT) {
      FileChannel smallest = channels.element();
      for (FileChannel channel : channels) {
        smallest = channel.size() < smallest.size() ? channel : smallest;
      }
      channels.remove(smallest);
      smallest.close();
    }
  }

  /** Frees up to {@link #STEP_BYTES}. */
  void freeStep() throws IOException {
    long remainingBytes = STEP_BYTES;
    while (!channels.isEmpty()) {
      long fileBytes = channels.element().size();
      if (fileBytes > remainingBytes) {
        channels.element().truncate(fileBytes - remainingBytes);
        // Otherwise a journal would free the blocks of many steps in one commit.
        channels.element().force(true);
        return;
      }
      remainingBytes -= fileBytes;
      channels.remove().close();
    }
  }

  boolean isEmpty() {
    return channels.isEmpty();
  }

  /** Frees the rest at once. */
  @Override
  public void close() throws IOException {
    while (!channels.isEmpty()) {
      channels.remove().close();
    }
  }
}
