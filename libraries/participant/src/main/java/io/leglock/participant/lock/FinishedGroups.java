package io.leglock.participant.lock;

import io.leglock.participant.ledger.LedgerGap;
import io.leglock.protocol.group.Verdict;
import io.leglock.protocol.message.session.HistoryMark;
import io.leglock.protocol.message.session.WatermarkExceptions;
import java.util.ArrayList;
import java.util.List;
import org.agrona.collections.Long2ObjectHashMap;
import org.agrona.collections.LongHashSet;
import org.agrona.collections.LongLongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The verdicts of one shard's groups at or above its watermark, two bits each. Pages are allocated
 * on demand, because the watermark of an empty disk is far below the shard's sequence numbers.
 *
 * <p>Below the watermark, only its {@link WatermarkExceptions} are kept. So a dead peer does not
 * make this state grow. The verdicts within a {@link LedgerGap} stay too, so that its backfill
 * repeats no execution.
 *
 * <p>The abort intents that this venue stores as a witness are forgotten by the same rule. Their
 * groups have no leg here, so no node asks for their verdicts.
 */
public final class FinishedGroups {
  private static final int GROUPS_PER_WORD = 32;
  private static final int WORDS_PER_PAGE = 128;
  private static final int GROUPS_PER_PAGE = GROUPS_PER_WORD * WORDS_PER_PAGE;
  private static final long COMMIT_BIT = 1;
  private static final long ABORT_BIT = 2;

  private final Long2ObjectHashMap<long[]> pages = new Long2ObjectHashMap<>();
  private final LongHashSet abortIntents = new LongHashSet();
  private WatermarkExceptions exceptions = WatermarkExceptions.NONE;
  private List<LedgerGap> gaps = List.of();
  private long watermark;
  private long historyId;
  private long nextVerdictSequence;

  /** Returns the sequence number after the last finished or forgotten group. */
  long getNextSequence() {
    return Math.max(watermark, nextVerdictSequence);
  }

  long getWatermark() {
    return watermark;
  }

  HistoryMark getMark() {
    return new HistoryMark(historyId, watermark);
  }

  long getSizeBytes() {
    return (long) pages.size() * WORDS_PER_PAGE * Long.BYTES;
  }

  WatermarkExceptions getExceptions() {
    return exceptions;
  }

  /** Returns the unfilled gaps, oldest first. */
  List<LedgerGap> listGaps() {
    return gaps;
  }

  public boolean hasGap() {
    return !gaps.isEmpty();
  }

  LedgerGap getNewestGap() {
    return gaps.get(gaps.size() - 1);
  }

  void setGaps(List<LedgerGap> newGaps) {
    gaps = newGaps.stream().filter(gap -> !gap.isFilled()).toList();
  }

  /** Returns whether a backfill may still bring the group's execution. */
  boolean isInGap(long sequence) {
    return gaps.stream().anyMatch(gap -> gap.containsSequence(sequence));
  }

  List<Long> listAbortIntents() {
    return List.copyOf(abortIntents);
  }

  boolean hasAbortIntent(long sequence) {
    return abortIntents.contains(sequence);
  }

  void addAbortIntent(long sequence) {
    abortIntents.add(sequence);
  }

  public boolean isForgotten(long sequence) {
    return sequence < watermark && !exceptions.containsSequence(sequence);
  }

  /** Returns whether a watermark has shown that the group has an outcome. */
  boolean isPassed(long sequence) {
    return sequence < watermark && !exceptions.isPending(sequence);
  }

  /** Returns the verdict, or null if the group is unfinished or forgotten. */
  public @Nullable Verdict findVerdict(long sequence) {
    if (isPassed(sequence)) {
      return isForgotten(sequence) ? null : Verdict.COMMIT;
    }
    return findStoredVerdict(sequence);
  }

  /** Returns a verdict of the ledger. Of the passed groups, only those in a gap keep theirs. */
  @Nullable Verdict findStoredVerdict(long sequence) {
    long[] page = pages.get(sequence / GROUPS_PER_PAGE);
    if (page == null) {
      return null;
    }
    long bits = page[getWordIndex(sequence)] >>> getBitOffset(sequence);
    if ((bits & COMMIT_BIT) != 0) {
      return Verdict.COMMIT;
    }
    return (bits & ABORT_BIT) != 0 ? Verdict.ABORT : null;
  }

  void addVerdict(long sequence, Verdict verdict) {
    addWord(
        sequence, (verdict == Verdict.COMMIT ? COMMIT_BIT : ABORT_BIT) << getBitOffset(sequence));
  }

