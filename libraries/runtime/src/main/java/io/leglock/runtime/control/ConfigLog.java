package io.leglock.runtime.control;

import io.leglock.client.RequestFailedException;
import io.leglock.consensus.ReplicaHost;
import io.leglock.consensus.raft.RaftReplicaHost;
import io.leglock.protocol.access.Grant;
import io.leglock.protocol.actor.Address;
import io.leglock.protocol.actor.Network;
import io.leglock.protocol.cluster.ShardPlacement;
import io.leglock.protocol.cluster.ShardStatus;
import io.leglock.protocol.group.NameFormat;
import io.leglock.protocol.message.ConfigMessage;
import io.leglock.protocol.message.client.ErrorCode;
import io.leglock.protocol.message.replica.ConsensusMessage;
import io.leglock.protocol.metrics.Metrics;
import io.leglock.runtime.config.ClusterConfig;
import io.leglock.storage.log.DurableLog;
import java.time.InstantSource;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * This node's part of the Raft group that orders config changes. The leader validates a change
 * before it logs it, and adopts it once it is committed. All other processes then get it through
 * their {@link ConfigFollower}.
 */
final class ConfigLog {
  /** The group runs on the nodes of this shard, and moves with it. */
  static final int HOST_SHARD = 0;

  private static final long DEPARTED_POLL_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(250);

  /** Running nodes store the end of a move well within this time. */
  private static final long BLOCKED_DELAY_NS = TimeUnit.SECONDS.toNanos(5);

  private record UpdateKey(
      ConfigVersion version, boolean commitsFile, List<List<Integer>> nodeSets) {}

  private record Update(UpdateKey key, ConfigRecord next, ConfigEntry entry) {}

  private final int node;
  private final ConfigStore store;
  private final ConfigFollower follower;
  private final ReplicaHost host;
  private final InstantSource clock;
  private @Nullable ConfigStateMachine machine;
  private long nextDepartedPollNs;
  private long lastUnblockedNs;

  /** Formatting a large config can cost the leadership, so the next term reuses the result. */
  private @Nullable Update lastUpdate;

  ConfigLog(
      Address self,
      ConfigStore store,
      ConfigFollower follower,
      DurableLog durableLog,
      Network network,
      Random random,
      InstantSource clock,
      long nowNs) {
    node = self.index();
    this.store = store;
    this.follower = follower;
    this.clock = clock;
    lastUnblockedNs = nowNs;
    Network consensusNetwork =
        (receiver, message) -> {
          // The replica of an earlier generation stays open until the process ends.
          ConsensusMessage record = (ConsensusMessage) message.toRecord();
          if (record.shard() == store.getRecord().logGeneration()) {
            network.send(receiver, new ConfigMessage(ConfigMessage.Kind.CONSENSUS, record));
          }
        };
    // The process's Raft metrics count only the shards' events.
    host = new RaftReplicaHost(self, durableLog, consensusNetwork, random, new Metrics(), nowNs);
  }

  void onConsensusMessage(Address sender, ConsensusMessage message, long nowNs) {
    if (message.shard() == store.getRecord().logGeneration()) {
      host.onMessage(sender, message, nowNs);
    }
  }

  long poll(long nowNs) {
    if (nowNs >= nextDepartedPollNs) {
      // The config of a departed node may lack this one.
      nextDepartedPollNs = nowNs + DEPARTED_POLL_INTERVAL_NS;
      store.getMoves().departedNodes().stream()
          .filter(this::isAwaitingNode)
          .forEach(departed -> follower.reportVersion(departed, nowNs));
    }
    if (follower.isCaughtUp() || store.getVersion().isCommitted()) {
      applyPlacement();
    }
    if (machine != null && machine.isIdleLeader() && follower.isConfirmed()) {
      updateLog(machine);
    }
    if (!hasFinishedPlacement()) {
      lastUnblockedNs = nowNs;
    }
    return host.poll(nowNs);
  }

  /** Returns whether this node leads, and a revocation would wait for silent former nodes. */
  boolean isRevocationBlocked(long nowNs) {
    return nowNs - lastUnblockedNs >= BLOCKED_DELAY_NS;
  }

  /** Returns whether this node leads, and its log has a former placement of a finished move. */
  private boolean hasFinishedPlacement() {
    return machine != null
        && machine.isIdleLeader()
        && store.getMoves().isFinished()
        && !machine.listFormerNodeSets().isEmpty();
  }

  @Nullable ShardStatus findStatus() {
    return machine == null || machine.replica.isRemoved() ? null : machine.replica.getStatus();
  }

  /** Returns whether this node's replica has other committed voters than the placement. */
  boolean isMoving() {
    return machine != null
        && !machine.replica.isRemoved()
        && !Set.copyOf(machine.replica.getStatus().votingNodes())
            .equals(Set.copyOf(store.getTopology().shards().get(HOST_SHARD).nodes()));
  }

