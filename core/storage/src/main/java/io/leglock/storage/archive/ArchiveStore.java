package io.leglock.storage.archive;

import io.leglock.protocol.group.GroupKey;
import io.leglock.protocol.group.TradeDates;
import io.leglock.storage.disk.BackgroundExecutor;
import io.leglock.storage.disk.DiskFaults;
import io.leglock.storage.disk.FileLabel;
import io.leglock.storage.disk.LockedDirectory;
import io.leglock.storage.memory.InlineExecutor;
import io.leglock.storage.memory.MemoryDisk;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The outcome archives of one node: for each shard and trade date, an append-only file of groups
 * and its index. The store is thread-safe; each archive belongs to one thread.
 */
public final class ArchiveStore implements AutoCloseable {
  /** With more partitions than this, batches shrink so that their total size stays the same. */
  private static final int FULL_BATCH_SHARD_COUNT = 8;

  /** An idle step takes 1 s. */
  private static final int IDLE_STEPS_BETWEEN_SCRUBS = 10;

  /**
   * Replies wait for syncs, so shards must not queue behind each other: journal/archive-sync.md.
   */
  private static final int WRITER_COUNT = 8;

  /** Bounds the cores, and the writes in the disk's queue, that copies take from the trading. */
  private static final int COPIER_COUNT = 8;

  /** With a cold cache, each lookup waits for two reads in turn. */
  private static final int LOOKUP_THREAD_COUNT = 8;

  final ArchiveWorker indexer;
  final ArchiveWorker merger;
  final BackgroundExecutor reader;
  final MergeScheduler mergeScheduler = new MergeScheduler(this::hasSpaceFor);
  final DiskFaults faults;
  final FileCache fileCache;
  final ArchiveFiles files;

  /** The bytes of all partitions that are queued for the writers. */
  final AtomicLong unwrittenBytes = new AtomicLong();

  /** The names of the partitions that have filled a batch since they were last idle. */
  final Set<String> busyPartitions = ConcurrentHashMap.newKeySet();

  private final List<ArchiveWorker> writers;
  private final List<ArchiveWorker> copiers;
  private final List<ArchiveWorker> lookupWorkers;
  private final LockedDirectory directory;
  private final FileLabel clusterLabel;
  private final ArchiveSettings settings;
  private final Map<String, FileArchive> openArchives = new ConcurrentSkipListMap<>();
  private final AtomicReference<@Nullable RuntimeException> failure = new AtomicReference<>();
  private long idleScrubStepCount;

  /** Opens or creates a store of no cluster in {@code path}, which may be of any file system. */
  public ArchiveStore(Path path, DiskFaults faults, ArchiveSettings settings) throws IOException {
    this(path, FileLabel.NO_CLUSTER, faults, settings);
  }

  private ArchiveStore(
      Path path, FileLabel clusterLabel, DiskFaults faults, ArchiveSettings settings)
      throws IOException {
    this.clusterLabel = clusterLabel;
    this.faults = faults;
    this.settings = settings;
    fileCache = settings.fileCache();
    directory = LockedDirectory.open(path, faults);
    files = new ArchiveFiles(directory, clusterLabel, mergeScheduler);
    writers = createWorkers("archive-writer-", WRITER_COUNT);
    copiers = createWorkers("archive-copier-", COPIER_COUNT);
    lookupWorkers = createWorkers("archive-lookup-", LOOKUP_THREAD_COUNT);
    indexer = createWorker("archive-indexer");
    merger = createWorker("archive-merger");
    reader = settings.executorFactory().apply("archive-reader");
    writers.get(0).repeatEverySecond(directory::refreshFreeSpace);
    writers.get(0).repeatSteps(this::tryAdvanceRestores, MergeScheduler.STEP_DELAY_NS);
    merger.repeatSteps(mergeScheduler::tryAdvanceMerge, MergeScheduler.STEP_DELAY_NS);
    merger.repeatSteps(
        () -> tryAdvanceAny(archive -> archive.repair::tryDiscardDamagedRun),
        MergeScheduler.STEP_DELAY_NS);
    merger.repeatSteps(
        () -> tryAdvanceAny(archive -> archive.accountIndex::tryAdvance),
        AccountIndex.STEP_DELAY_NS);
    merger.repeatSteps(this::tryAdvanceScrub, Scrubber.STEP_DELAY_NS);
  }

