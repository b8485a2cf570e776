package io.leglock.coordinator;

import static io.leglock.protocol.validation.FieldChecks.requireRange;

import io.leglock.consensus.ConsensusSettings;
import io.leglock.protocol.message.commit.Reserve;
import java.util.concurrent.TimeUnit;

/** The settings that every shard of a cluster shares. */
public record ShardSettings(int lockTtlMs, ConsensusSettings consensus) {
  private static final long MAX_CLOCK_DRIFT_PPM = 1_000;
  private static final long LOG_MARGIN_NS = TimeUnit.MILLISECONDS.toNanos(1);

  public ShardSettings {
    requireRange("lockTtlMs", lockTtlMs, Reserve.MIN_TTL_MS, Reserve.MAX_TTL_MS);
  }

  public ShardSettings(int lockTtlMs) {
    this(lockTtlMs, ConsensusSettings.DEFAULT);
  }

  /** Returns how long after sending RESERVE a lock is provably live, and COMMIT may be proposed. */
  public long getLeaseNs() {
    long ttlNs = TimeUnit.MILLISECONDS.toNanos(lockTtlMs);
    return ttlNs - ttlNs * MAX_CLOCK_DRIFT_PPM / 1_000_000 - LOG_MARGIN_NS;
  }
}
