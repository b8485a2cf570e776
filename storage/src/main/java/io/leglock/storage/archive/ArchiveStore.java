package io.leglock.storage.archive;

import io.leglock.protocol.group.GroupId;
import io.leglock.storage.disk.DiskFaults;
import io.leglock.storage.disk.LockedDirectory;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.ToLongFunction;

/**
 * The outcome archives of one node: for each shard, an append-only file of groups and its index.
 * The store is thread-safe; each archive belongs to one thread.
 */
public final class ArchiveStore implements AutoCloseable {
  /** Just under what an {@link IndexBatch} holds in 8 MiB. */
  private static final int MAX_BATCH_KEY_COUNT = 360_000;

  /** With more open shards than this, batches shrink so that their total size stays the same. */
  private static final int FULL_BATCH_SHARD_COUNT = 8;

  final ArchiveWorker writer = new ArchiveWorker("archive-writer");
  final ArchiveWorker indexer = new ArchiveWorker("archive-indexer");
  final ArchiveWorker merger = new ArchiveWorker("archive-merger");
  final MergeScheduler mergeScheduler = new MergeScheduler(this::hasSpaceFor);
  final DiskFaults faults;

  private final LockedDirectory directory;
  private final int maxBatchKeyCount;
  private final ToLongFunction<GroupId> hashFunction;
  private final Map<Integer, FileArchive> openArchives = new ConcurrentHashMap<>();

  ArchiveStore(
      Path path, DiskFaults faults, int maxBatchKeyCount, ToLongFunction<GroupId> hashFunction)
      throws IOException {
    this.faults = faults;
    this.maxBatchKeyCount = maxBatchKeyCount;
    this.hashFunction = hashFunction;
    directory = LockedDirectory.open(path, faults);
    writer.repeatEverySecond(directory::refreshFreeSpace);
    merger.repeatEverySecond(mergeScheduler::runMerges);
  }

  /** Opens or creates the store in {@code path}. */
  public static ArchiveStore open(Path path) throws IOException {
    return open(path, new DiskFaults());
  }

  /** Like {@link #open(Path)}, with {@code faults} that a scenario controls. */
  public static ArchiveStore open(Path path, DiskFaults faults) throws IOException {
    return new ArchiveStore(path, faults, MAX_BATCH_KEY_COUNT, GroupId::computeHash);
  }

  /**
   * Opens or creates the archive of {@code shard}, which must not be open. This method and those of
   * the archive throw {@link io.leglock.storage.log.CorruptLogException} on damaged data.
   */
  public synchronized OutcomeArchive openArchive(int shard) {
    requireClosed(shard);
    try {
      GroupFile file = new GroupFile(directory, shard);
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
    return hashFunction.applyAsLong(id);
  }

  int getBatchKeyLimit() {
    return maxBatchKeyCount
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
