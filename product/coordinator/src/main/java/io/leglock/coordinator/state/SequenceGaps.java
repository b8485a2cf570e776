package io.leglock.coordinator.state;

import io.leglock.protocol.codec.Decoder;
import io.leglock.protocol.codec.Encodable;
import io.leglock.protocol.codec.Encoder;
import io.leglock.protocol.message.session.ReplayPage;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.SortedMap;
import java.util.TreeMap;

/** The large ranges of sequence numbers that a shard has skipped. */
public final class SequenceGaps implements Encodable {
  /** More groups than a shard begins in two months at its peak rate. */
  public static final long MIN_LENGTH = ReplayPage.MIN_SEQUENCE_GAP;

  private final SortedMap<Long, Long> lengthByStart = new TreeMap<>();
  private long lastGapEnd;
  private long totalLength;

  /** A random length keeps two restores of one copy apart as well. */
  public static long drawLength(Random random) {
    return random.nextLong(MIN_LENGTH, 64 * MIN_LENGTH);
  }

  /** A shorter gap counts as pending groups, which only makes a replay start earlier. */
  void addGap(long startSequence, long length) {
    if (length > ShardState.MAX_OPEN_GROUPS) {
      lengthByStart.put(startSequence, length);
      lastGapEnd = Math.max(lastGapEnd, startSequence + length);
      totalLength += length;
    }
  }

  /** Returns false if there is no gap. */
  boolean followsLastGap(long sequence) {
    return !lengthByStart.isEmpty() && sequence >= lastGapEnd;
  }

  long countGroupsBelow(long sequence) {
    if (sequence >= lastGapEnd) {
      return sequence - totalLength;
    }
    long groupCount = sequence;
    for (Map.Entry<Long, Long> gap : lengthByStart.entrySet()) {
      groupCount -= Math.min(gap.getValue(), Math.max(0, sequence - gap.getKey()));
    }
    return groupCount;
  }

  @Override
  public void encode(Encoder out) {
    out.writeLongList(List.copyOf(lengthByStart.keySet()));
    lengthByStart.values().forEach(out::writeLong);
  }

  static SequenceGaps decode(Decoder in) {
    SequenceGaps gaps = new SequenceGaps();
    in.readList(Decoder::readLong).forEach(start -> gaps.addGap(start, in.readLong()));
    return gaps;
  }
}
