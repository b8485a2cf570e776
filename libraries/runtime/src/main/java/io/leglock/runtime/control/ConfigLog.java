package io.leglock.runtime.control;

import io.leglock.client.RequestFailedException;
import io.leglock.consensus.ReplicaHost;
import io.leglock.consensus.raft.RaftReplicaHost;
import io.leglock.protocol.access.Grant;
import io.leglock.protocol.actor.Address;
import io.leglock.protocol.actor.Network;
import io.leglock.protocol.cluster.ShardPlacement;
import io.leglock.protocol.group.NameFormat;
import io.leglock.protocol.market.Markets;
import io.leglock.protocol.message.ConfigMessage;
import io.leglock.protocol.message.client.ErrorCode;
import io.leglock.protocol.message.replica.ConsensusMessage;
import io.leglock.protocol.metrics.Metrics;
import io.leglock.runtime.config.ClusterConfig;
import io.leglock.runtime.config.FixedSettings;
import io.leglock.runtime.config.MarketChange;
import io.leglock.storage.log.DurableLog;
import java.time.InstantSource;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * This node's part of the Raft group that orders config changes. The leader validates a change
 * before it logs it, and adopts it once it is committed. All other processes then get it through
 * their {@link ConfigFollower}.
 */
final class ConfigLog {
  /** The group runs on the nodes of this shard, and moves with it. */
  static final int HOST_SHARD = 0;

