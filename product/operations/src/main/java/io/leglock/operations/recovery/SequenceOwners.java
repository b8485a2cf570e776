package io.leglock.operations.recovery;

import io.leglock.protocol.group.GroupId;
import java.nio.IntBuffer;
import java.util.HashMap;
import java.util.Map;

/**
 * Which ID has each sequence number of one shard, in four bytes of a scratch file for each group.
 */
final class SequenceOwners {
  private static final int RANGE_SIZE = 1_024;
  private static final int NO_OWNER = 0;

  private static final int MAX_RANGES_PER_MAPPING = 1_024;

  private final Map<Long, IntBuffer> hashesByRange = new HashMap<>();
  private final ScratchFile file;
  private IntBuffer freeHashes = IntBuffer.allocate(0);

  SequenceOwners(ScratchFile file) {
    this.file = file;
  }

  void addOwner(long sequence, GroupId id) {
    IntBuffer hashes = hashesByRange.computeIfAbsent(sequence / RANGE_SIZE, key -> allocateRange());
    hashes.put((int) (sequence % RANGE_SIZE), computeHash(id));
  }

  private IntBuffer allocateRange() {
    if (!freeHashes.hasRemaining()) {
      freeHashes =
          file.allocateInts(
              RANGE_SIZE * Math.min(hashesByRange.size() + 1, MAX_RANGES_PER_MAPPING));
    }
    IntBuffer hashes = freeHashes.slice(freeHashes.position(), RANGE_SIZE);
    freeHashes.position(freeHashes.position() + RANGE_SIZE);
    return hashes;
  }

  boolean hasOwner(long sequence) {
    return getHash(sequence) != NO_OWNER;
  }

  boolean hasOtherOwner(long sequence, GroupId id) {
    return hasOwner(sequence) && getHash(sequence) != computeHash(id);
  }

  private int getHash(long sequence) {
    IntBuffer hashes = hashesByRange.get(sequence / RANGE_SIZE);
    return hashes == null ? NO_OWNER : hashes.get((int) (sequence % RANGE_SIZE));
  }

  private static int computeHash(GroupId id) {
    return Long.hashCode(id.computeSeededHash()) | 1;
  }
}
