package io.leglock.configlog;

import io.leglock.client.RequestFailedException;
import io.leglock.consensus.raft.RaftReplicaHost;
import io.leglock.protocol.access.Grant;
import io.leglock.protocol.actor.Address;
import io.leglock.protocol.actor.Network;
import io.leglock.protocol.cluster.ShardPlacement;
import io.leglock.protocol.cluster.ShardStatus;
import io.leglock.protocol.message.ConfigMessage;
import io.leglock.protocol.message.client.ErrorCode;
import io.leglock.protocol.message.replica.ConsensusMessage;
import io.leglock.protocol.metrics.Metrics;
import io.leglock.runtime.config.ClusterConfig;
import io.leglock.runtime.config.replication.ConfigChange;
import io.leglock.runtime.config.replication.ConfigContext;
import io.leglock.runtime.config.replication.ConfigRecord;
import io.leglock.runtime.config.replication.ConfigStore;
import io.leglock.runtime.config.replication.ConfigVersion;
import io.leglock.storage.log.DurableLog;
import java.time.InstantSource;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * This node's part of the Raft group that orders config changes. The leader validates a change
 * before it logs it, and adopts it once it is committed. All other processes then get it through
 * their {@link ConfigFetcher}.
 */
final class ConfigLog {
  private static final String SPARE_AUTHOR = "(spare)";

  private record UpdateKey(ConfigVersion version, boolean commitsFile) {}

  private record Update(UpdateKey key, ConfigRecord next, ConfigEntry entry) {}

  private final int node;
  private final ConfigStore store;
  private final MoveTracker moveTracker;
  private final VenueReports venueReports;
  final RaftReplicaHost host;
  private final InstantSource clock;
  private @Nullable ConfigStateMachine machine;

  /** Formatting a large config can cost the leadership, so the next term reuses the result. */
  private @Nullable Update lastUpdate;

  ConfigLog(
      ConfigContext context,
      MoveTracker moveTracker,
      VenueReports venueReports,
      DurableLog durableLog,
      InstantSource clock,
      long nowNs) {
    node = context.self().index();
    store = context.store();
    this.moveTracker = moveTracker;
    this.venueReports = venueReports;
    this.clock = clock;
    Network consensusNetwork =
        (receiver, message) -> {
          // The replica of an earlier generation stays open until the process ends.
          ConsensusMessage record = (ConsensusMessage) message.toRecord();
          if (record.shard() == store.getRecord().logGeneration()) {
            context
                .network()
                .send(receiver, new ConfigMessage(ConfigMessage.Kind.CONSENSUS, record));
          }
        };
    // The process's Raft metrics count only the shards' events.
    host =
        new RaftReplicaHost(
            context.self(), durableLog, consensusNetwork, context.random(), new Metrics(), nowNs);
  }

  void onConsensusMessage(Address sender, ConsensusMessage message, long nowNs) {
    if (message.shard() == store.getRecord().logGeneration()) {
      host.onMessage(sender, message, nowNs);
    }
  }

  long poll(long nowNs) {
    if (store.isCaughtUp() || store.getVersion().isCommitted()) {
      applyPlacement();
    }
    if (machine != null && machine.isIdleLeader() && isConfirmed()) {
      if (!store.getTransition().isFinished()) {
        moveTracker.finishMovesIfPlaced(machine.replica.getStatus(), nowNs);
      }
      updateLog(machine);
    }
    return host.poll(nowNs);
  }

  private boolean isConfirmed() {
    return store.isCaughtUp() && !store.isAwaitingVenues();
  }

  @Nullable ShardStatus findStatus() {
    return machine == null || machine.replica.isRemoved() ? null : machine.replica.getStatus();
  }

  /** Returns whether this node's replica has other committed voters than the placement. */
  boolean isMoving() {
    return machine != null
        && !machine.replica.isRemoved()
        && !Set.copyOf(machine.replica.getStatus().votingNodes())
            .equals(Set.copyOf(store.getTopology().shards().get(ConfigRecord.LOG_SHARD).nodes()));
  }

  /**
   * Refills a log that is behind the store, and commits the edited settings of this node's file.
   */
  private void updateLog(ConfigStateMachine leader) {
    ConfigRecord logged = leader.findLastRecord();
    ConfigRecord current = store.getRecord();
    boolean isEdited =
        store.findUneditedConfig().isPresent()
            && (logged == null || !logged.config().equals(current.config()));
    boolean isOutdated = logged == null || isEdited || current.isDescendantOf(logged);
    if (!isOutdated) {
      lastUpdate = null;
      return;
    }
    boolean commitsFile = current.history().isEmpty() ? logged == null : isEdited;
    UpdateKey key = new UpdateKey(current.toVersion(), commitsFile);
    if (lastUpdate == null || !lastUpdate.key().equals(key)) {
      ConfigRecord next = commitsFile ? createFileRevision(current) : current;
      lastUpdate = new Update(key, next, ConfigEntry.of(next));
    }
    if (store.findMissingVersion(lastUpdate.next()).isEmpty()) {
      var unused = leader.appendEntry(lastUpdate.entry().encodeBytes());
    }
  }

