package io.leglock.configlog;

import io.leglock.client.RequestFailedException;
import io.leglock.consensus.raft.RaftReplicaHost;
import io.leglock.protocol.actor.Address;
import io.leglock.protocol.cluster.ConfigRead;
import io.leglock.protocol.codec.Decoder;
import io.leglock.protocol.group.NameFormat;
import io.leglock.protocol.message.ConfigMessage;
import io.leglock.protocol.message.replica.ConsensusMessage;
import io.leglock.protocol.metrics.Metrics;
import io.leglock.runtime.config.ClusterConfig;
import io.leglock.runtime.config.replication.ConfigActor;
import io.leglock.runtime.config.replication.ConfigChange;
import io.leglock.runtime.config.replication.ConfigContext;
import io.leglock.runtime.config.replication.ConfigFetcher;
import io.leglock.runtime.config.replication.ConfigLease;
import io.leglock.runtime.config.replication.ConfigPoll;
import io.leglock.runtime.config.replication.ConfigServer;
import io.leglock.runtime.config.replication.ConfigStore;
import io.leglock.runtime.config.replication.ConfigVersion;
import io.leglock.runtime.config.replication.ReportedConfigVersion;
import io.leglock.storage.log.DurableLog;
import java.time.InstantSource;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/**
 * The parts of a {@link ConfigActor} that only a coordinator node has. It answers polls, and keeps
 * each {@link ReportedConfigVersion} of a poll or a reply, which thereby spreads among the nodes.
 */
public final class ConfigNode implements ConfigServer {
  private static final long STATUS_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(50);

  private static final int MAX_WAITING_POLL_COUNT = 4_096;

  final ConfigLog log;

  private final ConfigPublisher publisher;
  private final Metrics metrics;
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

  private ConfigNode(
      ConfigContext context,
      ConfigLease lease,
      ConfigFetcher fetcher,
      NodeShards shards,
      DurableLog durableLog,
      Metrics metrics,
      InstantSource clock,
      long nowNs) {
    this.metrics = metrics;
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

  /** Creates the node's part of {@code actor}, on the actor's thread. */
  public static ConfigNode addToActor(
      ConfigActor actor,
      NodeShards shards,
      DurableLog durableLog,
      Metrics metrics,
      InstantSource clock,
      long nowNs) {
    return actor.addServer(
        (context, lease, fetcher) ->
            new ConfigNode(context, lease, fetcher, shards, durableLog, metrics, clock, nowNs));
  }

  /**
   * Validates {@code next} on the calling thread, and logs it.
   *
   * @throws RequestFailedException if this node does not lead the config log
   */
  public CompletableFuture<ConfigChange> proposeChange(String token, ClusterConfig next) {
    ChangeValidator validator = log.createValidator(token);
    return validator
        .findEarlierChange(next)
        .map(CompletableFuture::completedFuture)
        .orElseGet(() -> log.appendChange(validator, validator.createEntry(token, next)));
  }

  /** Returns the config log's replicas. */
  public RaftReplicaHost getReplicaHost() {
    return log.host;
  }

  /** Receives a read of a shard that this node leads. */
  public void onShardRead(ConfigRead read, long nowNs) {
    shardVersions.onRead(read, nowNs);
    moveTracker.onRead(read);
  }

  @Override
  public void answerPoll(Address sender, ConfigPoll poll, long nowNs) {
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

  @Override
  public void answerRemovedNodePoll(Address sender, ConfigPoll poll) {
    sendReply(sender, poll, /* leaseNs= */ 0, /* isRemoved= */ true, "");
  }

  @Override
  public void answerTableRequest(Address sender, Decoder in) {
    publisher.answerTableRequest(sender, in.readString(), in.readString());
  }

  @Override
  public void onConsensusMessage(Address sender, Decoder in, long nowNs) {
    log.onConsensusMessage(sender, ConsensusMessage.decode(in), nowNs);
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

  @Override
  public void onReply(int node, ConfigPoll.Reply reply) {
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

  @Override
  public long poll(long nowNs) {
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
    metrics.getGauge("config_log_moving").set(log.isMoving() ? 1 : 0);
    return deadlineNs;
  }
}
