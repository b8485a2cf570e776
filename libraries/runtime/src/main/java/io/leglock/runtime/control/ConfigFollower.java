package io.leglock.runtime.control;

import io.leglock.protocol.access.Grant;
import io.leglock.protocol.actor.Address;
import io.leglock.protocol.actor.Network;
import io.leglock.protocol.cluster.ShardPlacement;
import io.leglock.protocol.cluster.Topology;
import io.leglock.protocol.group.NameFormat;
import io.leglock.protocol.market.MarketTable;
import io.leglock.protocol.message.ConfigMessage;
import io.leglock.runtime.config.FixedSettings;
import java.util.BitSet;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalInt;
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
 * replies. Polls and replies also spread each {@link ConfigEvidence} among the nodes.
 */
final class ConfigFollower {
  private static final Logger LOG = LoggerFactory.getLogger(ConfigFollower.class);
  private static final long POLL_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(250);
  private static final long RETRY_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(25);
  private static final long VENUE_POLL_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(500);
  private static final long VENUE_RETRY_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(100);
  private static final long FETCH_TIMEOUT_NS = TimeUnit.MILLISECONDS.toNanos(500);

  private final Address self;
  private final String token;
  private final ConfigStore store;
  private final Network network;
  private final Random random;
  private final long nonce;
  private final ConfigLease lease = new ConfigLease();

  /** Also counts the replies with a diverged version. It permits only the admin routes. */
  private final ConfigLease contactLease = new ConfigLease();

  /** The fetched versions that are neither an ancestor nor a successor of this process's. */
  private final Map<Integer, ConfigVersion> divergedVersionsByNode = new HashMap<>();

  final MoveProgress moveProgress;

  /** The nodes that have reported the finished moves of a version. */
  private final Map<Integer, ConfigVersion> finishedVersionsByNode = new HashMap<>();

  private final VenueReports venueReports;
  private final EditFollower editFollower;
  private final Map<Integer, ConfigVersion> versionsByNode = new HashMap<>();

  /** Formatting is costly, and any venue can ask for it. */
  private final Map<Address.Role, String> textsByRole = new EnumMap<>(Address.Role.class);

  private @Nullable ConfigVersion textVersion;
  private @Nullable Moves textMoves;
  private long lastRoundNs;
  private boolean isAwaitingVenues;
  private long nextVenuePollNs;
  private long nextAnnouncementNs;
  private long nextFetchNs;
  private long nextTableFetchNs;

  ConfigFollower(
      Address self, String token, ConfigStore store, Network network, Random random, long nowNs) {
    this.self = self;
    this.token = token;
    this.store = store;
    this.network = network;
    this.random = random;
    nonce = random.nextLong();
    venueReports = new VenueReports(nowNs);
    editFollower = new EditFollower(store);
    moveProgress = new MoveProgress(store);
    isAwaitingVenues = isNode();
  }

  /** Returns whether a quorum has reported no newer config since this process started. */
  boolean isCaughtUp() {
    return lease.isCaughtUp();
  }

  /** Returns whether this node is caught up, and has waited for the venues' reports. */
  boolean isConfirmed() {
    return isCaughtUp() && !isAwaitingVenues;
  }

  OptionalInt findUnverifiedVenue() {
    return venueReports.listUnverifiedVenues(store.getTopology().catalog()).findFirst();
  }

  /** Returns whether {@code node} has reported this process's config. */
  boolean hasCurrentConfig(int node) {
    return node == self.index() || store.getVersion().equals(versionsByNode.get(node));
  }

  /** Returns whether {@code node} has reported this process's config, with finished moves. */
  boolean hasFinishedMoves(int node) {
    return node == self.index()
        ? store.getMoves().isFinished()
        : store.getVersion().equals(finishedVersionsByNode.get(node));
  }

