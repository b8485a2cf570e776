package io.leglock.coordinator;

import static io.leglock.protocol.validation.FieldChecks.requireRange;

import io.leglock.consensus.ConsensusSettings;
import io.leglock.protocol.message.commit.Reserve;
import java.util.concurrent.TimeUnit;

/**
 * The settings that every shard of a cluster shares.
 *
 * @param ringSize the largest size of the ring of a shard's open groups. More groups overflow.
 */
public record ShardSettings(int lockTtlMs, int ringSize, ConsensusSettings consensus) {
  /** Holds the groups of 160 ms at 100,000 a second. */
  private static final int DEFAULT_RING_SIZE = 16_384;

  /** A row takes about 700 bytes on a leader, so an idle node keeps at most 175 MiB of them. */
  private static final int MAX_NODE_ROW_COUNT = 16 * DEFAULT_RING_SIZE;

  private static final long MAX_CLOCK_DRIFT_PPM = 1_000;

  /** How long after its lease a COMMIT may still be proposed. */
  public static final long LOG_MARGIN_NS = TimeUnit.MILLISECONDS.toNanos(1);

  public ShardSettings {
    requireRange("lockTtlMs", lockTtlMs, Reserve.MIN_TTL_MS, Reserve.MAX_TTL_MS);
  }

  public ShardSettings(int lockTtlMs) {
    this(lockTtlMs, ConsensusSettings.DEFAULT);
  }

  public ShardSettings(int lockTtlMs, ConsensusSettings consensus) {
    this(lockTtlMs, DEFAULT_RING_SIZE, consensus);
  }

  /** Returns the ring size of each of {@code shardCount} shards, all of which one node may host. */
  public int computeRingSize(int shardCount) {
    return Math.min(ringSize, Integer.highestOneBit(MAX_NODE_ROW_COUNT / shardCount));
  }

  /** Returns the lease of a lock with the cluster's TTL. */
  public long getLeaseNs() {
    return computeLeaseNs(lockTtlMs);
  }

  /**
   * Returns how long after a lock's start a vote counts. The lock is provably live for {@link
   * #LOG_MARGIN_NS} more.
   */
  public static long computeLeaseNs(int ttlMs) {
    long ttlNs = ttlMs * 1_000_000L;
    return ttlNs - ttlMs * MAX_CLOCK_DRIFT_PPM - LOG_MARGIN_NS;
  }
}
