package io.leglock.runtime.control;

import io.leglock.protocol.access.AccessPolicy;
import io.leglock.protocol.access.PolicySource;
import io.leglock.protocol.cluster.Topology;
import io.leglock.runtime.config.ClusterConfig;
import io.leglock.runtime.config.ClusterDirectory;
import io.leglock.transport.ActorHost;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The newest config that a process knows, and the lease under which it may use that config's
 * tokens. Any thread may read it. Only the {@link ConfigActor} changes it.
 */
public final class ConfigStore implements PolicySource {
  private static final Logger LOG = LoggerFactory.getLogger(ConfigStore.class);

  /** Receives each config before any lease that depends on it. */
  public interface Listener {
    void applyConfig(ClusterConfig config);

    default void extendLease(long expiryNs) {}
  }

  private final Consumer<ConfigRecord> recordWriter;
  private volatile ConfigRecord current;
  private volatile AccessPolicy policy;
  private volatile Topology topology;
  private volatile long leaseExpiryNs;
  private Listener listener = config -> {};

  ConfigStore(ConfigRecord initial, Consumer<ConfigRecord> recordWriter) {
    this.recordWriter = recordWriter;
    current = initial;
    policy = initial.config().toAccessPolicy();
    topology = initial.config().toTopology();
  }

  /** Opens the store of node or venue {@code name}, which keeps each committed config on disk. */
  public static ConfigStore open(ClusterDirectory directory, String name) {
    ConfigFiles files = new ConfigFiles(directory, name);
    return new ConfigStore(files.readRecord(), files::writeRecord);
  }

  /** Opens the store of a gateway process, which writes no file. */
  public static ConfigStore openInMemory(ClusterDirectory directory) {
    return new ConfigStore(ConfigRecord.of(List.of(), directory.readConfig()), unused -> {});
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
    return hasLease() ? Optional.empty() : Optional.of(NO_LEASE_REASON);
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
    policy = next.config().toAccessPolicy();
    topology = next.config().toTopology();
    current = next;
    listener.applyConfig(next.config());
  }

  synchronized void extendLease(long expiryNs) {
    if (expiryNs > leaseExpiryNs && getVersion().isCommitted()) {
      listener.extendLease(expiryNs);
      leaseExpiryNs = expiryNs;
    }
  }
}
