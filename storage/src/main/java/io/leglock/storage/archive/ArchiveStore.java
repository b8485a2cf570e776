package io.leglock.storage.archive;

import io.leglock.protocol.group.GroupId;
import io.leglock.storage.disk.DiskFaults;
import io.leglock.storage.disk.LockedDirectory;
import io.leglock.storage.memory.InlineExecutor;
import io.leglock.storage.memory.MemoryDisk;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;

/**
 * The outcome archives of one node: for each shard, an append-only file of groups and its index.
 * The store is thread-safe; each archive belongs to one thread.
 */
public final class ArchiveStore implements AutoCloseable {
  /** With more open shards than this, batches shrink so that their total size stays the same. */
  private static final int FULL_BATCH_SHARD_COUNT = 8;

  final ArchiveWorker writer;
  final ArchiveWorker indexer;
  final ArchiveWorker merger;
  final MergeScheduler mergeScheduler = new MergeScheduler(this::hasSpaceFor);
  final DiskFaults faults;

  private final LockedDirectory directory;
  private final ArchiveSettings settings;
  private final Map<Integer, FileArchive> openArchives = new ConcurrentHashMap<>();

  /** Opens or creates the store in {@code path}, which may be of any file system. */
  public ArchiveStore(Path path, DiskFaults faults, ArchiveSettings settings) throws IOException {
    this.faults = faults;
    this.settings = settings;
    directory = LockedDirectory.open(path, faults);
    writer = new ArchiveWorker(settings.executorFactory().apply("archive-writer"));
    indexer = new ArchiveWorker(settings.executorFactory().apply("archive-indexer"));
    merger = new ArchiveWorker(settings.executorFactory().apply("archive-merger"));
    writer.repeatEverySecond(directory::refreshFreeSpace);
    merger.repeatSteps(mergeScheduler::tryAdvanceMerge, MergeScheduler.STEP_DELAY_NS);
  }

  /** Opens or creates the store in {@code path}. */
  public static ArchiveStore open(Path path) throws IOException {
    return open(path, new DiskFaults());
  }

  /** Like {@link #open(Path)}, with {@code faults} that a scenario controls. */
  public static ArchiveStore open(Path path, DiskFaults faults) throws IOException {
    return new ArchiveStore(
        path,
        faults,
        new ArchiveSettings(ArchiveSettings.DEFAULT_BATCH_KEY_COUNT, GroupId::computeHash));
  }

  /** Returns an empty store that uses no disk or thread, so it need not be closed. */
  public static ArchiveStore createInMemory() {
    ArchiveSettings settings =
        new ArchiveSettings(
            ArchiveSettings.DEFAULT_BATCH_KEY_COUNT,
            GroupId::computeHash,
            new Random(0),
            name -> new InlineExecutor());
    try {
      return new ArchiveStore(new MemoryDisk().getRoot(), new DiskFaults(), settings);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /**
   * Opens or creates the archive of {@code shard}, which must not be open. This method and those of
   * the archive throw {@link io.leglock.storage.log.CorruptLogException} on damaged data.
   */
  public synchronized OutcomeArchive openArchive(int shard) {
    requireClosed(shard);
    try {
      GroupFile file = new GroupFile(directory, shard, settings.random());
      try {
        FileArchive archive = new FileArchive(shard, file, this);
        openArchives.put(shard, archive);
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
    writer.repeatEverySecond(
        () ->
            gauge.set(
                openArchives.values().stream().mapToInt(FileArchive::getRunCount).max().orElse(0)));
  }

  /** Closes the open archives too, so their owners must have stopped. */
  @Override
  public synchronized void close() {
    try (directory;
        mergeScheduler;
        merger;
        indexer;
        writer) {
      openArchives.values().forEach(FileArchive::close);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  long computeHash(GroupId id) {
    return settings.hashFunction().applyAsLong(id);
  }

  int getBatchKeyLimit() {
    return settings.maxBatchKeyCount()
        * FULL_BATCH_SHARD_COUNT
        / Math.max(FULL_BATCH_SHARD_COUNT, openArchives.size());
  }

  Path getIndexDirectory(int shard) {
    return directory.getPath().resolve("shard-" + shard + ".index");
  }

  boolean hasSpaceFor(long byteCount) {
    return directory.hasSpaceFor(byteCount);
  }

  void throwIfFailed() {
    writer.throwIfFailed();
    indexer.throwIfFailed();
    merger.throwIfFailed();
  }

  void onArchiveClosed(int shard) {
    openArchives.remove(shard);
  }

  private void requireClosed(int shard) {
    if (openArchives.containsKey(shard)) {
      throw new IllegalStateException("the archive of shard " + shard + " is open");
    }
  }
}
