package io.leglock.participant.ledger;

import io.leglock.protocol.codec.Decoder;
import io.leglock.protocol.codec.MalformedDataException;
import io.leglock.protocol.message.session.HistoryMark;
import io.leglock.protocol.message.session.WatermarkExceptions;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import org.agrona.collections.Int2ObjectHashMap;
import org.agrona.collections.Long2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Turns a ledger into self-contained events, for export and audit. It holds only the open locks in
 * memory. Every segment starts with a checkpoint, so segments can also be read independently.
 */
public final class LedgerReader {
  private final Consumer<LedgerEvent> eventConsumer;
  private final Int2ObjectHashMap<Long2ObjectHashMap<LockTerms>> openLocksByShard =
      new Int2ObjectHashMap<>();
  private final Map<Integer, Long> nextSequenceByShard = new HashMap<>();
  private final Map<Integer, Long> watermarkByShard = new HashMap<>();
  private final Map<Integer, WatermarkExceptions> exceptionsByShard = new HashMap<>();

  /** For each shard, the highest watermark of each history ID. */
  private final Map<Integer, Map<Long, Long>> watermarksByShard = new HashMap<>();

  private final Int2ObjectHashMap<Set<Long>> tombstonesByShard = new Int2ObjectHashMap<>();
  private final Set<Integer> droppedEpochDays = new TreeSet<>();
  private final Map<Integer, List<LedgerGap>> gapsByShard = new HashMap<>();
  private final Map<Integer, Set<Integer>> lostEpochDaysByShard = new HashMap<>();
  private final LedgerDecoder decoder = new LedgerDecoder(new EventVisitor());

  public LedgerReader(Consumer<LedgerEvent> eventConsumer) {
    this.eventConsumer = eventConsumer;
  }

  /**
   * Emits the events of the next log record. Throws {@link MalformedDataException} on bad input.
   */
  public void readRecord(Decoder in) {
    decoder.readRecord(in);
  }

  /** Returns the sequence number after every group and watermark of {@code shard} read so far. */
  public long getNextSequence(int shard) {
    return nextSequenceByShard.getOrDefault(shard, 0L);
  }

  /** Returns the highest watermark of {@code shard} read so far, or its lowest pending group. */
  public long getWatermark(int shard) {
    return getExceptions(shard).computeLowWatermark(watermarkByShard.getOrDefault(shard, 0L));
  }

  /** Returns a sequence number of {@code shard} below which no later record has an event. */
  long getLowestUnfinishedSequence(int shard) {
    return gapsByShard.getOrDefault(shard, List.of()).stream()
        .mapToLong(LedgerGap::getLowestSequence)
        .reduce(getWatermark(shard), Math::min);
  }

  /** Returns the sum of {@link LedgerGap#getRemainingCount} after the records read so far. */
  public long countBackfillGroups() {
    return gapsByShard.values().stream()
        .flatMap(List::stream)
        .mapToLong(LedgerGap::getRemainingCount)
        .sum();
  }

  /** Returns the dates that a shard dropped before a backfill had all their executions. */
  List<Integer> listLostEpochDays() {
    return lostEpochDaysByShard.values().stream().flatMap(Set::stream).sorted().toList();
  }

  /** Returns those of {@link #listLostEpochDays} that {@code shard} dropped. */
  public Set<Integer> getLostEpochDays(int shard) {
    return lostEpochDaysByShard.getOrDefault(shard, Set.of());
  }

  /** Returns the highest watermark of each history of {@code shard} read so far. */
  public List<HistoryMark> listMarks(int shard) {
    return watermarksByShard.getOrDefault(shard, Map.of()).entrySet().stream()
        .map(entry -> new HistoryMark(entry.getKey(), entry.getValue()))
        .toList();
  }

  /** Returns the dates whose drop the segments read so far record, whatever the markers say. */
  public Set<Integer> getDroppedEpochDays() {
    return droppedEpochDays;
  }

  /** Returns whether a watermark has closed the group, given that it involves this venue. */
  public boolean isForgotten(int shard, long sequence) {
    return sequence < watermarkByShard.getOrDefault(shard, 0L)
        && !getExceptions(shard).containsSequence(sequence);
  }

  /** Returns whether the venue ignores an execution of {@code sequence}, for its watermark. */
  public boolean isPassed(int shard, long sequence) {
    return sequence < watermarkByShard.getOrDefault(shard, 0L)
        && !getExceptions(shard).isPending(sequence);
  }

