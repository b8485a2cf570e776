package io.leglock.runtime.control;

import io.leglock.protocol.actor.Actor;
import io.leglock.protocol.actor.Address;
import io.leglock.protocol.actor.Network;
import io.leglock.protocol.cluster.ShardStatus;
import io.leglock.protocol.codec.Decoder;
import io.leglock.protocol.codec.MalformedDataException;
import io.leglock.protocol.market.MarketTable;
import io.leglock.protocol.message.ConfigMessage;
import io.leglock.protocol.message.Message;
import io.leglock.protocol.message.replica.ConsensusMessage;
import io.leglock.protocol.metrics.Metrics;
import io.leglock.runtime.config.ClusterVersions;
import io.leglock.storage.log.DurableLog;
import java.time.InstantSource;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Routes config messages to a process's follower and, on a coordinator node, to its log. */
final class ConfigActor implements Actor {
  private static final long REPORT_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(50);

  private final ConfigStore store;
  private final ConfigFollower follower;
  private final @Nullable ConfigLog log;
  private final Supplier<List<ShardStatus>> shardStatuses;
  private final Metrics metrics;
  private long nextReportNs;

  /** Creates the actor of a venue or a gateway. */
  ConfigActor(ConfigStore store, ConfigFollower follower, Metrics metrics) {
    this(store, follower, null, List::of, metrics);
  }

  private ConfigActor(
      ConfigStore store,
      ConfigFollower follower,
      @Nullable ConfigLog log,
      Supplier<List<ShardStatus>> shardStatuses,
      Metrics metrics) {
    this.shardStatuses = shardStatuses;
    this.store = store;
    this.follower = follower;
    this.log = log;
    this.metrics = metrics;
    store.saveRecord();
    metrics.getGauge("min_cluster_version").set(ClusterVersions.SUPPORTED.min());
    metrics.getGauge("max_cluster_version").set(ClusterVersions.SUPPORTED.max());
  }

  static ConfigActor createForNode(
      Address self,
      ConfigStore store,
      Supplier<List<ShardStatus>> shardStatuses,
      DurableLog durableLog,
      Network network,
      Random random,
      Metrics metrics,
      InstantSource clock,
      long nowNs) {
    ConfigFollower follower = new ConfigFollower(self, "", store, network, random, nowNs);
    return new ConfigActor(
        store,
        follower,
        new ConfigLog(self, store, follower, durableLog, network, random, clock, nowNs),
        shardStatuses,
        metrics);
  }

  ConfigLog getLog() {
    return Objects.requireNonNull(log, "only a coordinator node has a config log");
  }

  @Override
  public void onMessage(Address sender, Message message, long nowNs) {
    ConfigMessage received = (ConfigMessage) message;
    Decoder in = new Decoder(received.payload());
    boolean isFromNode = sender.role() == Address.Role.COORDINATOR;
    try {
      if (isFromNode && sender.index() >= store.getTopology().coordinators().size()) {
        onUnlistedMessage(sender.index(), received.kind(), in, nowNs);
      } else if (isFromNode && store.isRefused(sender.index())) {
        onDepartedMessage(sender, received.kind(), in);
      } else if (received.kind() == ConfigMessage.Kind.POLL && log != null) {
        follower.answerPoll(sender, ConfigPoll.decode(in), nowNs);
      } else if (received.kind() == ConfigMessage.Kind.POLL && isFromNode) {
        follower.reportVersion(sender.index(), nowNs);
      } else if (received.kind() == ConfigMessage.Kind.POLL_REPLY && isFromNode) {
        follower.onReply(sender.index(), ConfigPoll.Reply.decode(in), nowNs);
      } else if (received.kind() == ConfigMessage.Kind.TABLE_REQUEST && log != null) {
        follower.answerTableRequest(sender, in.readString(), in.readString());
      } else if (received.kind() == ConfigMessage.Kind.TABLE && isFromNode) {
        follower.onTable(sender.index(), MarketTable.decodeBytes(received.payload()), nowNs);
      } else if (received.kind() == ConfigMessage.Kind.CONSENSUS && isFromNode && log != null) {
        log.onConsensusMessage(sender, ConsensusMessage.decode(in), nowNs);
      } else {
        metrics.countEvent("config_message_rejected");
      }
    } catch (MalformedDataException e) {
      metrics.countEvent("config_message_rejected");
    }
  }

  private void onUnlistedMessage(int node, ConfigMessage.Kind kind, Decoder in, long nowNs) {
    switch (kind) {
      case POLL -> follower.onUnlistedPoll(node, ConfigPoll.decode(in), nowNs);
      case POLL_REPLY -> follower.onUnlistedReply(node, ConfigPoll.Reply.decode(in));
      default -> metrics.countEvent("config_message_rejected");
    }
  }

  private void onDepartedMessage(Address sender, ConfigMessage.Kind kind, Decoder in) {
    if (kind == ConfigMessage.Kind.POLL && log != null) {
      follower.answerDepartedPoll(
          sender, ConfigPoll.decode(in), log.isAwaitingNode(sender.index()));
    } else {
      metrics.countEvent("config_message_rejected");
    }
  }

  @Override
  public void onDisconnect(Address peer, long nowNs) {}

  @Override
  public long poll(long nowNs) {
    long deadlineNs = follower.poll(nowNs);
    if (log != null) {
      deadlineNs = Math.min(deadlineNs, log.poll(nowNs));
      if (nowNs >= nextReportNs) {
        nextReportNs = nowNs + REPORT_INTERVAL_NS;
        follower.moveProgress.addLocalReports(shardStatuses.get(), log.findStatus());
      }
      metrics.getGauge("config_log_moving").set(log.isMoving() ? 1 : 0);
      metrics.getGauge("config_revocation_blocked").set(log.isRevocationBlocked(nowNs) ? 1 : 0);
    }
    boolean isRolledBack = !store.hasLease() && store.findMissingEvidence().isPresent();
    metrics.getGauge("config_rolled_back").set(isRolledBack ? 1 : 0);
    metrics.getGauge("config_shards").set(store.getConfig().shards().size());
    ConfigVersion version = store.getVersion();
    metrics.getGauge("config_revision").set(version.isCommitted() ? version.revision() : 0);
    metrics.getGauge("config_lease").set(store.hasLease() ? 1 : 0);
    metrics.getGauge("cluster_version").set(store.getConfig().getClusterVersionOrZero());
    metrics.getGauge("config_edit_checksum").set(store.getEditChecksum());
    return deadlineNs;
  }
}