  /** Starts a round of polls if one is due, and returns the time of the next. */
  long poll(long nowNs) {
    isAwaitingVenues =
        isAwaitingVenues && venueReports.isWaiting(store.getTopology().catalog(), nowNs);
    if (nowNs >= getNextRoundNs()) {
      if (isAwaitingVenues && nowNs >= nextVenuePollNs) {
        pollUnverifiedVenues(nowNs);
      }
      for (int node : selectTargets()) {
        if (Address.ofCoordinator(node, 0).equals(self)) {
          recordReply(node, nowNs, isCaughtUp());
        } else {
          sendPoll(Address.ofCoordinator(node, 0), false, nowNs);
        }
      }
      if (isNode() && nowNs >= nextAnnouncementNs) {
        announceVersion(nowNs);
      }
      lastRoundNs = nowNs;
    }
    return getNextRoundNs();
  }

  /**
   * Polls a venue, a peer and a node without replicas. One that has missed the replacement of every
   * node that it knows can fetch the config only on a connection that another node has opened.
   */
  private void announceVersion(long nowNs) {
    nextAnnouncementNs = nowNs + POLL_INTERVAL_NS;
    Topology topology = store.getTopology();
    Set<Integer> peers = new TreeSet<>();
    listShardsOf(self.index()).forEach(peers::addAll);
    if (peers.isEmpty()) {
      return;
    }
    sendPoll(Address.ofVenue(random.nextInt(topology.venues().size())), false, nowNs);
    Set<Integer> targets = new TreeSet<>(Set.of(selectRandom(List.copyOf(peers))));
    int other = random.nextInt(topology.coordinators().size());
    if (!store.getConfig().coordinators().get(other).drained()
        && listShardsOf(other).findAny().isEmpty()) {
      targets.add(other);
    }
    targets.remove(self.index());
    targets.forEach(node -> sendPoll(Address.ofCoordinator(node, 0), false, nowNs));
  }

  /** Asks a node that this process's config lacks for its config, and tells it nothing else. */
  void onUnlistedPoll(int node, ConfigPoll poll, long nowNs) {
    ConfigVersion version = poll.evidence().version();
    if (!store.getRecord().containsVersion(version)
        && !divergedVersionsByNode.containsValue(version)) {
      requestText(node, nowNs);
    }
  }

  /** Adopts only a descendant config in which {@code node} is a member. */
  void onUnlistedReply(int node, ConfigPoll.Reply reply) {
    if (reply.nonce() == nonce && !reply.text().isEmpty()) {
      ConfigRecord received = parseText(node, reply.text());
      if (node < received.config().coordinators().size()
          && !received.moves().departedNodes().contains(node)) {
        adoptRecord(node, received);
      }
    }
  }

  /**
   * Tells a departed node that it has left, and takes only its own version from it.
   *
   * @param isAwaited whether the node gets the config instead, since revocations wait until it has
   *     stored that its former placement grants no lease
   */
  void answerDepartedPoll(Address sender, ConfigPoll poll, boolean isAwaited) {
    ConfigVersion version = poll.evidence().version();
    if (poll.hasVersionOf(sender.index())) {
      recordVersion(sender.index(), version, poll.placedGroups());
    }
    String text = isAwaited && poll.requestsText() ? getText(sender.role(), version) : "";
    sendReply(sender, poll, /* isDeparted= */ !isAwaited, text);
  }

  private void recordVersion(int node, ConfigVersion version, BitSet placedGroups) {
    versionsByNode.put(node, version);
    if (moveProgress.isFinished(version, placedGroups)) {
      finishedVersionsByNode.put(node, version);
    }
  }

  private void requestText(int node, long nowNs) {
    if (nowNs >= nextFetchNs) {
      nextFetchNs = nowNs + FETCH_TIMEOUT_NS;
      sendPoll(Address.ofCoordinator(node, 0), true, nowNs);
    }
  }

  /** A venue's own next poll may be late, or go to a node that this one cannot reach. */
  private void pollUnverifiedVenues(long nowNs) {
    nextVenuePollNs = nowNs + VENUE_RETRY_INTERVAL_NS;
    venueReports
        .listUnverifiedVenues(store.getTopology().catalog())
        .forEach(venue -> sendPoll(Address.ofVenue(venue), false, nowNs));
  }

