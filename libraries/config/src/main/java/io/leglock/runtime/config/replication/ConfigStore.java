package io.leglock.runtime.config.replication;

import io.leglock.protocol.access.AccessPolicy;
import io.leglock.protocol.access.PolicySource;
import io.leglock.protocol.cluster.Topology;
import io.leglock.protocol.group.Catalog;
import io.leglock.protocol.market.MarketTable;
import io.leglock.runtime.config.ClusterConfig;
import io.leglock.runtime.config.ClusterDirectory;
import io.leglock.transport.ActorHost;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.slf4j.helpers.NOPLogger;

/**
 * The newest config that a process knows, and the lease under which it may use that config's tokens
 * and markets. Any thread may read it. Only the {@link ConfigActor} changes it.
 */
public final class ConfigStore implements PolicySource {
  /** Starts the reason of a process that knows of a revision outside its history. */
  public static final String ROLLBACK_REASON = "the config was rolled back: ";

  /** Receives each config before any lease that depends on it. */
  public interface Listener {
    void applyConfig(ClusterConfig config);

    default void extendLease(long expiryNs) {}
  }

  private final Consumer<ConfigRecord> recordWriter;
  private final MarketStore marketStore;
  private final Map<String, ConfigVersion> reportedVersionsBySource = new ConcurrentSkipListMap<>();
  private final Map<String, ConfigRecord> reportedRecordsBySource = new ConcurrentSkipListMap<>();
  private volatile List<String> missingHashes;
  private volatile ConfigRecord current;
  private volatile AccessPolicy policy;
  private volatile Topology topology;
  private volatile int editChecksum;
  private volatile long leaseExpiryNs;
  private volatile long recoveryExpiryNs;
  private volatile Set<Integer> awaitedNodes = Set.of();
  private volatile boolean isReportedRemoved;
  private boolean isAwaitingVenues;
  private @Nullable ClusterConfig uneditedConfig;
  private volatile Consumer<ClusterConfig> adoptionCheck = config -> {};
  private Logger logger = LoggerFactory.getLogger(ConfigStore.class);
  private Listener listener = config -> {};

  public ConfigStore(
      ConfigRecord initial, Consumer<ConfigRecord> recordWriter, MarketStore marketStore) {
    this.marketStore = marketStore;
    this.recordWriter = recordWriter;
    current = initial;
    Catalog catalog = initial.config().toCatalog();
    missingHashes = marketStore.loadTables(catalog.manifest());
    policy = initial.config().toAccessPolicy(marketStore.createMarkets(catalog));
    topology = initial.config().toTopology();
    editChecksum = initial.config().computeEditChecksum();
  }

  /**
   * Creates a store without files or output, which passes each committed record to {@code
   * recordWriter}.
   */
  public static ConfigStore createInMemory(
      ConfigRecord initial, Consumer<ConfigRecord> recordWriter) {
    ConfigStore store = new ConfigStore(initial, recordWriter, MarketStore.createInMemory());
    store.logger = NOPLogger.NOP_LOGGER;
    return store;
  }

  /** Opens the store of node or venue {@code name}, which keeps each committed config on disk. */
  public static ConfigStore open(ClusterDirectory directory, String name) {
    ConfigFiles files = new ConfigFiles(directory, name);
    Map<String, ConfigRecord> copies = files.readCopies();
    ConfigRecord stored = files.selectRecord(copies);
    ClusterConfig merged = files.mergeFileSettings(stored.config());
    files.validateDataDirectory(merged);
    ConfigStore store =
        new ConfigStore(stored.withConfig(merged), files::writeRecord, files.openMarketStore());
    if (!merged.equals(stored.config()) && files.isEditOf(stored.config())) {
      store.uneditedConfig = stored.config();
    }
    copies.forEach(store::addReportedVersion);
    return store;
  }

