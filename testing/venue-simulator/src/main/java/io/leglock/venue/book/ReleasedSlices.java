package io.leglock.venue.book;

import org.agrona.collections.LongArrayList;

/**
 * The lots of one level that were locked and released, as ranges of sequence numbers. Adjacent
 * ranges merge, or else repeated locks and releases would split the level into single lots.
 */
final class ReleasedSlices {
  /** Newest first. Each value packs a first sequence number and a count of lots. */
  private final LongArrayList slices = new LongArrayList();

  boolean isEmpty() {
    return slices.isEmpty();
  }

  void addSlice(int firstSequence, int lots) {
    int index = 0;
    // Subtraction keeps the comparison right when sequence numbers wrap.
    while (index < slices.size() && getFirstSequence(index) - firstSequence > 0) {
      index++;
    }
    slices.addLong(index, packSlice(firstSequence, lots));
    mergeWithOlder(index);
    mergeWithOlder(index - 1);
  }

  int getOldestSequence() {
    return getFirstSequence(slices.size() - 1);
  }

  /** Removes at most {@code maxLots} from the start of the oldest slice, and returns how many. */
  int takeOldestLots(long maxLots) {
    int index = slices.size() - 1;
    int lots = (int) Math.min(maxLots, getLots(index));
    if (lots < getLots(index)) {
      slices.setLong(index, packSlice(getFirstSequence(index) + lots, getLots(index) - lots));
    } else {
      slices.popLong();
    }
    return lots;
  }

  private void mergeWithOlder(int index) {
    int older = index + 1;
    if (index >= 0
        && older < slices.size()
        && getFirstSequence(older) + getLots(older) == getFirstSequence(index)
        && getLots(older) <= Integer.MAX_VALUE - getLots(index)) {
      slices.setLong(index, packSlice(getFirstSequence(older), getLots(older) + getLots(index)));
      slices.removeAt(older);
    }
  }

  private int getFirstSequence(int index) {
    return (int) (slices.getLong(index) >> Integer.SIZE);
  }

  private int getLots(int index) {
    return (int) slices.getLong(index);
  }

  private static long packSlice(int firstSequence, int lots) {
    return ((long) firstSequence << Integer.SIZE) | lots;
  }
}