  /**
   * Records an execution whose lock was lost. The position of a gap excludes a second copy of a
   * passed group, so that needs no memory, unless a later gap has the group too.
   */
  void addRestoredExecution(long sequence) {
    boolean needsVerdict = !isPassed(sequence);
    for (LedgerGap gap : gaps) {
      needsVerdict |= gap.isPending(sequence);
    }
    if (needsVerdict) {
      addVerdict(sequence, Verdict.COMMIT);
    }
  }

  /** Merges {@code word} into the word that contains {@code sequence}. */
  void addWord(long sequence, long word) {
    long[] page =
        pages.computeIfAbsent(sequence / GROUPS_PER_PAGE, unused -> new long[WORDS_PER_PAGE]);
    page[getWordIndex(sequence)] |= word;
    int groupCount = GROUPS_PER_WORD - Long.numberOfLeadingZeros(word) / 2;
    nextVerdictSequence =
        Math.max(nextVerdictSequence, sequence - sequence % GROUPS_PER_WORD + groupCount);
  }

  /** Returns whether {@code newWatermark} passes a group that the current one does not. */
  boolean isAdvancedBy(long newWatermark, WatermarkExceptions newExceptions) {
    return newWatermark > watermark
        || (newWatermark == watermark
            && !exceptions.pendingSequences().stream().allMatch(newExceptions::isPending));
  }

  /** Returns {@code newExceptions}, in which a delayed logon makes no group pending again. */
  WatermarkExceptions mergeExceptions(WatermarkExceptions newExceptions) {
    List<Long> unsettledSequences = new ArrayList<>(newExceptions.unsettledSequences());
    List<Long> pendingSequences = new ArrayList<>();
    for (long sequence : newExceptions.pendingSequences()) {
      if (!isPassed(sequence)) {
        pendingSequences.add(sequence);
      } else if (!isForgotten(sequence)) {
        unsettledSequences.add(sequence);
      }
    }
    return new WatermarkExceptions(unsettledSequences, pendingSequences);
  }

  void advanceWatermark(HistoryMark mark, WatermarkExceptions newExceptions) {
    watermark = mark.watermark();
    historyId = mark.historyId();
    exceptions = newExceptions;
    LongHashSet pendingPages = collectPendingIndexes(GROUPS_PER_PAGE);
    pages.keySet().removeIf(page -> !isLiveRange(page, GROUPS_PER_PAGE, pendingPages));
    abortIntents.removeIf(this::isForgotten);
  }

  /** Passes the first sequence number and the bits of each word that holds a live verdict. */
  void forEachWord(LongLongConsumer consumer) {
    LongHashSet pendingWords = collectPendingIndexes(GROUPS_PER_WORD);
    pages.forEachLong(
        (pageIndex, page) -> {
          for (int index = 0; index < WORDS_PER_PAGE; index++) {
            long firstSequence = (pageIndex * WORDS_PER_PAGE + index) * GROUPS_PER_WORD;
            if (page[index] != 0
                && isLiveRange(firstSequence / GROUPS_PER_WORD, GROUPS_PER_WORD, pendingWords)) {
              consumer.accept(firstSequence, page[index]);
            }
          }
        });
  }

  /**
   * Returns whether the verdicts of range {@code index}, of {@code groupCount} groups, are kept.
   */
  private boolean isLiveRange(long index, int groupCount, LongHashSet pendingIndexes) {
    long startSequence = index * groupCount;
    long endSequence = startSequence + groupCount;
    boolean isLive = endSequence > watermark || pendingIndexes.contains(index);
    for (LedgerGap gap : gaps) {
      isLive |= endSequence > gap.startSequence() && startSequence < gap.endSequence();
    }
    return isLive;
  }

  /** Returns the indexes of the ranges of {@code groupCount} groups that have a pending one. */
  private LongHashSet collectPendingIndexes(int groupCount) {
    LongHashSet indexes = new LongHashSet();
    exceptions.pendingSequences().forEach(sequence -> indexes.add(sequence / groupCount));
    for (LedgerGap gap : gaps) {
      gap.pendingSequences().forEach(sequence -> indexes.add(sequence / groupCount));
    }
    return indexes;
  }

  private static int getWordIndex(long sequence) {
    return (int) (sequence % GROUPS_PER_PAGE) / GROUPS_PER_WORD;
  }

  private static int getBitOffset(long sequence) {
    return 2 * (int) (sequence % GROUPS_PER_WORD);
  }
}
