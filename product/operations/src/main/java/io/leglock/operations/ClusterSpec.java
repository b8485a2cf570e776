package io.leglock.operations;

import static io.leglock.protocol.validation.FieldChecks.requireRange;

import io.leglock.protocol.access.AccessPolicy;
import io.leglock.protocol.group.Catalog;
import io.leglock.protocol.market.Markets;
import io.leglock.runtime.config.AccountRanges;
import io.leglock.runtime.config.ClusterConfig;
import io.leglock.runtime.config.CreditLimitConfig;
import io.leglock.runtime.config.ShardConfig;
import io.leglock.runtime.config.VenueConfig;
import java.math.BigDecimal;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.UUID;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** The size and settings of a cluster to create. Setters return this object. */
public final class ClusterSpec {
  public static final int DEFAULT_NODE_COUNT = 3;

  /** With hosts of their own, nodes commit most with a thread for each replica. */
  private static final int HOST_LANE_COUNT = 6;

  /** With a shard for each node, a leader keeps a lane to itself after a failover. */
  private static final int MAX_LOCAL_LANE_COUNT = 3;

  int venueCount = 4;
  int nodeCount = DEFAULT_NODE_COUNT;
  int spareCount;
  @Nullable Integer spareTimeoutSeconds;
  int gatewayCount;
  int lockTtlMs = 50;
  int symbolCount = 1_000;
  int accountCount = 3_000;
  boolean faultControl;
  boolean fix;
  boolean hasAccountTokens;
  @Nullable Boolean tls;
  @Nullable String secret;
  @Nullable Markets markets;
  List<CreditLimitConfig> creditLimits = List.of();
  private boolean hasSeparateHosts;
  private int laneCount;
  private int replicaCount;
  private int shardCount;
  private IntFunction<VenueConfig> venueSettings = venue -> createDefaultSettings();

  public ClusterSpec setVenueCount(int count) {
    requireRange("venue count", count, 1, ClusterConfig.MAX_PROCESS_COUNT);
    venueCount = count;
    return this;
  }

  public ClusterSpec setNodeCount(int count) {
    requireRange("node count", count, 1, ClusterConfig.MAX_PROCESS_COUNT);
    nodeCount = count;
    return this;
  }

  /** Sets the number of further coordinator nodes, which wait to replace a silent one. */
  public ClusterSpec setSpareCount(int count) {
    requireRange("spare count", count, 0, ClusterConfig.MAX_PROCESS_COUNT);
    spareCount = count;
    return this;
  }

  /** With null, the cluster has the default timeout. */
  public ClusterSpec setSpareTimeoutSeconds(@Nullable Integer seconds) {
    spareTimeoutSeconds = seconds;
    return this;
  }

  /** With none, which is the default, clients use the gateways that the nodes embed. */
  public ClusterSpec setGatewayCount(int count) {
    requireRange("gateway count", count, 0, ClusterConfig.MAX_PROCESS_COUNT);
    gatewayCount = count;
    return this;
  }

  /** Sets whether each numbered account gets a token, which has the name of the account. */
  public ClusterSpec setAccountTokens(boolean enabled) {
    hasAccountTokens = enabled;
    return this;
  }

  /** The default is 3, or the node count if that is lower. */
  public ClusterSpec setReplicaCount(int count) {
    requireRange("replica count", count, 1, ShardConfig.MAX_REPLICA_COUNT);
    replicaCount = count;
    return this;
  }

  public ClusterSpec setLaneCount(int count) {
    requireRange("lane count", count, 1, ClusterConfig.MAX_LANE_COUNT);
    laneCount = count;
    return this;
  }

  /** Selects the default counts of lanes and shards for nodes with machines of their own. */
  public ClusterSpec useHostLayout() {
    hasSeparateHosts = true;
    return this;
  }

  /** The default gives each lane of each node one shard to lead. */
  public ClusterSpec setShardCount(int count) {
    requireRange("shard count", count, 1, ClusterConfig.MAX_SHARD_COUNT);
    shardCount = count;
    return this;
  }

  public ClusterSpec setLockTtlMs(int ttlMs) {
    lockTtlMs = ttlMs;
    return this;
  }

  public ClusterSpec setSymbolCount(int count) {
    symbolCount = count;
    return this;
  }

  public ClusterSpec setAccountCount(int count) {
    accountCount = count;
    return this;
  }

  /** Replaces the numbered venues, symbols and accounts with those of {@code newMarkets}. */
  public ClusterSpec setMarkets(Markets newMarkets) {
    markets = newMarkets;
    Catalog catalog = newMarkets.getCatalog();
    return setVenueCount(catalog.venueCount())
        .setSymbolCount(catalog.symbolCount())
        .setAccountCount(catalog.accountCount());
  }

  /** Gives each account a credit limit of {@code maxNotional} USD. */
  public ClusterSpec setCreditLimit(BigDecimal maxNotional) {
    creditLimits =
        List.of(
            new CreditLimitConfig(
                "default", List.of(AccountRanges.ALL), true, maxNotional, null, null, null));
    return this;
  }

  public ClusterSpec setFaultControl(boolean enabled) {
    faultControl = enabled;
    return this;
  }

  /** Sets whether each coordinator node and gateway serves FIX. */
  public ClusterSpec setFix(boolean enabled) {
    fix = enabled;
    return this;
  }

  /** By default, a cluster uses TLS unless all its hosts are loopback. */
  public ClusterSpec setTls(boolean enabled) {
    tls = enabled;
    return this;
  }

  public ClusterSpec setVenueConfigs(IntFunction<VenueConfig> settingsByVenue) {
    venueSettings = settingsByVenue;
    return this;
  }

  /** Derives the cluster ID and the tokens in the config from {@code newSecret}, not at random. */
  public ClusterSpec setSecret(String newSecret) {
    secret = newSecret;
    return this;
  }

  String createClusterId() {
    return UUID.nameUUIDFromBytes(createToken("cluster-id").getBytes(StandardCharsets.UTF_8))
        .toString();
  }

  String createToken(String name) {
    return secret == null
        ? Tokens.generateToken()
        : "llk_" + AccessPolicy.hashToken(name + ":" + secret);
  }

  public int getNodeCount() {
    return nodeCount;
  }

  public int getGatewayCount() {
    return gatewayCount;
  }

  int getReplicaCount() {
    return replicaCount == 0 ? Math.min(3, nodeCount) : replicaCount;
  }

  /** Nodes that share a machine commit most with few shards; see journal/lane-count.md. */
  public int getShardCount() {
    if (shardCount != 0) {
      return shardCount;
    }
    return hasSeparateHosts
        ? Math.max(HOST_LANE_COUNT, nodeCount)
        : nodeCount * Math.max(1, laneCount);
  }

  public int getLaneCount() {
    if (laneCount != 0) {
      return laneCount;
    }
    return hasSeparateHosts ? HOST_LANE_COUNT : Math.min(MAX_LOCAL_LANE_COUNT, getShardCount());
  }

  VenueConfig getVenueConfig(int venue) {
    return venueSettings.apply(venue);
  }

  private VenueConfig createDefaultSettings() {
    int defaultCount = VenueConfig.DEFAULT.throttle().sessionCount();
    return VenueConfig.DEFAULT.withSessionCount(Math.max(defaultCount, getShardCount()));
  }
}
