package io.leglock.storage.archive;

import io.leglock.protocol.codec.Encoder;
import io.leglock.protocol.feed.FeedEntries;
import io.leglock.protocol.feed.FeedEntry;
import io.leglock.protocol.feed.FeedFilter;
import io.leglock.protocol.group.TradeDates;
import io.leglock.protocol.message.client.FeedPage;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.function.Predicate;

/**
 * Reads one page of a shard's feed as stored bytes, by merging the partitions in the order of their
 * positions. The archive's owner creates it, and any one thread may then read the page.
 */
public final class FeedScan {
  /**
   * Where a page starts.
   *
   * @param bookmarksByEpochDay saves the search in each partition that it has
   */
  public record Start(long position, Map<Integer, PartitionScan.Bookmark> bookmarksByEpochDay) {
    public Start(long position) {
      this(position, Map.of());
    }
  }

  public record Page(FeedEntries entries, Start next) {}

  private final Map<Integer, PartitionScan> scansByEpochDay = new HashMap<>();
  private final Queue<PartitionScan> scans =
      new PriorityQueue<>(Comparator.comparingLong(PartitionScan::getPosition));
  private final FeedFilter filter;
  private final Start start;
  private final long endPosition;

  /** Never for a first page, since a client compares the ends of two to find old outcomes. */
  private final boolean usesAccountIndex;

  /** {@code archive} must have every outcome below {@code endPosition}. */
  public FeedScan(ShardArchive archive, FeedFilter filter, Start start, long endPosition) {
    this.filter = filter;
    this.start = start;
    this.endPosition = endPosition;
    usesAccountIndex = start.position() > 0 && filter.isSelective();
    archive.forEachPartition(
        (epochDay, partition) -> {
          PartitionScan.Bookmark bookmark =
              start.bookmarksByEpochDay().getOrDefault(epochDay, PartitionScan.Bookmark.FIRST);
          if (bookmark.recordIndex() < partition.getSize()
              && (filter.epochDay() == TradeDates.NONE || filter.epochDay() == epochDay)) {
            PartitionScan scan = partition.openScan(bookmark);
            scansByEpochDay.put(epochDay, scan);
            scans.add(scan);
          }
        });
  }

  /**
   * Reads the page, whose entries have {@code positionOffset} added to their positions. It throws
   * {@code CorruptLogException} at damage, and may throw anything if a partition is dropped
   * meanwhile.
   */
  public Page readPage(long positionOffset) {
    Encoder entries = new Encoder();
    Start next =
        scanEntries(
            positionOffset,
            usesAccountIndex ? FeedPage.MAX_INDEXED_SCANNED_COUNT : FeedPage.MAX_SCANNED_COUNT,
            entry -> {
              if (filter.accounts().contains(entry.decodeAccount())
                  && filter.acceptsTimeAndDate(entry)) {
                entry.copyTo(entries);
              }
              return entries.getLength() < FeedPage.TARGET_BYTES;
            });
    return new Page(FeedEntries.copyOf(entries), next);
  }

  /**
   * Passes up to {@code maxCount} entries to {@code visitor}, until that returns false, and returns
   * the start of the rest. The entries include those that the filter selects. It throws like {@link
   * #readPage}.
   */
  public Start scanEntries(long positionOffset, int maxCount, Predicate<FeedEntry> visitor) {
    FeedEntry entry = new FeedEntry();
    boolean hasCapacity = true;
    long nextPosition = endPosition;
    int scannedCount = 0;
    while (!scans.isEmpty() && scans.element().getPosition() < endPosition) {
      PartitionScan scan = scans.remove();
      if (!scan.isPositioned()) {
        scan.seekRecord(this::isAtOrAfterStart);
      } else if (scannedCount++ == maxCount || !hasCapacity) {
        nextPosition = scan.getPosition();
        break;
      } else if (!usesAccountIndex || !scan.trySkipBlocks(filter.accounts())) {
        hasCapacity = visitor.test(scan.wrapRecord(entry, positionOffset));
        scan.advanceRecord();
      }
      if (scan.hasRecord()) {
        scans.add(scan);
      }
    }
    Map<Integer, PartitionScan.Bookmark> bookmarks = new HashMap<>(start.bookmarksByEpochDay());
    for (Map.Entry<Integer, PartitionScan> scan : scansByEpochDay.entrySet()) {
      bookmarks.put(scan.getKey(), scan.getValue().getBookmark(nextPosition));
    }
    return new Start(nextPosition, bookmarks);
  }

  /** A seek stops at {@code endPosition}, so that each bookmark is valid for every filter. */
  private boolean isAtOrAfterStart(ArchivedGroup group) {
    return group.position() >= endPosition
        || (group.position() >= start.position() && group.maxDecidedAtMs() >= filter.sinceMs());
  }
}
