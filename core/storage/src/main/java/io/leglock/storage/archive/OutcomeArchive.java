package io.leglock.storage.archive;

import io.leglock.protocol.codec.Encodable;
import io.leglock.protocol.group.FinalGroup;
import io.leglock.protocol.group.GroupKey;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * One partition of a {@link ShardArchive}: its final groups in the order that the outcomes were
 * logged, with an index by ID. One actor owns the archive.
 *
 * <p>An appended group is readable at once and durable later. A crash leaves a fully indexed prefix
 * of at least {@link #getDurableSize} groups.
 *
 * <p>A group also has the same file offset on every replica, so a damaged record is repaired with
 * another replica's. A read that meets damage throws {@link
 * io.leglock.storage.log.CorruptLogException}, and the archive stays usable.
 */
public interface OutcomeArchive extends AutoCloseable {
  long NO_DAMAGE = -1;

  /**
   * Appends the group {@code id} without blocking. {@link ArchivedGroup} decodes {@code payload}.
   */
  void append(GroupKey id, Encodable payload);

  /** May wait for the disk. An actor uses {@link #mayContain} and {@link #createLookup} instead. */
  @Nullable FinalGroup find(GroupKey id);

  /** Returns false if {@code id} is absent, and true if only a read can tell. Reads only memory. */
  boolean mayContain(GroupKey id);

  ArchiveLookup createLookup(GroupKey id);

  /**
   * Returns a page of up to {@code maxCount} groups below {@code endPosition}, from the first that
   * {@code startCondition} accepts. That condition sees no fills, and must also accept every later
   * group.
   */
  GroupPage readGroups(Predicate<ArchivedGroup> startCondition, long endPosition, int maxCount);

  /** Returns a scan of the groups from {@code start} on, for a {@link FeedScan}. */
  PartitionScan openScan(PartitionScan.Bookmark start);

  long getSize();

  /** Returns the file offset of the next group to append. */
  long getEndOffset();

  /**
   * Starts reading the stored bytes of the records from the file offset {@code offset}. They end
   * before the first damaged record, or with the one that reaches {@code targetBytes}.
   */
  CompletableFuture<byte[]> readRecords(long offset, int targetBytes);

  /**
   * Returns the lowest file offset of a record that is known to be damaged, or {@link #NO_DAMAGE}.
   */
  long getDamagedOffset();

  /** Starts overwriting the records from {@code offset} with another's {@link #readRecords}. */
  CompletableFuture<Void> repairRecords(long offset, byte[] records);

  /**
   * Makes this empty partition continue after {@code prefix}, whose records then count as damaged.
   */
  void skipRecords(ArchivePrefix prefix);

  /** Returns whether some groups are not copied or indexed yet, so that every lookup throws. */
  boolean hasGap();

  /** Returns how many bytes of records are still to be copied or indexed, for a progress report. */
  long countMissingBytes();

  /** Returns false while there is a gap, or a record or an index run is known to be damaged. */
  boolean isIntact();

  /**
   * Continues an opening that damage has interrupted, and returns whether it is complete. Until
   * then, the owner may only read and repair records by offset.
   */
  boolean tryFinishOpening();

  /** Returns whether the archive has a group, or {@link #markJoined} was ever called. */
  boolean hasJoined();

  /** Starts recording durably that this node has applied an entry of the shard's log. */
  void markJoined();

  /** Starts making every appended group durable, without blocking. */
  void flush();

  /** Starts moving the index entries in memory to the disk, and frees the buffers for appends. */
  void releaseMemory();

  long getDurableSize();

  /** Returns true while so much is waiting for the disk that the owner must take no new work. */
  boolean isBacklogged();

  @Override
  void close();
}
