package io.leglock.coordinator.leader;

import io.leglock.protocol.group.AbortCode;
import io.leglock.protocol.group.AbortReason;
import io.leglock.protocol.group.GroupView;
import java.util.concurrent.TimeUnit;
import org.agrona.collections.Long2ObjectHashMap;

/**
 * Measures the lock conflicts per requested lot in each order book, which is one symbol at one
 * venue. A book is tracked from its first conflict until its conflicts have decayed.
 */
final class BookContention {
  private static final long HALF_LIFE_NS = TimeUnit.MILLISECONDS.toNanos(250);
  private static final int MAX_BOOK_COUNT = 1_024;

  /** Fewer recent conflicts than this give no usable estimate. */
  private static final int MIN_CONFLICT_COUNT = 4;

  /** Below this share, a deferral costs latency and prevents almost no abort. */
  private static final double MIN_CONFLICT_SHARE = 0.003;

  private static final class Book {
    double conflictCount;
    double requestedLots;
  }

  private final Long2ObjectHashMap<Book> books = new Long2ObjectHashMap<>();
  private long nextDecayNs;

  /** Counts a conflict if {@code refusal} says that other groups held the liquidity of a leg. */
  void recordRefusal(GroupView group, AbortReason refusal) {
    int legIndex = refusal.legIndex();
    if (refusal.code() != AbortCode.LIQUIDITY_LOCKED
        || legIndex < 0
        || legIndex >= group.getLegCount()) {
      return;
    }

    Book book = books.get(toBookKey(group, legIndex));
    if (book == null) {
      if (books.size() == MAX_BOOK_COUNT) {
        return;
      }
      book = new Book();
      books.put(toBookKey(group, legIndex), book);
    }
    book.conflictCount++;
  }

  /** A deferral spends a part of the lease, so each expiry that it may cause cancels a conflict. */
  void recordExpiredDeferral(GroupView group) {
    for (int legIndex = 0; legIndex < group.getLegCount(); legIndex++) {
      Book book = books.get(toBookKey(group, legIndex));
      if (book != null) {
        book.conflictCount = Math.max(0, book.conflictCount - 1);
      }
    }
  }

  /** Counts the legs of {@code group}, and returns its most contended venue, or -1. */
  int recordGroup(GroupView group) {
    int venue = -1;
    double maxConflictShare = MIN_CONFLICT_SHARE;
    for (int legIndex = 0; legIndex < group.getLegCount(); legIndex++) {
      double conflictShare = recordRequest(group, legIndex);
      if (conflictShare >= maxConflictShare) {
        maxConflictShare = conflictShare;
        venue = group.getVenue(legIndex);
      }
    }
    return venue;
  }

  /** Records a request for a leg, and returns its share, by lots, of its book's conflicts. */
  private double recordRequest(GroupView group, int legIndex) {
    Book book = books.get(toBookKey(group, legIndex));
    if (book == null) {
      return 0;
    }
    double lots = (double) group.getQuantity(legIndex);
    book.requestedLots += lots;
    return book.conflictCount < MIN_CONFLICT_COUNT
        ? 0
        : book.conflictCount * lots / book.requestedLots;
  }

  void decayCounts(long nowNs) {
    if (nowNs < nextDecayNs) {
      return;
    }
    nextDecayNs = nowNs + HALF_LIFE_NS;
    for (Book book : books.values()) {
      book.conflictCount /= 2;
      book.requestedLots /= 2;
    }
    books.values().removeIf(book -> book.conflictCount < 0.5);
  }

  private static long toBookKey(GroupView group, int legIndex) {
    return ((long) group.getVenue(legIndex) << Integer.SIZE) | group.getSymbol(legIndex);
  }
}
