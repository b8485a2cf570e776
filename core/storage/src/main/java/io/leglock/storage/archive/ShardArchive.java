package io.leglock.storage.archive;

import io.leglock.protocol.codec.Decoder;
import io.leglock.protocol.codec.Encodable;
import io.leglock.protocol.codec.Encoded;
import io.leglock.protocol.group.FinalGroup;
import io.leglock.protocol.group.GroupKey;
import io.leglock.protocol.group.TradeDates;
import io.leglock.storage.log.CorruptLogException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Every final group of one shard, in a partition for each trade date and one for the IDs without a
 * date. A lookup touches one partition, and dropping a date deletes its files. One actor owns the
 * archive.
 *
 * <p>A crash leaves a prefix of each partition, not of their union. So only the owner, which has
 * applied the log, knows the position below which no outcome is missing.
 */
public final class ShardArchive {
  private final ArchiveStore store;
  private final int shard;
  private final UnaryOperator<OutcomeArchive> decorator;
  private final SortedMap<Integer, OutcomeArchive> partitions = new TreeMap<>();
  private final Set<Integer> droppedEpochDays = new TreeSet<>();
  private final Map<Integer, Long> sizesAtLastFlush = new HashMap<>();
  private OutcomeArchive undatedPartition;

  /** The partition of the last append, which nearly every call uses too. It is never dropped. */
  private OutcomeArchive currentPartition;

  private int currentEpochDay = TradeDates.NONE;
  private boolean hasSkippedAbsentId;
  private boolean isRemoved;
  private int lookupCount;
  private Runnable syncListener = () -> {};

  /** Opens the partitions of {@code shard}. The simulation observes them with {@code decorator}. */
  public ShardArchive(ArchiveStore store, int shard, UnaryOperator<OutcomeArchive> decorator) {
    this.store = store;
    this.shard = shard;
    this.decorator = decorator;
    undatedPartition = getOrCreatePartition(TradeDates.NONE);
    currentPartition = undatedPartition;
    isRemoved = store.files.hasRemovedMarker(shard);
    store.files.readDroppedEpochDays(shard).forEach(this::dropPartition);
    for (int epochDay : store.files.listEpochDays(shard, ArchiveFiles.GROUP_FILE_SUFFIX)) {
      if (!isDropped(epochDay)) {
        getOrCreatePartition(epochDay);
      }
    }
  }

  public @Nullable OutcomeArchive findPartition(int epochDay) {
    return epochDay == currentEpochDay ? currentPartition : partitions.get(epochDay);
  }

  /** {@code epochDay} must not be dropped. Creating a partition waits for two syncs. */
  public OutcomeArchive getOrCreatePartition(int epochDay) {
    return partitions.computeIfAbsent(
        epochDay, unused -> decorator.apply(store.openPartition(shard, epochDay)));
  }

  /**
   * Appends the record with index {@code recordIndex} in the partition of {@code id}. After a
   * restart or a transfer the archive is ahead of the log: it may have that record, or have dropped
   * it.
   */
  public void appendIfAbsent(GroupKey id, long recordIndex, Encodable payload) {
    if (id.epochDay() != currentEpochDay) {
      if (isDropped(id.epochDay())) {
        return;
      }
      currentPartition = getOrCreatePartition(id.epochDay());
      currentEpochDay = id.epochDay();
    }
    if (recordIndex == currentPartition.getSize()) {
      currentPartition.append(id, payload);
    } else if (recordIndex == currentPartition.getSize() - 1) {
      // A lookup for each skipped record would slow the replay of a log.
      hasSkippedAbsentId |= contradictsIndex(id, recordIndex);
    }
  }

  /** Appends another replica's {@link OutcomeArchive#readRecords} from the partition's end. */
  public void appendRecords(int epochDay, byte[] records) {
    OutcomeArchive partition = getOrCreatePartition(epochDay);
    RecordCursor cursor =
        RecordCursor.wrapRecords(store.files.getRecordFormat(shard, epochDay), records);
    for (Decoder next = cursor.parseRecord(); next != null; next = cursor.parseRecord()) {
      Encoded<FinalGroup> group =
          new Encoded<>(records, next.getPosition(), next.getRemainingByteCount());
      appendIfAbsent(FinalGroup.decodeId(next), partition.getSize(), group::copyTo);
    }
  }

  /** Returns the end of each partition that has exactly its size in {@code sizesByEpochDay}. */
  public SortedMap<Integer, ArchivePrefix> findPartitionEnds(Map<Integer, Long> sizesByEpochDay) {
    SortedMap<Integer, ArchivePrefix> ends = new TreeMap<>();
    partitions.forEach(
        (epochDay, partition) -> {
          if (partition.getSize() > 0
              && partition.getSize() == sizesByEpochDay.getOrDefault(epochDay, 0L)) {
            ends.put(epochDay, new ArchivePrefix(partition.getSize(), partition.getEndOffset()));
          }
        });
    return ends;
  }

