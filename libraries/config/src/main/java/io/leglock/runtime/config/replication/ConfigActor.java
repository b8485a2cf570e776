package io.leglock.runtime.config.replication;

import io.leglock.protocol.actor.Actor;
import io.leglock.protocol.actor.Address;
import io.leglock.protocol.actor.Network;
import io.leglock.protocol.codec.Decoder;
import io.leglock.protocol.codec.MalformedDataException;
import io.leglock.protocol.market.MarketTable;
import io.leglock.protocol.message.ConfigMessage;
import io.leglock.protocol.message.Message;
import io.leglock.protocol.metrics.Metrics;
import io.leglock.runtime.config.ClusterVersions;
import java.util.Random;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a process's config and its lease current, and routes config messages to the parts that do.
 */
public final class ConfigActor implements Actor {
  private final ConfigContext context;
  private final ConfigStore store;
  private final ConfigFollower follower;
  private final ConfigFetcher fetcher;
  private final Metrics metrics;
  private @Nullable ConfigServer server;

  /** Only a gateway has a service {@code token}. That of a node or a venue is empty. */
  public ConfigActor(
      Address self,
      String token,
      ConfigStore store,
      Network network,
      Random random,
      Metrics metrics) {
    context = new ConfigContext(self, token, store, network, random);
    this.store = store;
    follower = new ConfigFollower(context);
    fetcher = new ConfigFetcher(context);
    this.metrics = metrics;
    store.saveRecord();
    metrics.getGauge("min_cluster_version").set(ClusterVersions.SUPPORTED.min());
    metrics.getGauge("max_cluster_version").set(ClusterVersions.SUPPORTED.max());
  }

  /** Makes this the actor of a coordinator node. Call it before the first message. */
  public <S extends ConfigServer> S addServer(ConfigServer.Factory<S> factory) {
    S created = factory.createServer(context, follower.lease, fetcher);
    server = created;
    return created;
  }

  @Override
  public void onMessage(Address sender, Message message, long nowNs) {
    try {
      if (!tryRouteMessage(sender, (ConfigMessage) message, nowNs)) {
        metrics.countEvent("config_message_rejected");
      }
    } catch (MalformedDataException e) {
      metrics.countEvent("config_message_rejected");
    }
  }

  private boolean tryRouteMessage(Address sender, ConfigMessage message, long nowNs) {
    Decoder in = new Decoder(message.payload());
    ConfigMessage.Kind kind = message.kind();
    boolean isFromNode = sender.role() == Address.Role.COORDINATOR;
    if (isFromNode && sender.index() >= store.getTopology().coordinators().size()) {
      return tryRouteUnlistedMessage(sender.index(), kind, in, nowNs);
    }
    if (isFromNode && store.isRefused(sender.index())) {
      if (kind != ConfigMessage.Kind.POLL || server == null) {
        return false;
      }
      server.answerRemovedNodePoll(sender, ConfigPoll.decode(in));
    } else if (kind == ConfigMessage.Kind.POLL && server != null) {
      server.answerPoll(sender, ConfigPoll.decode(in), nowNs);
    } else if (kind == ConfigMessage.Kind.POLL && isFromNode) {
      // A venue answers a node's poll with one of its own, whose reply also renews its lease.
      context.pollNode(sender.index(), nowNs);
    } else if (kind == ConfigMessage.Kind.POLL_REPLY && isFromNode) {
      onReply(sender.index(), ConfigPoll.Reply.decode(in), nowNs);
    } else if (kind == ConfigMessage.Kind.TABLE_REQUEST && server != null) {
      server.answerTableRequest(sender, in);
    } else if (kind == ConfigMessage.Kind.TABLE && isFromNode) {
      fetcher.onTable(sender.index(), MarketTable.decodeBytes(message.payload()), nowNs);
    } else if (kind == ConfigMessage.Kind.CONSENSUS && isFromNode && server != null) {
      server.onConsensusMessage(sender, in, nowNs);
    } else {
      return false;
    }
    return true;
  }

  private void onReply(int sender, ConfigPoll.Reply reply, long nowNs) {
    if (reply.nonce() == context.nonce()) {
      fetcher.onReply(sender, reply, nowNs);
      if (server != null) {
        server.onReply(sender, reply);
      }
      follower.onReply(sender, reply);
    }
  }

  /** Asks a node that this process's config lacks for its config, and tells it nothing else. */
  private boolean tryRouteUnlistedMessage(
      int sender, ConfigMessage.Kind kind, Decoder in, long nowNs) {
    if (kind == ConfigMessage.Kind.POLL) {
      fetcher.fetchIfUnknown(sender, ConfigPoll.decode(in).reported().version(), nowNs);
    } else if (kind == ConfigMessage.Kind.POLL_REPLY) {
      ConfigPoll.Reply reply = ConfigPoll.Reply.decode(in);
      if (reply.nonce() == context.nonce()) {
        fetcher.onUnlistedReply(sender, reply);
      }
    } else {
      return false;
    }
    return true;
  }

  @Override
  public void onDisconnect(Address peer, long nowNs) {}

  @Override
  public long poll(long nowNs) {
    long deadlineNs = server == null ? NO_DEADLINE : server.poll(nowNs);
    deadlineNs = Math.min(deadlineNs, follower.poll(nowNs));
    boolean hasLease = nowNs < store.getLeaseExpiryNs();
    boolean isRolledBack = !hasLease && store.findMissingVersion().isPresent();
    metrics.getGauge("config_rolled_back").set(isRolledBack ? 1 : 0);
    metrics.getGauge("config_shards").set(store.getConfig().shards().size());
    ConfigVersion version = store.getVersion();
    metrics.getGauge("config_revision").set(version.isCommitted() ? version.revision() : 0);
    metrics.getGauge("config_lease").set(hasLease ? 1 : 0);
    metrics.getGauge("cluster_version").set(store.getConfig().getClusterVersionOrZero());
    metrics.getGauge("config_edit_checksum").set(store.getEditChecksum());
    return deadlineNs;
  }
}