  private ConfigRecord createFileRevision(ConfigRecord current) {
    ClusterConfig next = current.config();
    String description = "initial config";
    if (!current.history().isEmpty()) {
      next = next.withRevision(next.revision() + 1);
      description =
          ConfigDiff.describeChanges(store.findUneditedConfig().orElseThrow(), next, List.of());
    }
    return current.createSuccessor(next, ConfigChange.FILE_AUTHOR, description, clock.instant());
  }

  /** Throws {@link RequestFailedException} if this node does not lead, or the token is wrong. */
  ChangeValidator createValidator(String token) {
    requireLeader();
    return new ChangeValidator(
        store.getRecord(),
        store.getMarkets(),
        store.getMarketStore(),
        venueReports.findVenueThatBlocksNames(clock.millis()),
        store.findMissingTableReason(),
        authorizeToken(token).name(),
        clock.instant());
  }

  /** Logs the {@code entry} of {@code validator}, unless another change has come first. */
  CompletableFuture<ConfigChange> appendChange(ChangeValidator validator, byte[] entry) {
    ConfigStateMachine leader = requireLeader();
    if (!validator.parent().toVersion().equals(store.getVersion())) {
      // This is no conflict yet, since the other change may be an earlier attempt of this one.
      throw new RequestFailedException(ErrorCode.NO_QUORUM, "the config changed during validation");
    }
    return leader.appendEntry(entry);
  }

  /** Logs a result of {@link SparePlanner}, if this node leads and has no other change to log. */
  void proposeReplacement(ClusterConfig next) {
    ConfigStateMachine leader = findWritableLeader();
    if (leader != null && store.findUneditedConfig().isEmpty()) {
      ConfigRecord current = store.getRecord();
      String description = ConfigDiff.describeChanges(current.config(), next, List.of());
      ConfigRecord successor =
          current.createSuccessor(next, SPARE_AUTHOR, description, clock.instant());
      var unused = leader.appendEntry(ConfigEntry.of(successor).encodeBytes());
    }
  }

  CompletableFuture<List<ConfigChange>> listChanges(String token) {
    ConfigStateMachine leader = requireLeader();
    authorizeToken(token);
    return leader.confirmLeadership().thenApply(unused -> store.getRecord().history());
  }

  private @Nullable ConfigStateMachine findWritableLeader() {
    ConfigStateMachine leader = machine;
    ConfigRecord logged = leader != null && leader.isIdleLeader() ? leader.findLastRecord() : null;
    return logged != null
            && logged.toVersion().equals(store.getVersion())
            && isConfirmed()
            && store.findRollbackReason().isEmpty()
        ? leader
        : null;
  }

  private ConfigStateMachine requireLeader() {
    ConfigStateMachine leader = findWritableLeader();
    if (leader != null) {
      return leader;
    }
    Optional<String> rollbackReason = store.findRollbackReason();
    if (rollbackReason.isPresent()) {
      throw new RequestFailedException(ErrorCode.NO_QUORUM, rollbackReason.get());
    }
    String requirement =
        ", which needs a majority of "
            + String.join(", ", store.getConfig().shards().get(ConfigRecord.LOG_SHARD).nodes());
    ShardStatus status = findStatus();
    if (status == null || (status.leaderNode() >= 0 && status.leaderNode() != node)) {
      throw new NotConfigLeaderException("the node does not lead the config log" + requirement);
    }
    throw new RequestFailedException(
        ErrorCode.NO_QUORUM, "the node cannot write to the config log" + requirement);
  }

  private Grant authorizeToken(String token) {
    Grant grant = store.getPolicy().findGrant(token);
    if (grant == null || !grant.admin()) {
      throw new RequestFailedException(ErrorCode.FORBIDDEN, "the token is not an admin token");
    }
    return grant;
  }

  private void applyPlacement() {
    List<Integer> nodes = store.getTopology().shards().get(ConfigRecord.LOG_SHARD).nodes();
    int generation = store.getRecord().logGeneration();
    if (machine != null && machine.generation != generation) {
      machine = null;
    }
    if (machine != null && !machine.replica.isRemoved()) {
      // The log has no archive to copy, and could otherwise depend on a node that never votes in
      // the shard.
      ShardStatus status = machine.replica.getStatus();
      boolean awaitsShard =
          status.leaderNode() == node && !moveTracker.isPlaced(ConfigRecord.LOG_SHARD);
      machine.replica.setDesiredNodes(awaitsShard ? status.votingNodes() : nodes);
      return;
    }
    ShardPlacement placement = new ShardPlacement(store.getRecord().findInitialLogNodes(), nodes);
    if (nodes.contains(node)
        || (machine == null && host.listStoredShards().contains(generation))
        || (placement.initialNodes().contains(node) && !host.isRemovedFrom(generation))) {
      machine = new ConfigStateMachine(store, host, placement);
    }
  }
}