  /**
   * Continues each empty partition at another replica's {@link #findPartitionEnds}, which leaves a
   * gap. Does nothing if the disk has no space to fill the gaps.
   */
  public void skipRecords(Map<Integer, ArchivePrefix> endsByEpochDay) {
    if (!store.hasSpaceFor(
        endsByEpochDay.values().stream().mapToLong(ArchivePrefix::endOffset).sum())) {
      return;
    }
    endsByEpochDay.forEach(
        (epochDay, end) -> {
          if (!isDropped(epochDay) && getOrCreatePartition(epochDay).getSize() == 0) {
            getOrCreatePartition(epochDay).skipRecords(end);
          }
        });
  }

  /** See {@link OutcomeArchive#hasGap}. */
  public boolean hasGap() {
    for (OutcomeArchive partition : partitions.values()) {
      if (partition.hasGap()) {
        return true;
      }
    }
    return false;
  }

  /** Returns the size of the group files, including their gaps. */
  public long countBytes() {
    return partitions.values().stream().mapToLong(OutcomeArchive::getEndOffset).sum();
  }

  public long countMissingBytes() {
    return partitions.values().stream().mapToLong(OutcomeArchive::countMissingBytes).sum();
  }

  /** Returns {@code work}, whose completion will run the sync listener, and so wake the owner. */
  public <T> CompletableFuture<T> notifyOnCompletion(CompletableFuture<T> work) {
    var unused = work.thenRun(syncListener);
    return work;
  }

  /** Returns whether {@link #appendIfAbsent} found another group in a partition's last record. */
  public boolean hasSkippedAbsentId() {
    return hasSkippedAbsentId;
  }

  /** Returns whether {@link #appendIfAbsent} would skip the new {@code id}, or store it twice. */
  public boolean contradictsIndex(GroupKey id, long recordIndex) {
    OutcomeArchive partition = findPartition(id.epochDay());
    try {
      return partition != null
          && (partition.find(id) == null) == (recordIndex < partition.getSize());
    } catch (CorruptLogException e) {
      return false; // The damage is recorded for repair.
    }
  }

  /** See {@link OutcomeArchive#mayContain}. */
  public boolean mayContain(GroupKey id) {
    OutcomeArchive partition = findPartition(id.epochDay());
    return partition != null && partition.mayContain(id);
  }

  /** Starts {@link ArchiveLookup#readGroup} on one of the node's lookup threads. */
  public CompletableFuture<@Nullable FinalGroup> startLookup(ArchiveLookup lookup) {
    ArchiveWorker worker = store.getLookupWorker(lookupCount++);
    return CompletableFuture.supplyAsync(lookup::readGroup, task -> worker.submitTask(task::run));
  }

  /** May wait for the disk. */
  public @Nullable FinalGroup find(GroupKey id) {
    OutcomeArchive partition = findPartition(id.epochDay());
    return partition == null ? null : partition.find(id);
  }

  /**
   * Merges {@link OutcomeArchive#readGroups} of all partitions, in the order of their positions.
   */
  public GroupPage readGroups(
      Predicate<ArchivedGroup> startCondition, long endPosition, int maxCount) {
    GroupPage page = new GroupPage(List.of(), endPosition);
    for (OutcomeArchive partition : partitions.values()) {
      GroupPage partitionPage = partition.readGroups(startCondition, page.nextPosition(), maxCount);
      if (!partitionPage.groups().isEmpty()) {
        List<ArchivedGroup> groups = new ArrayList<>(page.groups());
        groups.addAll(partitionPage.groups());
        groups.sort(Comparator.comparingLong(ArchivedGroup::position));
        page = GroupPage.ofPrefix(groups, partitionPage.nextPosition(), maxCount);
      }
    }
    return page;
  }

  /** Starts deleting the groups of {@code epochDay}, whose drop the shard's log has committed. */
  public void dropPartition(int epochDay) {
    if (epochDay != TradeDates.NONE && droppedEpochDays.add(epochDay)) {
      partitions.remove(epochDay);
      sizesAtLastFlush.remove(epochDay);
      currentPartition = undatedPartition;
      currentEpochDay = TradeDates.NONE;
      store.dropPartition(shard, epochDay);
    }
  }

  /** Deletes every group and marker, and waits until that is durable. */
  public void deleteContent() {
    if (getSize() == 0 && !hasJoined()) {
      return;
    }
    store.deleteShard(shard);
    partitions.clear();
    droppedEpochDays.clear();
    sizesAtLastFlush.clear();
    hasSkippedAbsentId = false;
    undatedPartition = getOrCreatePartition(TradeDates.NONE);
    currentPartition = undatedPartition;
    currentEpochDay = TradeDates.NONE;
  }

