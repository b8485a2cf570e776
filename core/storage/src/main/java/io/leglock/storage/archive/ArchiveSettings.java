package io.leglock.storage.archive;

import io.leglock.protocol.group.GroupKey;
import io.leglock.storage.disk.BackgroundExecutor;
import io.leglock.storage.disk.BackgroundThread;
import java.security.SecureRandom;
import java.util.Random;
import java.util.function.Function;

/**
 * What tests and the simulation vary in an {@link ArchiveStore}.
 *
 * @param maxBatchKeyCount the most keys that a shard's index collects before it writes a run
 * @param random the source of each new group file's key multiplier
 * @param executorFactory creates the executor of a background job, given the job's name
 * @param fileCache bounds the store's open files
 */
public record ArchiveSettings(
    int maxBatchKeyCount,
    IdHasher hashFunction,
    Random random,
    Function<String, BackgroundExecutor> executorFactory,
    FileCache fileCache) {
  /** Hashes an ID with the secret key of its group file. */
  public interface IdHasher {
    long computeHash(GroupKey id, long key);
  }

  /** Just under what an {@link IndexBatch} holds in 8 MiB. */
  public static final int DEFAULT_BATCH_KEY_COUNT = 360_000;

  /** Uses limits on open files that do not depend on the host. */
  public ArchiveSettings(
      int maxBatchKeyCount,
      IdHasher hashFunction,
      Random random,
      Function<String, BackgroundExecutor> executorFactory) {
    this(
        maxBatchKeyCount,
        hashFunction,
        random,
        executorFactory,
        new FileCache(FileCache.MAX_CHANNEL_COUNT, FileCache.MAX_MAPPING_COUNT));
  }

  /** Uses threads, and key multipliers that no client can predict. */
  ArchiveSettings(int maxBatchKeyCount, IdHasher hashFunction) {
    this(
        maxBatchKeyCount,
        hashFunction,
        new SecureRandom(),
        BackgroundThread::new,
        FileCache.createForProcess());
  }
}
