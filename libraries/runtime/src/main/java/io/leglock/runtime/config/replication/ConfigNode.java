package io.leglock.runtime.config.replication;

import io.leglock.protocol.actor.Address;
import io.leglock.protocol.cluster.ConfigRead;
import io.leglock.protocol.group.NameFormat;
import io.leglock.protocol.message.ConfigMessage;
import io.leglock.storage.log.DurableLog;
import java.time.InstantSource;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/**
 * The parts of a {@link ConfigActor} that only a coordinator node has. It answers polls, and keeps
 * each {@link ReportedConfigVersion} of a poll or a reply, which thereby spreads among the nodes.
 */
final class ConfigNode {
  private static final long STATUS_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(50);

  private static final int MAX_WAITING_POLL_COUNT = 4_096;

  final ConfigLog log;
  final ConfigPublisher publisher;

  private final ConfigContext context;
  private final ConfigStore store;
  private final ConfigLease lease;
  private final ConfigFetcher fetcher;
  private final NodeShards shards;
  private final ShardVersions shardVersions;
  private final MoveTracker moveTracker;
  private final VenueReports venueReports;
  private final RecoveryAccess recoveryAccess;
  private final SilenceDetector silenceDetector;

  /**
   * The polls that got no lease. They are answered again once there is one, which saves a retry.
   */
  private final Map<Address, ConfigPoll> waitingPollsBySender = new LinkedHashMap<>();

  private long nextStatusNs;
  private boolean isPlacementConfirmed;

  ConfigNode(
      ConfigContext context,
      ConfigLease lease,
      ConfigFetcher fetcher,
      NodeShards shards,
      DurableLog durableLog,
      InstantSource clock,
      long nowNs) {
    this.context = context;
    store = context.store();
    this.lease = lease;
    this.fetcher = fetcher;
    this.shards = shards;
    publisher = new ConfigPublisher(context);
    shardVersions = new ShardVersions(context, lease, shards);
    moveTracker = new MoveTracker(context);
    venueReports = new VenueReports(context, nowNs);
    recoveryAccess = new RecoveryAccess(context);
    silenceDetector = new SilenceDetector(context);
    log = new ConfigLog(context, moveTracker, venueReports, durableLog, clock, nowNs);
  }

  void onRead(ConfigRead read, long nowNs) {
    shardVersions.onRead(read, nowNs);
    moveTracker.onRead(read);
  }

  void answerPoll(Address sender, ConfigPoll poll, long nowNs) {
    ConfigVersion version = poll.reported().version();
    switch (sender.role()) {
      case COORDINATOR -> {
        store.addReportedVersion(poll.reported());
        if (poll.hasVersionOf(sender.index())) {
          shardVersions.recordVersion(sender.index(), version);
          fetcher.fetchIfUnknown(sender.index(), version, nowNs);
        }
      }
      case VENUE -> venueReports.addReport(sender.index(), version);
      case CLIENT -> {
        if (!store.getPolicy().mayForward(poll.token())) {
          return;
        }
        String name = Objects.requireNonNull(store.getPolicy().findGrant(poll.token())).name();
        store.addReportedVersion(
            new ReportedConfigVersion("the gateway with the token " + name, version));
      }
    }
    String text = poll.requestsText() ? publisher.getText(sender.role(), version) : "";
    sendReply(sender, poll, lease.getRemainingNs(nowNs), /* isRemoved= */ false, text);
    if (lease.getRemainingNs(nowNs) == 0
        && sender.role() != Address.Role.VENUE
        && waitingPollsBySender.size() < MAX_WAITING_POLL_COUNT) {
      waitingPollsBySender.put(sender, poll);
    }
  }

  /** Tells a removed node that it has left, and takes nothing from it. */
  void answerRemovedNodePoll(Address sender, ConfigPoll poll) {
    sendReply(sender, poll, /* leaseNs= */ 0, /* isRemoved= */ true, "");
  }

  private void sendReply(
      Address sender, ConfigPoll poll, long leaseNs, boolean isRemoved, String text) {
    ConfigPoll.Reply reply =
        new ConfigPoll.Reply(
            poll.nonce(),
            poll.sentNs(),
            store.getVersion(),
            store.getEditChecksum(),
            context.createReportedVersion(),
            leaseNs,
            venueReports.getVerifiedVenues(),
            moveTracker.getPlacedShards(),
            silenceDetector.listSilentNodes(),
            store.getTransition().isFinished(),
            isRemoved,
            text);
    context.network().send(sender, new ConfigMessage(ConfigMessage.Kind.POLL_REPLY, reply));
  }

  void onReply(int node, ConfigPoll.Reply reply) {
    store.addReportedVersion(
        new ReportedConfigVersion(NameFormat.COORDINATOR.format(node), reply.version()));
    store.addReportedVersion(reply.reported());
    shardVersions.recordVersion(node, reply.version());
    moveTracker.onReply(reply);
    silenceDetector.onReply(node, reply);
    boolean isKnown = store.getRecord().containsVersion(reply.version());
    if (isKnown) {
      venueReports.addVenues(reply.verifiedVenues());
    }
    if (!isKnown || reply.version().equals(store.getVersion())) {
      store.setReportedRemoved(reply.isReceiverRemoved());
    }
    if (isKnown || fetcher.isDiverged(reply.version())) {
      recoveryAccess.recordReply(node, reply);
    }
  }

  long poll(long nowNs) {
    venueReports.pollUnverifiedVenues(nowNs);
    publisher.announceVersionIfDue(nowNs);
    long leaseNs = lease.getRemainingNs(nowNs);
    if (leaseNs > 0) {
      waitingPollsBySender.forEach(
          (sender, poll) -> sendReply(sender, poll, leaseNs, /* isRemoved= */ false, ""));
      waitingPollsBySender.clear();
    }
    store.setRecoveryExpiry(recoveryAccess.computeExpiryNs(lease.getExpiryNs(), nowNs));
    if (silenceDetector.pollIfDue(nowNs) && store.isUncontested() && leaseNs > 0) {
      SparePlanner.planReplacement(store.getRecord(), silenceDetector)
          .ifPresent(log::proposeReplacement);
    }
    long deadlineNs = log.poll(nowNs);
    if (!isPlacementConfirmed && store.isUncontested()) {
      isPlacementConfirmed = true;
      shards.confirmPlacement();
    }
    if (nowNs >= nextStatusNs) {
      nextStatusNs = nowNs + STATUS_INTERVAL_NS;
      moveTracker.updateAwaitedNodes(
          Stream.concat(shards.listShardStatuses().stream(), Stream.ofNullable(log.findStatus())));
    }
    return deadlineNs;
  }
}
