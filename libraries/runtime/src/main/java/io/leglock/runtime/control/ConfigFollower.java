package io.leglock.runtime.control;

import io.leglock.protocol.actor.Address;
import io.leglock.protocol.actor.Network;
import io.leglock.protocol.cluster.ShardPlacement;
import io.leglock.protocol.cluster.Topology;
import io.leglock.protocol.group.NameFormat;
import io.leglock.protocol.market.MarketTable;
import io.leglock.protocol.message.ConfigMessage;
import io.leglock.runtime.config.FixedSettings;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a process's config current. It polls coordinator nodes for their versions, fetches a newer
 * config and its market tables from one of them, and renews the {@link ConfigLease} from the other
 * replies.
 */
final class ConfigFollower {
  private static final Logger LOG = LoggerFactory.getLogger(ConfigFollower.class);
  private static final long POLL_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(250);
  private static final long RETRY_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(25);
  private static final long VENUE_POLL_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(500);
  private static final long FETCH_TIMEOUT_NS = TimeUnit.MILLISECONDS.toNanos(500);

  private final Address self;
  private final String token;
  private final ConfigStore store;
  private final Network network;
  private final Random random;
  private final long nonce;
  private final ConfigLease lease = new ConfigLease();

  /** Formatting is costly, and any venue can ask for it. */
  private final Map<Address.Role, String> textsByRole = new EnumMap<>(Address.Role.class);

  private @Nullable ConfigVersion textVersion;
  private long lastRoundNs;
  private long lastReplyNs;
  private long nextFetchNs;
  private long nextTableFetchNs;

  ConfigFollower(Address self, String token, ConfigStore store, Network network, Random random) {
    this.self = self;
    this.token = token;
    this.store = store;
    this.network = network;
    this.random = random;
    nonce = random.nextLong();
  }

  /** Returns whether a quorum has reported no newer config since this process started. */
  boolean isCaughtUp() {
    return lease.isCaughtUp();
  }

  /** Starts a round of polls if one is due, and returns the time of the next. */
  long poll(long nowNs) {
    if (nowNs >= getNextRoundNs()) {
      for (int node : selectTargets()) {
        if (Address.ofCoordinator(node, 0).equals(self)) {
          recordReply(node, nowNs, isCaughtUp());
        } else {
          sendPoll(node, false, nowNs);
        }
      }
      lastRoundNs = nowNs;
    }
    return getNextRoundNs();
  }

  void answerPoll(Address sender, ConfigPoll poll) {
    if (sender.role() == Address.Role.CLIENT && !store.getPolicy().isAdmin(poll.token())) {
      return;
    }
    String text = poll.requestsText() ? getText(sender.role()) : "";
    ConfigPoll.Reply reply =
        new ConfigPoll.Reply(poll.nonce(), poll.sentNs(), store.getVersion(), isCaughtUp(), text);
    network.send(sender, new ConfigMessage(ConfigMessage.Kind.POLL_REPLY, reply));
  }

  void answerTableRequest(Address sender, String hash, String senderToken) {
    boolean isAllowed =
        switch (sender.role()) {
          case COORDINATOR -> true;
          case VENUE ->
              store
                  .getTopology()
                  .catalog()
                  .manifest()
                  .listVenueHashes(sender.index())
                  .contains(hash);
          case CLIENT -> store.getPolicy().isAdmin(senderToken);
        };
    MarketTable table = store.getMarketStore().findTable(hash);
    if (isAllowed && table != null) {
      network.send(sender, new ConfigMessage(ConfigMessage.Kind.TABLE, table.getBytes()));
    }
  }

  void onTable(int node, MarketTable table, long nowNs) {
    if (store.listMissingHashes().contains(table.getHash())) {
      store.addMissingTable(table);
      requestMissingTable(node, nowNs);
    }
  }

  void onReply(int node, ConfigPoll.Reply reply, long nowNs) {
    if (reply.nonce() != nonce) {
      return;
    }
    lastReplyNs = nowNs;
    if (!reply.text().isEmpty() && reply.version().isNewerThan(store.getVersion())) {
      adoptText(node, reply.text());
    }
    if (!reply.version().isNewerThan(store.getVersion())) {
      recordReply(node, reply.sentNs(), reply.isCaughtUp());
    } else if (nowNs >= nextFetchNs) {
      nextFetchNs = nowNs + FETCH_TIMEOUT_NS;
      sendPoll(node, true, nowNs);
    }
    if (nowNs >= nextTableFetchNs) {
      // The node that answers first may lack the table too.
      requestMissingTable(
          reply.text().isEmpty() && random.nextBoolean()
              ? random.nextInt(store.getTopology().coordinators().size())
              : node,
          nowNs);
    }
  }

