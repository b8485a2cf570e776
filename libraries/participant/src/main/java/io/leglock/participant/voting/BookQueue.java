package io.leglock.participant.voting;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * The RESERVEs that wait for one side of one symbol, and the order in which they get freed lots.
 *
 * <p>In arrival order, freed lots accumulate for a large order while later ones wait behind it.
 * That serves every order only while the book can meet its demand. Otherwise the smallest orders go
 * first, which fails the fewest groups.
 *
 * <pre>
 * arrival order  -> smallest first  when a wait times out
 * smallest first -> arrival order   after {@link #SMALLEST_FIRST_NS}, so large orders get a turn
 * </pre>
 */
public final class BookQueue {
  public static final long SMALLEST_FIRST_NS = TimeUnit.MILLISECONDS.toNanos(150);

  /**
   * A waiting RESERVE.
   *
   * @param lots the total of its legs on this book
   * @param lockedPosition the position in the RESERVE of the leg that found its lots locked, or -1
   *     if no lock was tried yet
   * @param arrivalNs like {@code deadlineNs}, a copy from {@code pending}. Each retry reads both
   *     for every entry, and the RESERVE has left the cache by then.
   */
  record Entry(
      PendingReserve pending, long lots, int lockedPosition, long arrivalNs, long deadlineNs) {
    Entry(PendingReserve pending, long lots, int lockedPosition) {
      this(pending, lots, lockedPosition, pending.arrivalNs(), pending.getWaitDeadlineNs());
    }
  }

  private static final Comparator<Entry> BY_ARRIVAL =
      (first, second) -> Long.compare(first.arrivalNs, second.arrivalNs);
  private static final Comparator<Entry> BY_LOTS =
      (first, second) -> Long.compare(first.lots, second.lots);

  private List<Entry> entries = new ArrayList<>();
  private long smallestFirstUntilNs = Long.MIN_VALUE;
  private long lastWaitNs;

  void addEntry(Entry entry, long nowNs) {
    entries.add(entry);
    lastWaitNs = nowNs;
  }

  /** Empties the queue, and returns its entries in the order of service. */
  List<Entry> takeEntries(long nowNs) {
    List<Entry> takenEntries = entries;
    entries = new ArrayList<>(takenEntries.size());
    takenEntries.sort(nowNs < smallestFirstUntilNs ? BY_LOTS : BY_ARRIVAL);
    return takenEntries;
  }

  /** Only a wait that began in arrival order shows that this order of service fails. */
  void recordTimeout(Entry entry, long nowNs) {
    if (entry.arrivalNs >= smallestFirstUntilNs) {
      smallestFirstUntilNs = nowNs + SMALLEST_FIRST_NS;
    }
  }

  boolean blocksNewOrders(long nowNs) {
    return !entries.isEmpty() && nowNs >= smallestFirstUntilNs;
  }

  boolean isEmpty() {
    return entries.isEmpty();
  }

  boolean isIdle(long nowNs) {
    return entries.isEmpty() && nowNs - lastWaitNs > SMALLEST_FIRST_NS;
  }
}