  /** Returns whether the venue holds {@code sequence} for aborted, and never had its lock. */
  public boolean hasTombstone(int shard, long sequence) {
    return tombstonesByShard.getOrDefault(shard, Set.of()).contains(sequence);
  }

  private Set<Long> getTombstones(int shard) {
    return tombstonesByShard.computeIfAbsent(shard, unused -> new HashSet<>());
  }

  private WatermarkExceptions getExceptions(int shard) {
    return exceptionsByShard.getOrDefault(shard, WatermarkExceptions.NONE);
  }

  private final class EventVisitor implements LedgerVisitor {
    @Override
    public void onVerdictWord(int shard, long firstSequence, long word) {
      int groupCount = (Long.SIZE - Long.numberOfLeadingZeros(word) + 1) / 2;
      nextSequenceByShard.merge(shard, firstSequence + groupCount, Math::max);
    }

    @Override
    public void onWatermark(
        int shard, HistoryMark mark, WatermarkExceptions exceptions, List<LedgerGap> gaps) {
      for (LedgerGap gap : gaps) {
        lostEpochDaysByShard
            .computeIfAbsent(shard, unused -> new TreeSet<>())
            .addAll(gap.lostEpochDays());
      }
      long watermark = mark.watermark();
      watermarksByShard
          .computeIfAbsent(shard, unused -> new TreeMap<>())
          .merge(mark.historyId(), watermark, Math::max);
      nextSequenceByShard.merge(shard, watermark, Math::max);
      if (watermark >= watermarkByShard.getOrDefault(shard, 0L)) {
        watermarkByShard.put(shard, watermark);
        exceptionsByShard.put(shard, exceptions);
        gapsByShard.put(shard, gaps.stream().filter(gap -> !gap.isFilled()).toList());
        getTombstones(shard).removeIf(sequence -> isForgotten(shard, sequence));
      }
    }

    @Override
    public void onCheckpoint(int venue) {
      openLocksByShard.clear();
    }

    @Override
    public void onDroppedDates(List<Integer> epochDays) {
      droppedEpochDays.addAll(epochDays);
    }

    @Override
    public void onTerms(EntryType type, int shard, long sequence, LockTerms terms) {
      nextSequenceByShard.merge(shard, sequence + 1, Math::max);
      if (type == EntryType.RESERVED || type == EntryType.OPEN_LOCK) {
        getOpenLocks(shard).put(sequence, terms);
      }
      switch (type) {
        case RESERVED -> emitEvent(LockEvent.RESERVED, shard, sequence, terms);
        case REJECTED -> emitEvent(LockEvent.REJECTED, shard, sequence, terms);
        case RESTORED_EXECUTION -> emitEvent(LockEvent.EXECUTED, shard, sequence, terms);
        default -> {}
      }
    }

    @Override
    public void onKey(EntryType type, int shard, long sequence) {
      nextSequenceByShard.merge(shard, sequence + 1, Math::max);
      Long2ObjectHashMap<LockTerms> locks = getOpenLocks(shard);
      switch (type) {
        case IN_DOUBT -> emitEvent(LockEvent.IN_DOUBT, shard, sequence, locks.get(sequence));
        case EXECUTED -> emitEvent(LockEvent.EXECUTED, shard, sequence, locks.remove(sequence));
        case RELEASED -> emitEvent(LockEvent.RELEASED, shard, sequence, locks.remove(sequence));
        case EXPIRED -> emitEvent(LockEvent.EXPIRED, shard, sequence, locks.remove(sequence));
        case TOMBSTONE -> {
          if (locks.containsKey(sequence)) {
            emitEvent(LockEvent.DISCARDED, shard, sequence, locks.remove(sequence));
          } else {
            getTombstones(shard).add(sequence);
          }
        }
        default -> {}
      }
    }

    private Long2ObjectHashMap<LockTerms> getOpenLocks(int shard) {
      return openLocksByShard.computeIfAbsent(shard, unused -> new Long2ObjectHashMap<>());
    }

    private void emitEvent(LockEvent event, int shard, long sequence, @Nullable LockTerms terms) {
      if (terms == null) {
        throw new MalformedDataException(
            event + " entry for shard " + shard + ", sequence " + sequence + " has no open lock");
      }
      eventConsumer.accept(decoder.createEvent(event, shard, sequence, terms));
    }
  }
}