  /** A venue answers a node's poll with one of its own, whose reply also renews its lease. */
  void reportVersion(int node, long nowNs) {
    sendPoll(Address.ofCoordinator(node, 0), false, nowNs);
  }

  void answerPoll(Address sender, ConfigPoll poll, long nowNs) {
    if (sender.role() == Address.Role.CLIENT && !store.getPolicy().mayForward(poll.token())) {
      return;
    }
    ConfigVersion version = poll.evidence().version();
    switch (sender.role()) {
      case COORDINATOR -> {
        store.addEvidence(poll.evidence());
        if (poll.hasVersionOf(sender.index())) {
          recordVersion(sender.index(), version, poll.placedGroups());
          moveProgress.addPeerReport(version, poll.placedGroups());
          if (!store.getRecord().containsVersion(version)
              && !divergedVersionsByNode.containsValue(version)) {
            requestText(sender.index(), nowNs);
          }
        }
      }
      case VENUE -> onVenueReport(sender.index(), version);
      case CLIENT -> store.addEvidence(new ConfigEvidence(describeGateway(poll.token()), version));
    }
    String text = poll.requestsText() ? getText(sender.role(), version) : "";
    sendReply(sender, poll, /* isDeparted= */ false, text);
  }

  private String describeGateway(String gatewayToken) {
    Grant grant = Objects.requireNonNull(store.getPolicy().findGrant(gatewayToken));
    return "the gateway with the token " + grant.name();
  }

  private void sendReply(Address sender, ConfigPoll poll, boolean isDeparted, String text) {
    ConfigPoll.Reply reply =
        new ConfigPoll.Reply(
            poll.nonce(),
            poll.sentNs(),
            store.getVersion(),
            store.getEditChecksum(),
            createEvidence(),
            isCaughtUp(),
            venueReports.getVerifiedVenues(),
            moveProgress.getPlacedGroups(),
            isDeparted,
            text);
    network.send(sender, new ConfigMessage(ConfigMessage.Kind.POLL_REPLY, reply));
  }