  /**
   * Opens the store of a gateway process, which fetches the tokens and markets at each start. It
   * only keeps {@code cluster.yaml} current, so that a restart finds the nodes.
   */
  public static ConfigStore openForGateway(ClusterDirectory directory) {
    return new ConfigStore(
        ConfigRecord.ofFile(directory.readConfig()),
        committed -> ConfigFiles.updateFileWithoutPolicy(directory, committed),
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
    return findStopReason()
        .or(this::findMissingTableReason)
        .or(() -> hasLease() ? Optional.empty() : Optional.of(NO_LEASE_REASON));
  }

  /** A process that is only behind fetches the missing revision before its lease ends. */
  public Optional<String> findStopReason() {
    return hasLease() ? Optional.empty() : findRollbackReason();
  }

  /** Also covers a removed node, which gets no later revision. */
  public Optional<String> findRollbackReason() {
    if (isReportedRemoved) {
      return Optional.of("the node is drained, and has left the cluster: stop it");
    }
    return findMissingVersion()
        .map(
            reported ->
                ROLLBACK_REASON
                    + "%s, which is not in the history of this process's %s. Unless a node that has it returns, run `leglock recover`"
                        .formatted(reported.formatText(), getVersion().formatText()));
  }

  public Optional<String> findMissingTableReason() {
    return missingHashes.stream()
        .findFirst()
        .map(
            hash ->
                "no node has sent the market table "
                    + hash
                    + ". If all nodes run, run `leglock recover`");
  }

  /** Replaces the listener, and calls it at once, so that it misses no change. */
  public synchronized void setListener(Listener newListener) {
    listener = newListener;
    listener.applyConfig(getConfig());
    listener.extendLease(leaseExpiryNs);
  }

  /** {@code check} gets each stored revision, and throws if the process must not continue. */
  public void setAdoptionCheck(Consumer<ClusterConfig> check) {
    adoptionCheck = check;
  }

  public PlacementTransition getTransition() {
    return current.transition();
  }

  /**
   * Returns whether coordinator {@code node} has been removed, and no local replica waits for it.
   */
  public boolean isRefused(int node) {
    return getTransition().removedNodes().contains(node) && !awaitedNodes.contains(node);
  }

  /** Sets the members of this node's replicas that lead or have no leader. */
  public void setAwaitedNodes(Set<Integer> nodes) {
    awaitedNodes = nodes;
  }

  /**
   * Records whether the last node with this revision or a later one said that this one has removed.
   */
  public void setReportedRemoved(boolean isRemoved) {
    isReportedRemoved = isRemoved;
  }

  boolean isReportedRemoved() {
    return isReportedRemoved;
  }

  /** The result is durable before any other process can learn of it. */
  public synchronized void finishMoves() {
    if (current.isCommitted() && !getTransition().isFinished()) {
      ConfigRecord finished =
          current.withTransition(PlacementTransition.createFinished(getConfig()));
      recordWriter.accept(finished);
      current = finished;
    }
  }

  public Topology getTopology() {
    return topology;
  }

  public ConfigRecord getRecord() {
    return current;
  }

  /** Returns the current revision as committed, if the process runs with an edit of it. */
  public Optional<ClusterConfig> findUneditedConfig() {
    return Optional.ofNullable(uneditedConfig)
        .filter(config -> config.revision() == getConfig().revision());
  }

  public ConfigVersion getVersion() {
    return current.toVersion();
  }

  /** Brings this host's copies up to the config with which the process started. */
  void saveRecord() {
    if (current.isCommitted()) {
      recordWriter.accept(current);
    }
  }

  /**
   * Returns whether {@code next} was adopted. A committed config is durable before any other
   * process can learn that this one has it.
   */
  public synchronized boolean adoptIfNewer(ConfigRecord next) {
    // A record of format 1 gets its hash at the same revision, and keeps the file's addresses.
    boolean isMigration =
        current.isCommitted() && next.config().revision() == getConfig().revision();
    if (!next.isDescendantOf(current)
        || !next.config().clusterId().equals(getConfig().clusterId())
        || (isMigration && !Objects.equals(next.config().markets(), getConfig().markets()))) {
      return false;
    }
    ConfigRecord adopted = isMigration ? next.withConfig(getConfig()) : next;
    if (adopted.isCommitted()) {
      recordWriter.accept(adopted);
      adoptionCheck.accept(adopted.config());
      logger.info("applying config {}", adopted.toVersion().formatText());
    }

    setRecord(adopted);
    isReportedRemoved = false;
    reportedVersionsBySource.values().removeIf(adopted::containsVersion);
    reportedRecordsBySource.values().removeIf(other -> adopted.containsVersion(other.toVersion()));
    marketStore.removeUnusedTables(topology.catalog().manifest());
    publishPolicy();
    return true;
  }

  /** Uses the start-up settings with which a node runs the current revision. */
  synchronized void adoptEdit(ClusterConfig edited) {
    logger.info("applying a node's edit of {}", getVersion().formatText());
    setRecord(current.withConfig(edited));
    publishPolicy();
  }

  private void setRecord(ConfigRecord next) {
    topology = next.config().toTopology();
    editChecksum = next.config().computeEditChecksum();
    current = next;
  }

  /** See {@link ClusterConfig#computeEditChecksum}. */
  public int getEditChecksum() {
    return editChecksum;
  }

  /** Withholds the lease until this process's history contains the version of {@code reported}. */
  public void addReportedVersion(ReportedConfigVersion reported) {
    if (reported.version().isCommitted() && !current.containsVersion(reported.version())) {
      reportedVersionsBySource.putIfAbsent(reported.source(), reported.version());
    }
  }

  /** Also keeps {@code other}, which a recovery needs. */
  public void addReportedVersion(String source, ConfigRecord other) {
    if (!current.containsVersion(other.toVersion())) {
      reportedVersionsBySource.put(source, other.toVersion());
      reportedRecordsBySource.put(source, other);
    }
  }

  public Optional<ReportedConfigVersion> findMissingVersion() {
    return findMissingVersion(current);
  }

  /** Returns a known version that the history of {@code candidate} lacks. */
  public Optional<ReportedConfigVersion> findMissingVersion(ConfigRecord candidate) {
    return listReportedVersions().stream()
        .filter(reported -> !candidate.containsVersion(reported.version()))
        .findFirst();
  }

  private List<ReportedConfigVersion> listReportedVersions() {
    return reportedVersionsBySource.entrySet().stream()
        .map(entry -> new ReportedConfigVersion(entry.getKey(), entry.getValue()))
        .toList();
  }

  public ConfigReport createReport() {
    Map<String, String> otherTexts = new TreeMap<>();
    reportedRecordsBySource.forEach((source, other) -> otherTexts.put(source, other.formatText()));
    return new ConfigReport(current.formatText(), otherTexts, listReportedVersions());
  }

  long getLeaseExpiryNs() {
    return leaseExpiryNs;
  }

  /** See the config log's {@code VenueReports}. */
  public void setAwaitingVenues(boolean isAwaiting) {
    isAwaitingVenues = isAwaiting;
  }

  public boolean isAwaitingVenues() {
    return isAwaitingVenues;
  }

  /**
   * Returns whether the config is committed, no process has reported one that its history lacks,
   * and no report is awaited.
   */
  public boolean isUncontested() {
    return current.isCommitted() && reportedVersionsBySource.isEmpty() && !isAwaitingVenues;
  }

  /** See the config log's {@code RecoveryAccess}. */
  public void setRecoveryExpiry(long expiryNs) {
    recoveryExpiryNs = expiryNs;
  }

  /**
   * Returns whether a shard or the log's nodes have reported no successor since this node started.
   */
  public boolean isCaughtUp() {
    return recoveryExpiryNs != 0;
  }

  /** Returns whether this node knows the current admin tokens, which it can without a lease. */
  public boolean hasRecoveryAccess(long nowNs) {
    return nowNs < recoveryExpiryNs;
  }

  public MarketStore getMarketStore() {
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
    if (expiryNs > leaseExpiryNs && isUncontested() && missingHashes.isEmpty()) {
      listener.extendLease(expiryNs);
      leaseExpiryNs = expiryNs;
    }
  }
}
