package io.leglock.checker.result;

import java.util.HashMap;
import java.util.Map;
import java.util.stream.LongStream;

/**
 * The input of {@link Availability}. Times are Unix microseconds. It is not thread-safe.
 *
 * @param bitmapsByShard for each shard, a sparse bitmap of the intervals of {@link
 *     #RESOLUTION_MICROS} in which a client got COMMITTED: each 64-bit word by its index
 * @param countsByStep by the step of {@link Timeline#STEP_MICROS} in which groups were scheduled,
 *     how many were offered and how many of those committed
 */
public record CommitActivity(
    Map<Integer, Map<Long, Long>> bitmapsByShard, Map<Long, GroupCounts> countsByStep) {
  private static final long RESOLUTION_MICROS = 10_000;

  /** Counts of distinct groups. */
  public record GroupCounts(long offered, long committed) {
    static final GroupCounts ZERO = new GroupCounts(0, 0);

    GroupCounts addCounts(GroupCounts other) {
      return new GroupCounts(offered + other.offered, committed + other.committed);
    }
  }

  static CommitActivity createEmpty() {
    return new CommitActivity(new HashMap<>(), new HashMap<>());
  }

  void recordCommit(int shard, long answeredMicros) {
    long bitIndex = answeredMicros / RESOLUTION_MICROS;
    setBits(shard, bitIndex / Long.SIZE, 1L << (bitIndex % Long.SIZE));
  }

  void recordOffer(long scheduledMicros, boolean isCommitted) {
    countsByStep.merge(
        scheduledMicros / Timeline.STEP_MICROS,
        new GroupCounts(1, isCommitted ? 1 : 0),
        GroupCounts::addCounts);
  }

  /** Returns the end of each interval in which {@code shard} committed, in ascending order. */
  long[] listCommitMicros(int shard) {
    return bitmapsByShard.getOrDefault(shard, Map.of()).entrySet().stream()
        .flatMapToLong(
            word ->
                LongStream.range(0, Long.SIZE)
                    .filter(bit -> (word.getValue() >>> bit & 1) != 0)
                    .map(bit -> (word.getKey() * Long.SIZE + bit + 1) * RESOLUTION_MICROS))
        .sorted()
        .toArray();
  }

  void merge(CommitActivity other) {
    other.bitmapsByShard.forEach(
        (shard, bitmap) -> bitmap.forEach((wordIndex, bits) -> setBits(shard, wordIndex, bits)));
    other.countsByStep.forEach(
        (step, counts) -> countsByStep.merge(step, counts, GroupCounts::addCounts));
  }

  private void setBits(int shard, long wordIndex, long bits) {
    bitmapsByShard
        .computeIfAbsent(shard, unused -> new HashMap<>())
        .merge(wordIndex, bits, (first, second) -> first | second);
  }
}
