package io.leglock.cli.trade;

import io.leglock.protocol.group.GroupId;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.LongBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.StandardOpenOption;

/** A hash table from the IDs of an input to checksums. Beyond 1 MiB it is in a temporary file. */
final class IdTable {
  static final long ABSENT = -1;

  private static final int MAX_HEAP_BYTES = 1 << 20;

  /** Pairs of an ID's hash and its checksum plus one, which is 0 in a free pair. */
  private LongBuffer pairs = LongBuffer.allocate(16);

  private int idCount;

  /** Stores {@code checksum}, which is not negative. Returns the earlier one or {@link #ABSENT}. */
  long putChecksum(GroupId id, long checksum) {
    long earlierValue = putPair(id.computeSeededHash(), checksum + 1);
    if (earlierValue == 0 && ++idCount > pairs.capacity() / 8 * 3) {
      LongBuffer fullPairs = pairs;
      pairs = allocateLongs(2 * fullPairs.capacity());
      for (int index = 0; index < fullPairs.capacity(); index += 2) {
        if (fullPairs.get(index + 1) != 0) {
          putPair(fullPairs.get(index), fullPairs.get(index + 1));
        }
      }
    }
    return earlierValue - 1;
  }

  private long putPair(long hash, long value) {
    int indexMask = pairs.capacity() - 2;
    int index = (int) hash & indexMask;
    while (pairs.get(index + 1) != 0 && pairs.get(index) != hash) {
      index = (index + 2) & indexMask;
    }
    long earlierValue = pairs.get(index + 1);
    pairs.put(index, hash).put(index + 1, value);
    return earlierValue;
  }

  /** The mapping outlives its file. The zeros are written first, so that a full disk throws. */
  private static LongBuffer allocateLongs(int count) {
    long byteCount = (long) count * Long.BYTES;
    if (byteCount <= MAX_HEAP_BYTES) {
      return LongBuffer.allocate(count);
    }
    try (FileChannel file =
        FileChannel.open(
            Files.createTempFile("leglock-ids", null),
            StandardOpenOption.READ,
            StandardOpenOption.WRITE,
            StandardOpenOption.DELETE_ON_CLOSE)) {
      ByteBuffer zeros = ByteBuffer.allocate(MAX_HEAP_BYTES);
      while (file.position() < byteCount) {
        file.write(zeros.clear());
      }
      return file.map(FileChannel.MapMode.READ_WRITE, 0, byteCount).asLongBuffer();
    } catch (IOException e) {
      throw new UncheckedIOException(GroupSpool.describeWriteError(e));
    }
  }
}
