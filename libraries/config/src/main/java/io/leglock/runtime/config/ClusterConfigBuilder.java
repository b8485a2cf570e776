package io.leglock.runtime.config;

import io.leglock.protocol.market.Manifest;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A mutable copy of the fields in which one {@link ClusterConfig} may differ from its source. */
final class ClusterConfigBuilder {
  private final ClusterConfig source;
  @Nullable Integer clusterVersion;
  long revision;
  @Nullable Integer spareTimeoutSeconds;
  int symbolCount;
  int accountCount;
  List<ProcessConfig> coordinators;
  List<ProcessConfig> venues;
  List<ProcessConfig> gateways;
  List<ShardConfig> shards;
  List<TokenConfig> tokens;
  List<LimitConfig> limits;
  List<CreditLimitConfig> creditLimits;
  List<ScheduleConfig> schedules;
  @Nullable Manifest markets;

  ClusterConfigBuilder(ClusterConfig source) {
    this.source = source;
    clusterVersion = source.clusterVersion();
    revision = source.revision();
    spareTimeoutSeconds = source.spareTimeoutSeconds();
    symbolCount = source.symbolCount();
    accountCount = source.accountCount();
    coordinators = source.coordinators();
    venues = source.venues();
    gateways = source.gateways();
    shards = source.shards();
    tokens = source.tokens();
    limits = source.limits();
    creditLimits = source.creditLimits();
    schedules = source.schedules();
    markets = source.markets();
  }

  ClusterConfig buildConfig() {
    return new ClusterConfig(
        source.formatVersion(),
        clusterVersion,
        source.clusterId(),
        revision,
        source.laneCount(),
        source.lockTtlMs(),
        spareTimeoutSeconds,
        symbolCount,
        accountCount,
        source.faultControl(),
        source.tls(),
        coordinators,
        venues,
        gateways,
        shards,
        tokens,
        limits,
        creditLimits,
        schedules,
        markets);
  }
}
