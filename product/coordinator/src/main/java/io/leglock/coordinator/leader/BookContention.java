package io.leglock.coordinator.leader;

import io.leglock.protocol.group.AbortCode;
import io.leglock.protocol.group.AbortReason;
import io.leglock.protocol.group.Group;
import io.leglock.protocol.group.Leg;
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
  void recordRefusal(Group group, AbortReason refusal) {
    int legIndex = refusal.legIndex();
    if (refusal.code() != AbortCode.LIQUIDITY_LOCKED
        || legIndex < 0
        || legIndex >= group.legs().size()) {
      return;
    }
    Leg leg = group.legs().get(legIndex);
    Book book = books.get(toBookKey(leg));
    if (book == null) {
      if (books.size() == MAX_BOOK_COUNT) {
        return;
      }
      book = new Book();
      books.put(toBookKey(leg), book);
    }
    book.conflictCount++;
  }

  /** A deferral spends a part of the lease, so each expiry that it may cause cancels a conflict. */
  void recordExpiredDeferral(Group group) {
    for (Leg leg : group.legs()) {
      Book book = books.get(toBookKey(leg));
      if (book != null) {
        book.conflictCount = Math.max(0, book.conflictCount - 1);
      }
    }
  }

  /** Counts the legs of {@code group}, and returns its most contended venue, or -1. */
  int recordGroup(Group group) {
    int venue = -1;
    double maxConflictShare = MIN_CONFLICT_SHARE;
    for (Leg leg : group.legs()) {
      double conflictShare = recordRequest(leg);
      if (conflictShare >= maxConflictShare) {
        maxConflictShare = conflictShare;
        venue = leg.venue();
      }
    }
    return venue;
  }

  /** Records a request for {@code leg}, and returns its share, by lots, of its book's conflicts. */
  private double recordRequest(Leg leg) {
    Book book = books.get(toBookKey(leg));
    if (book == null) {
      return 0;
    }
    double lots = (double) leg.quantity();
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

  private static long toBookKey(Leg leg) {
    return ((long) leg.venue() << Integer.SIZE) | leg.symbol();
  }
}
