package io.leglock.participant.ledger;

import io.leglock.protocol.codec.Decoder;
import io.leglock.protocol.message.session.HistoryMark;
import io.leglock.protocol.message.session.WatermarkExceptions;
import io.leglock.protocol.paxos.Acceptor;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Copies a ledger segment without the groups of dropped dates and without outdated watermarks. */
final class SegmentFilter implements LedgerVisitor {
  private record GroupKey(int shard, long sequence) {}

  private record Watermark(
      HistoryMark mark, WatermarkExceptions exceptions, List<LedgerGap> gaps) {}

  boolean hasKeptGroup;
  boolean hasDroppedGroup;
  private final Set<Integer> droppedEpochDays;
  private final Set<GroupKey> droppedGroups = new HashSet<>();

  /** For each shard, the last watermark of each history ID, in the order of the segment. */
  private final Map<Integer, Map<Long, Watermark>> lastWatermarks = new TreeMap<>();

  private final LedgerDecoder decoder = new LedgerDecoder(this);
  private final RecordBuffer output;
  private @Nullable LedgerWriter writer;

  SegmentFilter(Set<Integer> droppedEpochDays, Consumer<byte[]> recordConsumer) {
    this.droppedEpochDays = droppedEpochDays;
    output = new RecordBuffer(recordConsumer);
  }

  /**
   * Keeps the record's boundary, since a whole segment can exceed the size of a frame. It splits no
   * record, since {@link LedgerLineage} has an upper bound on each writer's record indexes.
   */
  void readRecord(Decoder in) {
    decoder.readRecord(in);
    getWriter().endRecord();
    output.drainIfFull();
  }

  /** Passes on the watermarks and the buffered records. */
  void endCopy() {
    lastWatermarks.forEach(
        (shard, watermarkById) -> {
          for (Watermark last : watermarkById.values()) {
            getWriter().appendWatermark(shard, last.mark(), last.exceptions(), last.gaps());
          }
        });
    getWriter().endRecord();
    output.drainRecords();
  }

  @Override
  public void onCheckpoint(int venue) {
    if (writer == null) {
      writer = new LedgerWriter(venue, output.log, decoder::getHostMicros, decoder::getVenueMicros);
    }
    writer.setLineage(decoder.getLineage());
    writer.appendCheckpointEntry(List.copyOf(droppedEpochDays));
  }

  @Override
  public void onTerms(EntryType type, int shard, long sequence, LockTerms terms) {
    if (droppedEpochDays.contains(terms.order().id().epochDay())) {
      hasDroppedGroup = true;
      // No later entry needs a restored execution, and one segment can hold the whole history.
      if (type != EntryType.RESTORED_EXECUTION) {
        droppedGroups.add(new GroupKey(shard, sequence));
      }
    } else {
      hasKeptGroup = true;
      getWriter().setGrantedTtlMs(decoder.getGrantedTtlMs());
      getWriter().appendClockIfChanged();
      getWriter().appendTerms(type, shard, sequence, terms);
    }
  }

  @Override
  public void onKey(EntryType type, int shard, long sequence) {
    if (!droppedGroups.contains(new GroupKey(shard, sequence))) {
      getWriter().appendClockIfChanged();
      getWriter().appendKey(type, shard, sequence);
    }
  }

  @Override
  public void onAcceptor(int shard, long sequence, Acceptor acceptor) {
    if (!droppedGroups.contains(new GroupKey(shard, sequence))) {
      getWriter().appendAcceptor(shard, sequence, acceptor);
    }
  }

  @Override
  public void onWatermark(
      int shard, HistoryMark mark, WatermarkExceptions exceptions, List<LedgerGap> gaps) {
    lastWatermarks
        .computeIfAbsent(shard, unused -> new LinkedHashMap<>())
        .put(mark.historyId(), new Watermark(mark, exceptions, gaps));
  }

  @Override
  public void onKnownTerms(int shard, KnownTerms terms) {
    getWriter().appendKnownTerms(shard, terms);
  }

  @Override
  public void onVerdictWord(int shard, long firstSequence, long word) {
    getWriter().appendVerdictWord(shard, firstSequence, word);
  }

  private LedgerWriter getWriter() {
    return Objects.requireNonNull(writer, "no checkpoint was read");
  }
}