  /** Opens or creates the store in {@code path}, for the cluster of {@code clusterLabel}. */
  public static ArchiveStore open(Path path, FileLabel clusterLabel, DiskFaults faults)
      throws IOException {
    return new ArchiveStore(
        path,
        clusterLabel,
        faults,
        new ArchiveSettings(ArchiveSettings.DEFAULT_BATCH_KEY_COUNT, GroupKey::computeHash));
  }

  /** Returns an empty store that uses no disk or thread, so it need not be closed. */
  public static ArchiveStore createInMemory() {
    ArchiveSettings settings =
        new ArchiveSettings(
            ArchiveSettings.DEFAULT_BATCH_KEY_COUNT,
            GroupKey::computeHash,
            new Random(0),
            name -> new InlineExecutor());
    try {
      return new ArchiveStore(new MemoryDisk().getRoot(), new DiskFaults(), settings);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Returns the name of a partition's files, without a suffix. */
  public static String formatPartitionName(int shard, int epochDay) {
    return "shard-"
        + shard
        + (epochDay == TradeDates.NONE ? "" : "." + TradeDates.formatEpochDay(epochDay));
  }

  /** Opens or creates the archive of {@code shard}, which must not be open. */
  public ShardArchive openArchive(int shard) {
    return new ShardArchive(this, shard, UnaryOperator.identity());
  }

  synchronized OutcomeArchive openPartition(int shard, int epochDay) {
    String name = formatPartitionName(shard, epochDay);
    if (openArchives.containsKey(name)) {
      throw new IllegalStateException("the archive " + name + " is open");
    }
    try {
      GroupFile file =
          new GroupFile(
              directory,
              files.getGroupFile(name),
              clusterLabel.resolve(name),
              settings.random(),
              fileCache);
      try {
        FileArchive archive = new FileArchive(name, file, this, shard);
        openArchives.put(name, archive);
        return archive;
      } catch (IOException | RuntimeException e) {
        file.close();
        throw e;
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Sets {@code gauge} every second to the largest number of index runs that a lookup probes. */
  public void reportRunCount(AtomicLong gauge) {
    writers
        .get(0)
        .repeatEverySecond(
            () ->
                gauge.set(
                    openArchives.values().stream()
                        .mapToInt(FileArchive::getRunCount)
                        .max()
                        .orElse(0)));
  }

  /**
   * Passes the name of each thread that stores outcomes, and an executor for one probe at a time.
   */
  public void registerThreads(BiConsumer<String, Executor> watcher) {
    watcher.accept("archive writer", probe -> probeWriters(0, probe));
    watcher.accept("archive indexer", indexer::runProbe);
  }

  /** Runs {@code probe} once each writer from {@code firstIndex} on has made progress. */
  private void probeWriters(int firstIndex, Runnable probe) {
    writers
        .get(firstIndex)
        .runProbe(
            firstIndex == WRITER_COUNT - 1 ? probe : () -> probeWriters(firstIndex + 1, probe));
  }

  /** Returns the worker that writes and syncs the group files and markers of {@code shard}. */
  ArchiveWorker getWriter(int shard) {
    return writers.get(shard % WRITER_COUNT);
  }

  /** Returns the worker of the {@link PartitionRepair}s of {@code shard}. */
  ArchiveWorker getCopier(int shard) {
    return copiers.get(shard % COPIER_COUNT);
  }

  ArchiveWorker getLookupWorker(int lookupNumber) {
    return lookupWorkers.get(Math.floorMod(lookupNumber, LOOKUP_THREAD_COUNT));
  }

  /** Closes the open archives too, so their owners must have stopped. */
  @Override
  public synchronized void close() {
    Closeable writerCloser =
        () ->
            Stream.of(writers, copiers, lookupWorkers)
                .flatMap(List::stream)
                .forEach(ArchiveWorker::close);
    try (directory;
        mergeScheduler;
        merger;
        indexer;
        writerCloser;
        reader) {
      // A drop passes through the three workers, and closes its partition on the last.
      writers.forEach(ArchiveWorker::awaitTasks);
      List.of(indexer, merger).forEach(ArchiveWorker::awaitTasks);
      openArchives.values().forEach(FileArchive::close);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  long computeHash(GroupKey id, GroupFile file) {
    return settings.hashFunction().computeHash(id, file.getKeyMultiplier());
  }

  /** Busy partitions share one budget of keys, and all others share a second. */
  int getBatchKeyLimit(boolean isBusy) {
    int partitionCount = isBusy ? busyPartitions.size() : openArchives.size();
    return Math.max(
        1,
        settings.maxBatchKeyCount()
            * FULL_BATCH_SHARD_COUNT
            / Math.max(FULL_BATCH_SHARD_COUNT, partitionCount));
  }

  /** Starts deleting a partition, after the queued writes and runs. Its owner must not use it. */
  void dropPartition(int shard, int epochDay) {
    String name = formatPartitionName(shard, epochDay);
    getWriter(shard)
        .submitTask(() -> indexer.submitTask(() -> merger.submitTask(() -> deletePartition(name))));
  }

  /**
   * The marker is durable first, so a partly deleted partition is never taken for a damaged one.
   */
  private void deletePartition(String name) throws IOException {
    files.writeDropMarker(name);
    FileArchive archive = openArchives.get(name);
    if (archive != null) {
      archive.discardFiles();
    }
    files.deletePartition(name);
  }

  /**
   * Durably deletes every partition and marker of {@code shard}, but for the removal marker, which
   * must outlive an interrupted deletion. Its owner must not use them.
   */
  void deleteShard(int shard) {
    List.of(getWriter(shard), indexer, merger).forEach(ArchiveWorker::awaitTasks);
    try {
      for (Map.Entry<String, FileArchive> entry : openArchives.entrySet()) {
        if (ArchiveFiles.belongsToShard(entry.getKey() + ".", shard)) {
          entry.getValue().discardFiles();
        }
      }
      files.deleteShard(shard);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  void deleteRemovedMarker(int shard) {
    getWriter(shard).awaitTasks();
    files.deleteRemovedMarker(shard);
  }

  AccountIndex openAccountIndex(String name, GroupFile file) throws IOException {
    return new AccountIndex(
        files.getAccountIndexDirectory(name), file, this, settings.maxBatchKeyCount());
  }

  boolean hasSpaceFor(long byteCount) {
    return directory.hasSpaceFor(byteCount);
  }

  void throwIfFailed() {
    RuntimeException cause = failure.get();
    if (cause != null) {
      throw cause;
    }
  }

  /** The merge thread runs no step for the archive after this call. */
  void onArchiveClosing(String name) {
    synchronized (mergeScheduler) {
      openArchives.remove(name);
      busyPartitions.remove(name);
    }
  }

  private List<ArchiveWorker> createWorkers(String namePrefix, int count) {
    return IntStream.range(0, count).mapToObj(index -> createWorker(namePrefix + index)).toList();
  }

  private ArchiveWorker createWorker(String name) {
    return new ArchiveWorker(settings.executorFactory().apply(name), failure);
  }

  private boolean tryAdvanceRestores() throws IOException {
    boolean hasAdvanced = false;
    for (FileArchive archive : openArchives.values()) {
      hasAdvanced |= archive.file.tryAdvanceRestore();
    }
    return hasAdvanced;
  }

  private boolean tryAdvanceScrub() throws IOException {
    boolean hasAdvanced = tryAdvanceAny(archive -> archive.scrubber::tryAdvance);
    if (!hasAdvanced && idleScrubStepCount++ % IDLE_STEPS_BETWEEN_SCRUBS == 0) {
      openArchives.values().forEach(archive -> archive.scrubber.startPass());
    }
    return hasAdvanced;
  }

  /** Advances the step of the first archive that has work to do. */
  private boolean tryAdvanceAny(Function<FileArchive, ArchiveWorker.Step> stepSelector)
      throws IOException {
    synchronized (mergeScheduler) {
      for (FileArchive archive : openArchives.values()) {
        if (stepSelector.apply(archive).tryAdvance()) {
          return true;
        }
      }
      return false;
    }
  }
}
