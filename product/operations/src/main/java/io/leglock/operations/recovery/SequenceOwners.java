package io.leglock.operations.recovery;

import io.leglock.protocol.group.GroupId;
import java.nio.LongBuffer;
import java.util.HashMap;
import java.util.Map;

/**
 * Which ID has each sequence number of one shard, in eight bytes of a scratch file for each group.
 */
final class SequenceOwners {
  private static final int RANGE_SIZE = 1_024;
  private static final long NO_OWNER = 0;

  private static final int MAX_RANGES_PER_MAPPING = 1_024;

  private final Map<Long, LongBuffer> hashesByRange = new HashMap<>();
  private final ScratchFile file;
  private LongBuffer freeHashes = LongBuffer.allocate(0);

  SequenceOwners(ScratchFile file) {
    this.file = file;
  }

  void addOwner(long sequence, GroupId id) {
    LongBuffer hashes =
        hashesByRange.computeIfAbsent(sequence / RANGE_SIZE, key -> allocateRange());
    hashes.put((int) (sequence % RANGE_SIZE), computeHash(id));
  }

  private LongBuffer allocateRange() {
    if (!freeHashes.hasRemaining()) {
      freeHashes =
          file.allocateBytes(
                  Long.BYTES
                      * RANGE_SIZE
                      * Math.min(hashesByRange.size() + 1, MAX_RANGES_PER_MAPPING))
              .asLongBuffer();
    }
    LongBuffer hashes = freeHashes.slice(freeHashes.position(), RANGE_SIZE);
    freeHashes.position(freeHashes.position() + RANGE_SIZE);
    return hashes;
  }

  boolean hasOwner(long sequence) {
    return getHash(sequence) != NO_OWNER;
  }

  boolean isOwner(long sequence, GroupId id) {
    return getHash(sequence) == computeHash(id);
  }

  boolean hasOtherOwner(long sequence, GroupId id) {
    return hasOwner(sequence) && !isOwner(sequence, id);
  }

  private long getHash(long sequence) {
    LongBuffer hashes = hashesByRange.get(sequence / RANGE_SIZE);
    return hashes == null ? NO_OWNER : hashes.get((int) (sequence % RANGE_SIZE));
  }

  private static long computeHash(GroupId id) {
    return id.computeSeededHash() | 1;
  }
}
