package io.leglock.configlog;

import io.leglock.protocol.actor.Address;
import io.leglock.protocol.market.MarketTable;
import io.leglock.protocol.message.ConfigMessage;
import io.leglock.runtime.config.replication.ConfigContext;
import io.leglock.runtime.config.replication.ConfigFollower;
import io.leglock.runtime.config.replication.ConfigRecord;
import io.leglock.runtime.config.replication.ConfigStore;
import io.leglock.runtime.config.replication.ConfigVersion;
import io.leglock.runtime.config.replication.PlacementTransition;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Gives each process the part of a node's config and market tables that its role may know. */
final class ConfigPublisher {
  private final ConfigContext context;
  private final ConfigStore store;

  /** Formatting is costly, and any venue can ask for it. */
  private final Map<Address.Role, String> textsByRole = new EnumMap<>(Address.Role.class);

  private @Nullable ConfigVersion textVersion;
  private @Nullable PlacementTransition textTransition;
  private long nextAnnouncementNs;

  ConfigPublisher(ConfigContext context) {
    this.context = context;
    store = context.store();
  }

  /**
   * Polls a venue, a peer and a node without replicas. One that has missed the replacement of every
   * node that it knows can fetch the config only on a connection that another node has opened.
   */
  void announceVersionIfDue(long nowNs) {
    if (nowNs < nextAnnouncementNs) {
      return;
    }
    nextAnnouncementNs = nowNs + ConfigFollower.POLL_INTERVAL_NS;
    List<Integer> peers = context.listPeers(context.self().index());
    if (peers.isEmpty()) {
      return;
    }
    int venue = context.random().nextInt(store.getTopology().venues().size());
    context.sendPoll(Address.ofVenue(venue), /* requestsText= */ false, nowNs);
    context.pollNode(context.selectRandom(peers), nowNs);
    int other = context.selectRandomNode();
    if (!store.getConfig().coordinators().get(other).drained()
        && context.listPeers(other).isEmpty()) {
      context.pollNode(other, nowNs);
    }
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
          case CLIENT -> store.getPolicy().mayForward(senderToken);
        };
    MarketTable table = store.getMarketStore().findTable(hash);
    if (isAllowed && table != null) {
      context.network().send(sender, new ConfigMessage(ConfigMessage.Kind.TABLE, table.getBytes()));
    }
  }

  String getText(Address.Role role, ConfigVersion receiverVersion) {
    ConfigRecord full = store.getRecord();
    if (!full.toVersion().equals(textVersion) || !full.transition().equals(textTransition)) {
      textVersion = full.toVersion();
      textTransition = full.transition();
      textsByRole.clear();
    }
    return role != Address.Role.COORDINATOR && full.precedesRecentHistory(receiverVersion)
        ? formatText(role, receiverVersion)
        : textsByRole.computeIfAbsent(role, unused -> formatText(role, receiverVersion));
  }

  private String formatText(Address.Role role, ConfigVersion receiverVersion) {
    ConfigRecord full = store.getRecord();
    ConfigRecord visible =
        switch (role) {
          case COORDINATOR -> full;
          case CLIENT -> full.withRecentHistory(receiverVersion);
          case VENUE -> full.withRecentHistory(receiverVersion).withoutPolicy();
        };
    return visible.formatText();
  }
}