  public boolean isDropped(int epochDay) {
    return epochDay != currentEpochDay && droppedEpochDays.contains(epochDay);
  }

  /** Returns the thread that reads {@link FeedScan}s for all shards of the node. */
  public Executor getReadExecutor() {
    return store.reader;
  }

  public int countDroppedDates() {
    return droppedEpochDays.size();
  }

  public List<Integer> listDroppedEpochDays() {
    return List.copyOf(droppedEpochDays);
  }

  /** Passes each partition with its epoch day, in ascending order. */
  public void forEachPartition(BiConsumer<Integer, OutcomeArchive> consumer) {
    partitions.forEach(consumer);
  }

  /** Returns the number of stored groups. */
  public long getSize() {
    return partitions.values().stream().mapToLong(OutcomeArchive::getSize).sum();
  }

  /** Returns the first partition that has a damaged record, or null. */
  public @Nullable Integer findDamagedEpochDay() {
    for (Map.Entry<Integer, OutcomeArchive> entry : partitions.entrySet()) {
      if (entry.getValue().getDamagedOffset() != OutcomeArchive.NO_DAMAGE) {
        return entry.getKey();
      }
    }
    return null;
  }

  /** Returns the first partition that is smaller than in {@code sizesByEpochDay}, or null. */
  public @Nullable Integer findIncompleteEpochDay(Map<Integer, Long> sizesByEpochDay) {
    return findSmallerPartition(sizesByEpochDay, OutcomeArchive::getSize);
  }

  /** Returns whether each partition is dropped, or durable up to {@code sizesByEpochDay}. */
  public boolean isDurable(Map<Integer, Long> sizesByEpochDay) {
    return findSmallerPartition(sizesByEpochDay, OutcomeArchive::getDurableSize) == null;
  }

  public boolean isIntact() {
    return partitions.values().stream().allMatch(OutcomeArchive::isIntact);
  }

  /** See {@link OutcomeArchive#tryFinishOpening}. */
  public boolean tryFinishOpening() {
    return partitions.values().stream().allMatch(OutcomeArchive::tryFinishOpening);
  }

  /** See {@link OutcomeArchive#hasJoined}. */
  public boolean hasJoined() {
    return !droppedEpochDays.isEmpty()
        || partitions.values().stream().anyMatch(OutcomeArchive::hasJoined);
  }

  /** Starts recording that the shard has left this node, which then outlasts a loss of the log. */
  public void markRemoved() {
    isRemoved = true;
    store.getWriter(shard).submitTask(() -> store.files.getRemovedMarker(shard).writeValue(0));
  }

  public boolean isRemoved() {
    return isRemoved;
  }

  /** Durably reverses {@link #markRemoved}. */
  public void clearRemoved() {
    if (isRemoved) {
      store.deleteRemovedMarker(shard);
      isRemoved = false;
    }
  }

  public void markJoined() {
    undatedPartition.markJoined();
  }

  /**
   * Starts making every group durable. A partition without an append since the last call frees its
   * memory, so that past dates cost neither heap nor time at a restart.
   */
  public void flush() {
    partitions.forEach(
        (epochDay, partition) -> {
          partition.flush();
          if (Objects.equals(
              sizesAtLastFlush.put(epochDay, partition.getSize()), partition.getSize())) {
            partition.releaseMemory();
          }
        });
  }

  /** Runs {@code listener} on a writer thread when the work of a {@link #startSync} has ended. */
  public ShardArchive setSyncListener(Runnable listener) {
    syncListener = listener;
    return this;
  }

  /** Starts making every group durable, and returns the argument for {@link #isDurable}. */
  public Map<Integer, Long> startSync() {
    Map<Integer, Long> sizesByEpochDay = new HashMap<>();
    partitions.forEach(
        (epochDay, partition) -> {
          if (partition.getDurableSize() < partition.getSize()) {
            partition.flush();
            sizesByEpochDay.put(epochDay, partition.getSize());
          }
        });
    if (!sizesByEpochDay.isEmpty()) {
      store.getWriter(shard).submitTask(syncListener::run);
    }
    return sizesByEpochDay;
  }

  /** Only appends add to a backlog, so it suffices to check the partition of the last one. */
  public boolean isBacklogged() {
    return currentPartition.isBacklogged();
  }

  private @Nullable Integer findSmallerPartition(
      Map<Integer, Long> sizesByEpochDay, ToLongFunction<OutcomeArchive> sizeGetter) {
    for (Map.Entry<Integer, Long> entry : sizesByEpochDay.entrySet()) {
      OutcomeArchive partition = partitions.get(entry.getKey());
      long size = partition == null ? 0 : sizeGetter.applyAsLong(partition);
      if (size < entry.getValue() && !isDropped(entry.getKey())) {
        return entry.getKey();
      }
    }
    return null;
  }
}