  /**
   * Refills a log that is behind the store, commits the edited settings of this node's file, and
   * drops the placements that know that their move is finished.
   */
  private void updateLog(ConfigStateMachine leader) {
    ConfigRecord logged = leader.findLastRecord();
    ConfigRecord current = store.getRecord();
    boolean isEdited =
        store.findUneditedConfig().isPresent()
            && (logged == null || !logged.config().equals(current.config()));
    List<List<Integer>> nodeSets =
        Stream.concat(
                leader.listFormerNodeSets().stream()
                    .filter(
                        nodes ->
                            !current.moves().isFinished()
                                || !hasMajority(nodes, follower::hasFinishedMoves)),
                current.moves().listFormerNodeSets().stream())
            .distinct()
            .toList();
    boolean isOutdated =
        logged == null
            || isEdited
            || current.isDescendantOf(logged)
            || !nodeSets.equals(leader.listFormerNodeSets());
    if (!isOutdated) {
      lastUpdate = null;
      return;
    }
    boolean commitsFile = current.history().isEmpty() ? logged == null : isEdited;
    UpdateKey key = new UpdateKey(current.toVersion(), commitsFile, nodeSets);
    if (lastUpdate == null || !lastUpdate.key().equals(key)) {
      ConfigRecord next = commitsFile ? createFileRevision(current) : current;
      lastUpdate = new Update(key, next, ConfigEntry.of(next, nodeSets));
    }
    if (store.findMissingEvidence(lastUpdate.next()).isEmpty()) {
      var unused = leader.appendEntry(lastUpdate.entry().encodeBytes());
    }
  }

  /** A silent node never counts, even if it has departed: it may be partitioned and running. */
  private static boolean hasMajority(List<Integer> nodes, IntPredicate isCounted) {
    return 2 * nodes.stream().filter(isCounted::test).count() > nodes.size();
  }

  /** Returns whether this node leads, and has logged a former placement with {@code member}. */
  boolean isAwaitingNode(int member) {
    return machine != null
        && machine.isIdleLeader()
        && machine.listFormerNodeSets().stream().anyMatch(nodes -> nodes.contains(member));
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
    return new ChangeValidator(
        store.getRecord(),
        store.getMarkets(),
        store.getMarketStore(),
        requireLeader().listFormerNodeSets(),
        follower.findUnverifiedVenue(),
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

  CompletableFuture<List<ConfigChange>> listChanges(String token) {
    ConfigStateMachine leader = requireLeader();
    authorizeToken(token);
    return leader.confirmLeadership().thenApply(unused -> store.getRecord().history());
  }

  /** Returns the node names of each former placement that can grant a lease on an older config. */
  CompletableFuture<List<List<String>>> listFormerPlacements() {
    return listLoggedPlacements(nodes -> !hasMajority(nodes, follower::hasCurrentConfig));
  }

  /** Returns the former placements with {@code member} for which a later revision would wait. */
  CompletableFuture<List<List<String>>> listFormerPlacementsOf(int member) {
    return listLoggedPlacements(nodes -> nodes.contains(member));
  }

  private CompletableFuture<List<List<String>>> listLoggedPlacements(
      Predicate<List<Integer>> isIncluded) {
    ConfigStateMachine leader = requireLeader();
    return leader
        .confirmLeadership()
        .thenApply(
            unused ->
                leader.listFormerNodeSets().stream()
                    .filter(isIncluded)
                    .map(nodes -> nodes.stream().map(NameFormat.COORDINATOR::format).toList())
                    .toList());
  }

  private ConfigStateMachine requireLeader() {
    Optional<String> rollbackReason = store.findRollbackReason();
    ConfigStateMachine leader = machine;
    if (rollbackReason.isEmpty() && leader != null && leader.isIdleLeader()) {
      ConfigRecord logged = leader.findLastRecord();
      if (follower.isConfirmed()
          && logged != null
          && logged.toVersion().equals(store.getVersion())) {
        return leader;
      }
    }
    if (rollbackReason.isPresent()) {
      throw new RequestFailedException(ErrorCode.NO_QUORUM, rollbackReason.get());
    }
    String requirement =
        ", which needs a majority of "
            + String.join(", ", store.getConfig().shards().get(HOST_SHARD).nodes());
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
    List<Integer> nodes = store.getTopology().shards().get(HOST_SHARD).nodes();
    int generation = store.getRecord().logGeneration();
    if (machine != null && machine.generation != generation) {
      machine = null;
    }
    if (machine != null && !machine.replica.isRemoved()) {
      // The log has no archive to copy, and could otherwise depend on a node that never votes in
      // the shard.
      ShardStatus status = machine.replica.getStatus();
      boolean awaitsShard =
          status.leaderNode() == node && !follower.moveProgress.getPlacedGroups().get(HOST_SHARD);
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
