package io.leglock.participant.ledger;

import io.leglock.protocol.codec.Decoder;
import io.leglock.protocol.codec.Encodable;
import io.leglock.protocol.codec.Encoder;
import io.leglock.protocol.message.session.ReplayPage;
import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;

/**
 * The groups of one shard that a watermark has passed, although the ledger may lack their
 * executions. The shard's archive has each missing one from {@code position} up to {@code
 * endPosition}.
 *
 * @param pendingSequences the gap's groups below {@code startSequence}, sorted
 * @param feedOffset the {@link ReplayPage#feedOffset} for which the positions hold
 * @param droppedEpochDays the dates that the shard had dropped when the replay began
 * @param lostEpochDays the dates that it has dropped since, whose missing executions stay missing
 */
public record LedgerGap(
    long startSequence,
    long endSequence,
    List<Long> pendingSequences,
    long feedOffset,
    long position,
    long endPosition,
    List<Integer> droppedEpochDays,
    List<Integer> lostEpochDays)
    implements Encodable {

  public boolean containsSequence(long sequence) {
    return (sequence >= startSequence && sequence < endSequence) || isPending(sequence);
  }

  public boolean isPending(long sequence) {
    return Collections.binarySearch(pendingSequences, sequence) >= 0;
  }

  long getLowestSequence() {
    return pendingSequences.isEmpty()
        ? startSequence
        : Math.min(startSequence, pendingSequences.get(0));
  }

  /** Returns how many groups of the archive, of any venue, remain to be scanned. */
  public long getRemainingCount() {
    return Math.max(0, endPosition - position);
  }

  public boolean isFilled() {
    return getRemainingCount() == 0;
  }

  /** Returns what remains once the ledger has the executions of {@code page}. */
  public LedgerGap advancePast(ReplayPage page) {
    // The page of a deposed leader can lack a drop.
    List<Integer> newLostEpochDays =
        Stream.concat(lostEpochDays.stream(), page.droppedEpochDays().stream())
            .filter(epochDay -> !droppedEpochDays.contains(epochDay))
            .distinct()
            .toList();
    return new LedgerGap(
        startSequence,
        endSequence,
        pendingSequences,
        feedOffset,
        Math.max(position, page.nextPosition()),
        endPosition,
        droppedEpochDays,
        newLostEpochDays);
  }

  @Override
  public void encode(Encoder out) {
    out.writeLong(startSequence)
        .writeLong(endSequence)
        .writeLongList(pendingSequences)
        .writeLong(feedOffset)
        .writeLong(position)
        .writeLong(endPosition)
        .writeIntList(droppedEpochDays)
        .writeIntList(lostEpochDays);
  }

  static LedgerGap decode(Decoder in) {
    return new LedgerGap(
        in.readLong(),
        in.readLong(),
        in.readList(Decoder::readLong),
        in.readLong(),
        in.readLong(),
        in.readLong(),
        in.readIntList(),
        in.readIntList());
  }
}
