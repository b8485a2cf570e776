package io.leglock.harness.scenario;

import static io.leglock.protocol.validation.FieldChecks.requireRange;
import static io.leglock.runtime.config.ClusterConfig.MAX_PROCESS_COUNT;

import java.math.BigDecimal;
import org.jspecify.annotations.Nullable;

/** The processes of a scenario. The launcher chooses a count that is absent. */
public record ClusterSize(
    int venueCount,
    int nodeCount,
    int replicaCount,
    int spareCount,
    @Nullable Integer spareTimeoutSeconds,
    int gatewayCount,
    @Nullable Integer laneCount,
    @Nullable Integer shardCount,
    int lockTtlMs,
    @Nullable BigDecimal creditLimit,
    boolean tls) {
  public ClusterSize {
    requireRange("venueCount", venueCount, 2, MAX_PROCESS_COUNT);
    requireRange("nodeCount", nodeCount, 1, MAX_PROCESS_COUNT);
    requireRange("replicaCount", replicaCount, 1, nodeCount);
    requireRange("gatewayCount", gatewayCount, 0, MAX_PROCESS_COUNT);
    requireRange("spareCount", spareCount, 0, MAX_PROCESS_COUNT);
  }

  /** Includes the spares. */
  public int countCoordinators() {
    return nodeCount + spareCount;
  }
}