  private void requestMissingTable(int node, long nowNs) {
    if (!store.listMissingHashes().isEmpty() && !Address.ofCoordinator(node, 0).equals(self)) {
      String hash = selectRandom(store.listMissingHashes());
      nextTableFetchNs = nowNs + FETCH_TIMEOUT_NS;
      network.send(
          Address.ofCoordinator(node, 0),
          new ConfigMessage(
              ConfigMessage.Kind.TABLE_REQUEST, out -> out.writeString(hash).writeString(token)));
    }
  }

  private String getText(Address.Role role) {
    ConfigRecord full = store.getRecord();
    if (!full.toVersion().equals(textVersion)) {
      textVersion = full.toVersion();
      textsByRole.clear();
    }
    return textsByRole.computeIfAbsent(
        role,
        unused ->
            (role == Address.Role.VENUE ? full.withConfig(full.config().withoutPolicy()) : full)
                .formatText());
  }

  private long getNextRoundNs() {
    if (self.role() == Address.Role.VENUE) {
      return lastRoundNs + VENUE_POLL_INTERVAL_NS;
    }
    return Math.max(lastRoundNs + RETRY_INTERVAL_NS, lease.getRenewedNs() + POLL_INTERVAL_NS);
  }

  /** The number of targets does not grow with the size of the cluster. */
  private Set<Integer> selectTargets() {
    Topology topology = store.getTopology();
    Set<Integer> targets = new TreeSet<>();
    targets.add(selectRandom(topology.shards().get(ConfigLog.HOST_SHARD).nodes()));
    boolean needsLease = self.role() != Address.Role.VENUE;
    boolean isRetry = (needsLease ? lease.getRenewedNs() : lastReplyNs) < lastRoundNs;
    if (isRetry) {
      // The known placement may name only nodes that are gone.
      targets.add(random.nextInt(topology.coordinators().size()));
    }
    if (needsLease) {
      targets.addAll(lease.getGrantingNodes());
    }
    if (needsLease && isRetry) {
      targets.addAll(selectRandom(topology.shards()).nodes());
      if (self.role() == Address.Role.COORDINATOR) {
        listShardsOf(self.index()).forEach(targets::addAll);
      }
    }
    return targets;
  }

  private <T> T selectRandom(List<T> values) {
    return values.get(random.nextInt(values.size()));
  }

  private void sendPoll(int node, boolean requestsText, long nowNs) {
    network.send(
        Address.ofCoordinator(node, 0),
        new ConfigMessage(
            ConfigMessage.Kind.POLL, new ConfigPoll(nonce, nowNs, requestsText, token)));
  }

  private void recordReply(int node, long polledNs, boolean isNodeCaughtUp) {
    lease.recordReply(node, polledNs, isNodeCaughtUp);
    listShardsOf(node).forEach(lease::renewFromShard);
    store.extendLease(lease.getExpiryNs());
  }

  /** Returns the node list of each shard that {@code node} hosts. */
  private Stream<List<Integer>> listShardsOf(int node) {
    return store.getTopology().shards().stream()
        .map(ShardPlacement::nodes)
        .filter(nodes -> nodes.contains(node))
        .distinct();
  }

  private void adoptText(int node, String text) {
    ConfigRecord received =
        ConfigRecord.parseText("the config of " + NameFormat.COORDINATOR.format(node), text);
    List<String> expected = FixedSettings.formatImmutableSettings(received.config());
    List<String> actual = FixedSettings.formatImmutableSettings(store.getConfig());
    if (!actual.equals(expected)) {
      LOG.error("this process has the settings {}, but C{} has {}", actual, node, expected);
    } else if (self.role() != Address.Role.COORDINATOR
        || self.index() < received.config().coordinators().size()) {
      // A new node waits for a revision that lists it.
      store.adoptIfNewer(received);
      nextFetchNs = 0;
    }
  }
}
