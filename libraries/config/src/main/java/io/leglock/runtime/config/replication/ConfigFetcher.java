package io.leglock.runtime.config.replication;

import io.leglock.protocol.actor.Address;
import io.leglock.protocol.group.NameFormat;
import io.leglock.protocol.market.MarketTable;
import io.leglock.protocol.message.ConfigMessage;
import io.leglock.runtime.config.FixedSettings;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Fetches the later config that a node has reported, and the market tables that it names. */
public final class ConfigFetcher {
  private static final Logger LOG = LoggerFactory.getLogger(ConfigFetcher.class);
  private static final long FETCH_TIMEOUT_NS = TimeUnit.MILLISECONDS.toNanos(500);

  private final ConfigContext context;
  private final ConfigStore store;
  private final EditFollower editFollower;
  private final Map<Integer, ConfigVersion> divergedVersionsByNode = new HashMap<>();
  private long nextFetchNs;
  private long nextTableFetchNs;

  ConfigFetcher(ConfigContext context) {
    this.context = context;
    store = context.store();
    editFollower = new EditFollower(store);
  }

  /** Returns whether {@code version} was fetched, and is neither an ancestor nor a successor. */
  public boolean isDiverged(ConfigVersion version) {
    return divergedVersionsByNode.containsValue(version);
  }

  public void fetchIfUnknown(int node, ConfigVersion version, long nowNs) {
    if (!store.getRecord().containsVersion(version) && !isDiverged(version)) {
      requestText(node, nowNs);
    }
  }

  void onReply(int node, ConfigPoll.Reply reply, long nowNs) {
    if (!reply.text().isEmpty() && !store.getRecord().containsVersion(reply.version())) {
      adoptRecord(node, parseText(node, reply.text()));
    }
    if (!context.isNode() && editFollower.hasNewEdit(node, reply)) {
      if (reply.text().isEmpty()) {
        requestText(node, nowNs);
      } else {
        editFollower.adoptEdit(node, parseText(node, reply.text()).config());
      }
    }
    if (!reply.isReceiverRemoved()) {
      fetchIfUnknown(node, reply.version(), nowNs);
    }
    if (nowNs >= nextTableFetchNs) {
      // The node that answers first may lack the table too.
      requestMissingTable(
          reply.text().isEmpty() && context.random().nextBoolean()
              ? context.selectRandomNode()
              : node,
          nowNs);
    }
  }

  /** Adopts only a descendant config in which {@code node}, which this one lacks, is a member. */
  void onUnlistedReply(int node, ConfigPoll.Reply reply) {
    if (!reply.text().isEmpty()) {
      ConfigRecord received = parseText(node, reply.text());
      if (node < received.config().coordinators().size()
          && !received.transition().removedNodes().contains(node)) {
        adoptRecord(node, received);
      }
    }
  }

  void onTable(int node, MarketTable table, long nowNs) {
    if (store.listMissingHashes().contains(table.getHash())) {
      store.addMissingTable(table);
      requestMissingTable(node, nowNs);
    }
  }

  private void requestText(int node, long nowNs) {
    if (nowNs >= nextFetchNs) {
      nextFetchNs = nowNs + FETCH_TIMEOUT_NS;
      context.sendPoll(Address.ofCoordinator(node, 0), /* requestsText= */ true, nowNs);
    }
  }

  private void requestMissingTable(int node, long nowNs) {
    if (!store.listMissingHashes().isEmpty() && !context.isSelf(node)) {
      String hash = context.selectRandom(store.listMissingHashes());
      nextTableFetchNs = nowNs + FETCH_TIMEOUT_NS;
      context
          .network()
          .send(
              Address.ofCoordinator(node, 0),
              new ConfigMessage(
                  ConfigMessage.Kind.TABLE_REQUEST,
                  out -> out.writeString(hash).writeString(context.token())));
    }
  }

  private static ConfigRecord parseText(int node, String text) {
    return ConfigRecord.parseText("the config of " + NameFormat.COORDINATOR.format(node), text);
  }

  private void adoptRecord(int node, ConfigRecord received) {
    List<String> expected = FixedSettings.formatImmutableSettings(received.config());
    List<String> actual = FixedSettings.formatImmutableSettings(store.getConfig());
    if (!actual.equals(expected)) {
      LOG.error("this process has the settings {}, but C{} has {}", actual, node, expected);
      return;
    }
    // A new node waits for a revision that lists it.
    boolean isListed =
        !context.isNode() || context.self().index() < received.config().coordinators().size();
    if (!isListed || !received.isDescendantOf(store.getRecord())) {
      divergedVersionsByNode.put(node, received.toVersion());
    } else if (store.adoptIfNewer(received)) {
      nextFetchNs = 0;
    }
  }
}