  private void onVenueReport(int venue, ConfigVersion version) {
    if (store.getRecord().containsVersion(version)) {
      venueReports.addVenue(venue);
    } else {
      store.addEvidence(new ConfigEvidence(NameFormat.VENUE.format(venue), version));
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
    if (!reply.text().isEmpty() && !store.getRecord().containsVersion(reply.version())) {
      adoptRecord(node, parseText(node, reply.text()));
    }
    moveProgress.addPeerReport(reply.version(), reply.placedGroups());
    if (!isNode() && editFollower.hasNewEdit(node, reply)) {
      if (reply.text().isEmpty()) {
        requestText(node, nowNs);
      } else {
        editFollower.adoptEdit(node, parseText(node, reply.text()).config());
      }
    }
    if (isNode() && !store.getRecord().containsVersion(reply.version())) {
      store.setReportedDeparted(reply.isReceiverDeparted());
    }
    if (isNode()) {
      store.addEvidence(new ConfigEvidence(NameFormat.COORDINATOR.format(node), reply.version()));
      store.addEvidence(reply.evidence());
      recordVersion(node, reply.version(), reply.placedGroups());
    }
    if (store.getRecord().containsVersion(reply.version())) {
      venueReports.addVenues(reply.verifiedVenues());
      if (permitsRenewal(reply)) {
        recordReply(node, reply.sentNs(), reply.isCaughtUp());
      }
    } else if (divergedVersionsByNode.containsValue(reply.version())) {
      recordContact(node, reply.sentNs(), reply.isCaughtUp());
    } else if (!reply.isReceiverDeparted()) {
      requestText(node, nowNs);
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

  /** A node keeps the evidence of a reply, which then withholds its lease. The others do not. */
  private boolean permitsRenewal(ConfigPoll.Reply reply) {
    return switch (self.role()) {
      case COORDINATOR -> true;
      case CLIENT -> store.getRecord().containsVersion(reply.evidence().version());
      case VENUE -> reply.version().equals(store.getVersion());
    };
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

  private String getText(Address.Role role, ConfigVersion receiverVersion) {
    ConfigRecord full = store.getRecord();
    if (!full.toVersion().equals(textVersion) || !full.moves().equals(textMoves)) {
      textVersion = full.toVersion();
      textMoves = full.moves();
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

  private long getNextRoundNs() {
    boolean isVenue = self.role() == Address.Role.VENUE;
    long retryNs = lastRoundNs + (isVenue ? VENUE_RETRY_INTERVAL_NS : RETRY_INTERVAL_NS);
    long renewalNs = lease.getRenewedNs() + (isVenue ? VENUE_POLL_INTERVAL_NS : POLL_INTERVAL_NS);
    if (store.isReportedDeparted()) {
      return lastRoundNs + POLL_INTERVAL_NS;
    }
    return store.isLeaseWithheld() ? retryNs : Math.max(retryNs, renewalNs);
  }

  /** The number of targets does not grow with the size of the cluster. */
  private Set<Integer> selectTargets() {
    Topology topology = store.getTopology();
    Set<Integer> targets = new TreeSet<>(lease.getGrantingNodes());
    targets.add(selectRandom(topology.shards().get(ConfigLog.HOST_SHARD).nodes()));
    if (lease.getRenewedNs() < lastRoundNs || store.isLeaseWithheld()) {
      // The known placement may name only nodes that are gone.
      targets.add(random.nextInt(topology.coordinators().size()));
      if (self.role() != Address.Role.VENUE) {
        targets.addAll(selectRandom(listNodeSets().toList()));
      }
      if (isNode()) {
        listShardsOf(self.index()).forEach(targets::addAll);
      }
    }
    targets.removeIf(node -> store.isRefused(node) && !(isNode() && node == self.index()));
    return targets;
  }

  private <T> T selectRandom(List<T> values) {
    return values.get(random.nextInt(values.size()));
  }

  private void sendPoll(Address receiver, boolean requestsText, long nowNs) {
    network.send(
        receiver,
        new ConfigMessage(
            ConfigMessage.Kind.POLL,
            new ConfigPoll(
                nonce,
                nowNs,
                requestsText,
                token,
                createEvidence(),
                moveProgress.getPlacedGroups())));
  }

  private ConfigEvidence createEvidence() {
    return store
        .findMissingEvidence()
        .orElseGet(
            () ->
                new ConfigEvidence(
                    isNode() ? NameFormat.COORDINATOR.format(self.index()) : "",
                    store.getVersion()));
  }

  private boolean isNode() {
    return self.role() == Address.Role.COORDINATOR;
  }

  private void recordReply(int node, long polledNs, boolean isNodeCaughtUp) {
    if (self.role() == Address.Role.VENUE) {
      lease.renewForVenue(polledNs);
    } else {
      recordContact(node, polledNs, isNodeCaughtUp);
      lease.recordReply(node, polledNs, isNodeCaughtUp);
      listShardsOf(node).forEach(lease::renewFromShard);
    }
    store.setQuorumExpiry(lease.getExpiryNs());
    if (!isAwaitingVenues) {
      store.extendLease(lease.getExpiryNs());
    }
  }

  private void recordContact(int node, long polledNs, boolean isNodeCaughtUp) {
    contactLease.recordReply(node, polledNs, isNodeCaughtUp);
    listShardsOf(node).forEach(contactLease::renewFromShard);
    store.setContactExpiry(contactLease.getExpiryNs());
  }

  /** Returns each desired or former placement that has {@code node}. */
  private Stream<List<Integer>> listShardsOf(int node) {
    return listNodeSets().filter(nodes -> nodes.contains(node)).distinct();
  }

  private Stream<List<Integer>> listNodeSets() {
    return Stream.concat(
        store.getTopology().shards().stream().map(ShardPlacement::nodes),
        store.getMoves().formerPlacements().stream().map(Moves.FormerPlacement::nodes));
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
    boolean isListed = !isNode() || self.index() < received.config().coordinators().size();
    if (!isListed || !received.isDescendantOf(store.getRecord())) {
      divergedVersionsByNode.put(node, received.toVersion());
    } else if (store.adoptIfNewer(received)) {
      nextFetchNs = 0;
    }
  }
}