  private final int node;
  private final ConfigStore store;
  private final ConfigFollower follower;
  private final ReplicaHost host;
  private final InstantSource clock;
  private @Nullable ConfigStateMachine machine;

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
    Network consensusNetwork =
        (receiver, message) -> {
          // The replica of an earlier generation stays open until the process ends.
          if (((ConsensusMessage) message).shard() == store.getRecord().logGeneration()) {
            network.send(receiver, new ConfigMessage(ConfigMessage.Kind.CONSENSUS, message));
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
    if (follower.isCaughtUp() || store.getVersion().isCommitted()) {
      applyPlacement();
    }
    if (machine != null && machine.isIdleLeader() && follower.isConfirmed()) {
      updateLog(machine);
    }
    return host.poll(nowNs);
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
   * drops the placements that know of their move.
   */
  private void updateLog(ConfigStateMachine leader) {
    ConfigRecord logged = leader.findLastRecord();
    ConfigRecord next = store.getRecord();
    if (logged == null && next.history().isEmpty()) {
      next =
          next.createSuccessor(
              next.config(), ConfigChange.FILE_AUTHOR, "initial config", clock.instant());
    } else if (store.findUneditedConfig().isPresent()
        && store.findMissingEvidence().isEmpty()
        && (logged == null || !logged.config().equals(next.config()))) {
      ClusterConfig edited = next.config().withRevision(next.config().revision() + 1);
      String description =
          ConfigDiff.describeChanges(store.findUneditedConfig().orElseThrow(), edited, List.of());
      next = next.createSuccessor(edited, ConfigChange.FILE_AUTHOR, description, clock.instant());
    }
    List<List<Integer>> nodeSets =
        leader.listFormerNodeSets().stream()
            .filter(nodes -> !follower.hasCurrentMajority(nodes))
            .toList();
    boolean isOutdated =
        logged == null
            || next.isDescendantOf(logged)
            || !nodeSets.equals(leader.listFormerNodeSets());
    if (isOutdated && store.findMissingEvidence(next).isEmpty()) {
      var unused = leader.appendRecord(next, nodeSets);
    }
  }

  /**
   * Logs {@code next}, which must be the next revision or a repetition of a committed one.
   *
   * @throws IllegalArgumentException if the change is invalid
   * @throws RequestFailedException if this node does not lead, or the token or revision is wrong
   */
  CompletableFuture<ConfigChange> proposeChange(String token, ClusterConfig next) {
    ConfigStateMachine leader = requireLeader();
    Grant author = authorizeToken(token);
    ClusterConfig current = store.getConfig();
    if (next.equals(current)) {
      List<ConfigChange> history = store.getRecord().history();
      return CompletableFuture.completedFuture(history.get(history.size() - 1));
    }
    if (next.revision() != current.revision() + 1) {
      Optional<ConfigChange> earlierChange = store.getRecord().findChange(next);
      if (earlierChange.isPresent()) {
        return CompletableFuture.completedFuture(earlierChange.get());
      }
      // A conflict says that next is never committed, which a deposed leader may not know.
      throw new RequestFailedException(
          next.revision() > current.revision() ? ErrorCode.NO_QUORUM : ErrorCode.CONFLICT,
          "revision is %d: expected %d".formatted(next.revision(), current.revision() + 1));
    }
    FixedSettings.validateChange(current, next);
    Markets markets = loadValidMarkets(next);
    if (!next.toAccessPolicy(markets).isAdmin(token)) {
      throw new IllegalArgumentException(
          "the change revokes its own token \"%s\": put another admin token in admin.token first"
              .formatted(author.name()));
    }
    List<String> marketChanges = new MarketChange(store.getMarkets(), markets).describeChanges();
    String description = ConfigDiff.describeChanges(current, next, marketChanges);
    return leader.appendRecord(
        store.getRecord().createSuccessor(next, author.name(), description, clock.instant()),
        listFormerNodeSets(leader, next));
  }

  private List<List<Integer>> listFormerNodeSets(ConfigStateMachine leader, ClusterConfig next) {
    Set<List<Integer>> nodeSets = new LinkedHashSet<>(leader.listFormerNodeSets());
    List<ShardPlacement> currentShards = store.getTopology().shards();
    List<ShardPlacement> nextShards = next.toTopology().shards();
    for (int shard = 0; shard < currentShards.size(); shard++) {
      List<Integer> nodes = currentShards.get(shard).nodes();
      if (!Set.copyOf(nodes).equals(Set.copyOf(nextShards.get(shard).nodes()))) {
        nodeSets.add(nodes.stream().sorted().toList());
      }
    }
    return List.copyOf(nodeSets);
  }

  private Markets loadValidMarkets(ClusterConfig next) {
    if (!store.listMissingHashes().isEmpty()) {
      throw new RequestFailedException(
          ErrorCode.NO_QUORUM, store.findMissingTableReason().orElseThrow());
    }
    List<String> missingHashes = store.getMarketStore().loadTables(next.toCatalog().manifest());
    if (!missingHashes.isEmpty()) {
      throw new IllegalArgumentException(
          "C%d lacks the market table %s: run `leglock markets apply`"
              .formatted(node, missingHashes.get(0)));
    }
    Markets markets = store.getMarketStore().createMarkets(next.toCatalog());
    MarketChange change = new MarketChange(store.getMarkets(), markets);
    change.requireStableIntegers();
    next.validateAccounts(markets);
    OptionalInt venue = follower.findUnverifiedVenue();
    if (venue.isPresent() && change.addsIntegers()) {
      throw new RequestFailedException(
          ErrorCode.NO_QUORUM,
          "venue %s has not reported its config since the nodes restarted, and may know names that they lost: start or retire it before adding a name"
              .formatted(store.getMarkets().formatVenue(venue.getAsInt())));
    }
    return markets;
  }

  CompletableFuture<List<ConfigChange>> listChanges(String token) {
    ConfigStateMachine leader = requireLeader();
    authorizeToken(token);
    return leader.confirmLeadership().thenApply(unused -> store.getRecord().history());
  }

  /** Returns the node names of each former placement that can still grant a lease. */
  CompletableFuture<List<List<String>>> listFormerPlacements() {
    ConfigStateMachine leader = requireLeader();
    return leader
        .confirmLeadership()
        .thenApply(
            unused ->
                leader.listFormerNodeSets().stream()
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
    throw new RequestFailedException(
        ErrorCode.NO_QUORUM,
        rollbackReason.orElse(
            "C%d cannot write to the config log, which needs a majority of %s"
                .formatted(
                    node, String.join(", ", store.getConfig().shards().get(HOST_SHARD).nodes()))));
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
      machine.replica.setDesiredNodes(nodes);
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
