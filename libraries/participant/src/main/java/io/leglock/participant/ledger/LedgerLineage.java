package io.leglock.participant.ledger;

import io.leglock.protocol.codec.Decoder;
import io.leglock.protocol.codec.Encoder;
import java.util.ArrayList;
import java.util.List;

/**
 * The venue processes that wrote a ledger. Each start has a random writer ID, and records how much
 * of its predecessor's output it found. So the latest checkpoint identifies every earlier record,
 * also after a start on an old disk, where two ledgers share a prefix.
 *
 * @param writerId the process that wrote this checkpoint
 * @param predecessors the earlier processes, oldest first
 */
public record LedgerLineage(long writerId, List<Predecessor> predecessors) {
  /** The lineage of a checkpoint before format version 4. All its writers have ID 0. */
  public static final LedgerLineage LEGACY = new LedgerLineage(0, List.of());

  /** Bounds a checkpoint's size in a crash loop. Further starts in a segment share one entry. */
  private static final int MAX_STARTS_PER_SEGMENT = 32;

  private static final long MERGED_WRITER_ID = -1;

  /** A process whose output ends after {@code recordCount} records of {@code lastSegment}. */
  public record Predecessor(long writerId, long lastSegment, long recordCount) {}

  static LedgerLineage decode(Decoder in) {
    return new LedgerLineage(
        in.readFixedLong(),
        in.readList(
            item -> new Predecessor(item.readFixedLong(), item.readLong(), item.readLong())));
  }

  /** Writes the end of a CHECKPOINT entry. */
  void encode(Encoder out) {
    out.writeFixedLong(writerId).writeInt(predecessors.size());
    for (Predecessor writer : predecessors) {
      out.writeFixedLong(writer.writerId)
          .writeLong(writer.lastSegment)
          .writeLong(writer.recordCount);
    }
  }

  /**
   * Returns the lineage of a process that found {@code recordCount} records in the last segment.
   */
  public LedgerLineage addWriter(long nextWriterId, long lastSegment, long recordCount) {
    List<Predecessor> writers = new ArrayList<>(predecessors);
    long endedWriterId = writerId;
    if (writers.stream().filter(writer -> writer.lastSegment == lastSegment).count()
        > MAX_STARTS_PER_SEGMENT) {
      writers.remove(writers.size() - 1);
      endedWriterId = MERGED_WRITER_ID;
    }
    writers.add(new Predecessor(endedWriterId, lastSegment, recordCount));
    return new LedgerLineage(nextWriterId, List.copyOf(writers));
  }

  /** Returns the lineage of the last checkpoint of {@code segment}, which has ended. */
  LedgerLineage truncateAfter(long segment) {
    for (int index = 0; index < predecessors.size(); index++) {
      if (predecessors.get(index).lastSegment > segment) {
        return new LedgerLineage(predecessors.get(index).writerId, predecessors.subList(0, index));
      }
    }
    return this;
  }

  /** Returns the index in {@code segment} from which no record of that writer is in this ledger. */
  long getRecordLimit(long recordWriterId, long segment) {
    if (recordWriterId == truncateAfter(segment).writerId) {
      return Long.MAX_VALUE;
    }
    return predecessors.stream()
        .filter(writer -> writer.lastSegment == segment)
        .filter(writer -> writer.writerId == recordWriterId || writer.writerId == MERGED_WRITER_ID)
        .mapToLong(Predecessor::recordCount)
        .findFirst()
        .orElse(0);
  }
}
