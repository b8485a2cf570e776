package io.leglock.checker.model;

import java.util.List;

/**
 * What an audit needs to know about a run besides its ledgers and histories.
 *
 * @param clockToleranceMs the most by which two host clocks differ: 0 on one host
 * @param maxRestartMs for how long after {@link Fault#healMicros} a fault can still excuse a delay
 * @param measuredStartMicros statistics cover the groups first scheduled from this time until
 *     {@code measuredEndMicros}. The promises are checked for every group.
 * @param shardReplicas for each shard, the names of the nodes that host it
 * @param hasWitnesses false if the cluster has only one venue
 * @param maxClockCorrectionMs the most by which the input's times were corrected for a host's
 *     offset. A decision time is on the clock of an unknown node, so it has no correction.
 */
public record AuditSettings(
    int lockTtlMs,
    TtlGrants ttlGrants,
    int clockToleranceMs,
    int maxRestartMs,
    long measuredStartMicros,
    long measuredEndMicros,
    List<List<String>> shardReplicas,
    List<Split> splits,
    List<Fault> faults,
    boolean hasWitnesses,
    int maxClockCorrectionMs,
    List<CreditBound> creditBounds) {

  public static final int DEFAULT_MAX_RESTART_MS = 10_000;

  public AuditSettings {
    if (maxRestartMs < 0) {
      throw new IllegalArgumentException("maxRestartMs " + maxRestartMs + " is negative");
    }
    if (lockTtlMs < 1) {
      throw new IllegalArgumentException("lockTtlMs " + lockTtlMs + " must be at least 1");
    }
    if (clockToleranceMs < 0) {
      throw new IllegalArgumentException("clockToleranceMs " + clockToleranceMs + " is negative");
    }
    if (measuredEndMicros <= measuredStartMicros) {
      throw new IllegalArgumentException(
          "measuredEndMicros %d must be after measuredStartMicros %d"
              .formatted(measuredEndMicros, measuredStartMicros));
    }
    if (shardReplicas.isEmpty() && faults.stream().anyMatch(Fault::disruptsCoordinator)) {
      throw new IllegalArgumentException(
          "faults names a coordinator node, so the audit needs the cluster's shards: pass --dir");
    }
  }

  /** Returns the settings of a run on one host, with no fault, that is measured in full. */
  public static AuditSettings ofFaultlessRun(int lockTtlMs) {
    return new AuditSettings(
        lockTtlMs,
        TtlGrants.NONE,
        0,
        DEFAULT_MAX_RESTART_MS,
        0,
        Fault.NEVER,
        List.of(),
        List.of(),
        List.of(),
        true,
        0,
        List.of());
  }

  /** Returns the {@code ttlMs} of a RESERVED event, limited to what {@code venue} may grant. */
  public long resolveTtlMicros(int venue, int ttlMs) {
    return 1000L
        * (ttlMs == VenueEvent.CLUSTER_TTL
            ? lockTtlMs
            : Math.min(ttlMs, ttlGrants.getMaxTtlMs(venue, lockTtlMs)));
  }

  /** Returns until when {@code fault} excuses a delay. A slow recovery does not excuse itself. */
  public long computeExcusedEndMicros(Fault fault) {
    return Math.min(fault.endMicros(), fault.healMicros() + maxRestartMs * 1000L);
  }
}
