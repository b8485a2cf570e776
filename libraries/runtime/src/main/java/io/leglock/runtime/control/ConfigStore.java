package io.leglock.runtime.control;

import io.leglock.protocol.access.AccessPolicy;
import io.leglock.protocol.access.PolicySource;
import io.leglock.protocol.cluster.Topology;
import io.leglock.protocol.group.Catalog;
import io.leglock.protocol.market.MarketTable;
import io.leglock.runtime.config.ClusterConfig;
import io.leglock.runtime.config.ClusterDirectory;
import io.leglock.transport.ActorHost;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The newest config that a process knows, and the lease under which it may use that config's tokens
 * and markets. Any thread may read it. Only the {@link ConfigActor} changes it.
 */
public final class ConfigStore implements PolicySource {
  private static final Logger LOG = LoggerFactory.getLogger(ConfigStore.class);

  /** Receives each config before any lease that depends on it. */
  public interface Listener {
    void applyConfig(ClusterConfig config);

    default void extendLease(long expiryNs) {}
  }

  private final Consumer<ConfigRecord> recordWriter;
  private final MarketStore marketStore;
  private volatile List<String> missingHashes;
  private volatile ConfigRecord current;
  private volatile AccessPolicy policy;
  private volatile Topology topology;
  private volatile long leaseExpiryNs;
  private Listener listener = config -> {};

  ConfigStore(ConfigRecord initial, Consumer<ConfigRecord> recordWriter, MarketStore marketStore) {
    this.marketStore = marketStore;
    this.recordWriter = recordWriter;
    current = initial;
    Catalog catalog = initial.config().toCatalog();
    missingHashes = marketStore.loadTables(catalog.manifest());
    policy = initial.config().toAccessPolicy(marketStore.createMarkets(catalog));
    topology = initial.config().toTopology();
  }

  /** Opens the store of node or venue {@code name}, which keeps each committed config on disk. */
  public static ConfigStore open(ClusterDirectory directory, String name) {
    ConfigFiles files = new ConfigFiles(directory, name);
    return new ConfigStore(files.readRecord(), files::writeRecord, files.openMarketStore());
  }

  /** Opens the store of a gateway process, which writes no file. */
  public static ConfigStore openInMemory(ClusterDirectory directory) {
    return new ConfigStore(
        ConfigRecord.of(List.of(), directory.readConfig()),
        unused -> {},
        MarketStore.createInMemory());
  }

  public ClusterConfig getConfig() {
    return current.config();
  }

  @Override
  public AccessPolicy getPolicy() {
    return policy;
  }

  @Override
  public boolean hasLease() {
    return ActorHost.getNowNs() < leaseExpiryNs;
  }

  /** Returns why the process cannot authenticate requests, or nothing if it can. */
  public Optional<String> findWaitReason() {
    return findMissingTableReason()
        .or(() -> hasLease() ? Optional.empty() : Optional.of(NO_LEASE_REASON));
  }

  public Optional<String> findMissingTableReason() {
    return missingHashes.stream()
        .findFirst()
        .map(hash -> "no node has sent the market table " + hash);
  }

  /** Replaces the listener, and calls it at once, so that it misses no change. */
  public synchronized void setListener(Listener newListener) {
    listener = newListener;
    listener.applyConfig(getConfig());
    listener.extendLease(leaseExpiryNs);
  }

  Topology getTopology() {
    return topology;
  }

  ConfigRecord getRecord() {
    return current;
  }

  ConfigVersion getVersion() {
    return current.toVersion();
  }

  /** A committed config is durable before any other process can learn that this one has it. */
  synchronized void adoptIfNewer(ConfigRecord next) {
    if (!next.toVersion().isNewerThan(getVersion())) {
      return;
    }
    if (next.toVersion().isCommitted()) {
      recordWriter.accept(next);
      LOG.info("applying config revision {}", next.config().revision());
    }

    topology = next.config().toTopology();
    current = next;
    marketStore.removeUnusedTables(topology.catalog().manifest());
    publishPolicy();
  }

  MarketStore getMarketStore() {
    return marketStore;
  }

  /** Returns the market tables that the config names and this process has yet to fetch. */
  List<String> listMissingHashes() {
    return missingHashes;
  }

  synchronized void addMissingTable(MarketTable table) {
    marketStore.addTable(table);
    publishPolicy();
  }

  /** Open groups need their definitions, so the previous markets stay until the next are whole. */
  private void publishPolicy() {
    missingHashes = marketStore.loadTables(topology.catalog().manifest());
    policy =
        getConfig()
            .toAccessPolicy(
                missingHashes.isEmpty()
                    ? marketStore.createMarkets(topology.catalog())
                    : policy.markets());
    listener.applyConfig(getConfig());
  }

  synchronized void extendLease(long expiryNs) {
    if (expiryNs > leaseExpiryNs && getVersion().isCommitted() && missingHashes.isEmpty()) {
      listener.extendLease(expiryNs);
      leaseExpiryNs = expiryNs;
    }
  }
}
