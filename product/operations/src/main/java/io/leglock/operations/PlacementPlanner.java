package io.leglock.operations;

import io.leglock.runtime.config.ClusterConfig;
import io.leglock.runtime.config.ProcessConfig;
import io.leglock.runtime.config.ShardConfig;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.IntPredicate;
import java.util.function.IntUnaryOperator;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Assigns replicas and leaders to coordinator nodes. In order of priority, it keeps a shard's
 * replicas on different hosts, then in different zones, then balances replicas and leaders over
 * nodes and lanes. It moves a replica only where that improves one of these, and the move can
 * finish: its target and the replicas that stay are not down.
 */
final class PlacementPlanner {
  private final List<ProcessConfig> nodes;
  private final List<Integer> activeNodes;
  private final IntPredicate isDown;
  private final int laneCount;
  private final List<List<Integer>> memberships = new ArrayList<>();
  private final Load replicas;

  private PlacementPlanner(List<ProcessConfig> nodes, int laneCount, Predicate<String> isNameDown) {
    this.nodes = nodes;
    isDown = node -> isNameDown.test(nodes.get(node).name());
    this.laneCount = laneCount;
    activeNodes =
        IntStream.range(0, nodes.size())
            .filter(node -> !nodes.get(node).drained() && !nodes.get(node).spare())
            .boxed()
            .toList();
    replicas = new Load();
  }

  static List<ShardConfig> planNewCluster(
      List<ProcessConfig> nodes, int laneCount, int shardCount, int replicaCount) {
    PlacementPlanner planner = new PlacementPlanner(nodes, laneCount, name -> false);
    for (int shard = 0; shard < shardCount; shard++) {
      planner.addShard(List.of());
    }
    return planner.computePlan(shard -> replicaCount).stream()
        .map(names -> new ShardConfig(names, names))
        .toList();
  }

  /**
   * Returns the next revision of {@code config}, with its shards placed on {@code nodes}. A node
   * that is down gets a drained node's replica only if no other is as well separated.
   */
  static ClusterConfig planRebalance(
      ClusterConfig config, List<ProcessConfig> nodes, Predicate<String> isDown) {
    PlacementPlanner planner = new PlacementPlanner(nodes, config.laneCount(), isDown);
    config.toTopology().shards().forEach(shard -> planner.addShard(shard.nodes()));
    List<ShardConfig> shards = config.shards();
    List<List<String>> plan = planner.computePlan(shard -> shards.get(shard).nodes().size());
    return config.withPlacement(
        nodes,
        IntStream.range(0, shards.size())
            .mapToObj(shard -> new ShardConfig(shards.get(shard).initialNodes(), plan.get(shard)))
            .toList());
  }

  private void addShard(List<Integer> currentNodes) {
    int shard = memberships.size();
    List<Integer> members = new ArrayList<>(currentNodes);
    members.removeIf(node -> nodes.get(node).drained());
    members.forEach(node -> replicas.addCount(node, shard, 1));
    memberships.add(members);
  }

  private List<List<String>> computePlan(IntUnaryOperator replicaCounts) {
    for (int shard = 0; shard < memberships.size(); shard++) {
      fillMembership(shard, replicaCounts.applyAsInt(shard));
    }
    // Unloading the busiest nodes first avoids moves that a later move would have to undo.
    for (int load = Arrays.stream(replicas.nodeCounts).max().orElse(0);
        load > getMinLoad();
        load--) {
      moveReplicas(load);
    }
    moveReplicas(0);
    chooseSuccessors(chooseLeaders());
    return memberships.stream()
        .map(members -> members.stream().map(node -> nodes.get(node).name()).toList())
        .toList();
  }

  private void fillMembership(int shard, int replicaCount) {
    if (replicaCount > activeNodes.size()) {
      throw new IllegalArgumentException(
          "replica count %d exceeds the %d coordinator nodes that are neither drained nor spares"
              .formatted(replicaCount, activeNodes.size()));
    }
    List<Integer> members = memberships.get(shard);
    while (members.size() < replicaCount) {
      int node =
          findBestNode(
              members, replicas.compareByLane(shard).thenComparing(replicas.compareByNode()));
      members.add(node);
      replicas.addCount(node, shard, 1);
    }
  }

  private int getMinLoad() {
    return activeNodes.stream().mapToInt(node -> replicas.nodeCounts[node]).min().orElse(0);
  }

  /** Each move lowers the total conflict or the variance of the load, so the loop ends. */
  private void moveReplicas(int minSourceLoad) {
    for (boolean moved = true; moved; ) {
      moved = false;
      for (int shard = 0; shard < memberships.size(); shard++) {
        moved |= moveReplica(shard, minSourceLoad);
      }
    }
  }

  /** Moves at most one replica of {@code shard}, from the busiest node first. */
  private boolean moveReplica(int shard, int minSourceLoad) {
    List<Integer> members = memberships.get(shard);
    for (int source : members.stream().sorted(replicas.compareByNode().reversed()).toList()) {
      if (replicas.nodeCounts[source] < minSourceLoad) {
        break;
      }
      List<Integer> others = members.stream().filter(node -> node != source).toList();
      int target =
          findBestNode(
              others, replicas.compareByNode().thenComparing(replicas.compareByLane(shard)));
      if (isDown.test(target) || others.stream().anyMatch(isDown::test)) {
        continue;
      }
      int conflictChange = computeConflict(target, others) - computeConflict(source, others);
      boolean balances = replicas.nodeCounts[target] + 1 < replicas.nodeCounts[source];
      if (conflictChange < 0 || (conflictChange == 0 && balances)) {
        members.set(members.indexOf(source), target);
        replicas.addCount(source, shard, -1);
        replicas.addCount(target, shard, 1);
        return true;
      }
    }
    return false;
  }

  private int findBestNode(List<Integer> others, Comparator<Integer> loadOrder) {
    return activeNodes.stream()
        .filter(node -> !others.contains(node))
        .min(
            Comparator.<Integer>comparingInt(node -> computeConflict(node, others))
                .thenComparing(isDown::test)
                .thenComparing(loadOrder))
        .orElseThrow();
  }

  private int computeConflict(int node, List<Integer> others) {
    int conflict = 0;
    for (int other : others) {
      conflict += nodes.get(node).computeConflict(nodes.get(other));
    }
    return conflict;
  }

  private Load chooseLeaders() {
    Load leaders = new Load();
    for (int shard = 0; shard < memberships.size(); shard++) {
      Map<Integer, Integer> shardsToLead = findLeaderCandidates(shard);
      int nextInTurn = shard == 0 ? 0 : memberships.get(shard - 1).get(0) + 1;
      int node =
          Collections.min(
              shardsToLead.keySet(),
              leaders
                  .compareByLane(shard)
                  .thenComparing(leaders.compareByNode())
                  .thenComparing(candidate -> Math.floorMod(candidate - nextInTurn, nodes.size())));
      leaders.addCount(node, shard, 1);
      for (int takenShard = -1; takenShard != shard; ) {
        takenShard = Objects.requireNonNull(shardsToLead.get(node));
        List<Integer> members = memberships.get(takenShard);
        int previousLeader = members.get(0);
        Collections.rotate(members, -members.indexOf(node));
        node = previousLeader;
      }
    }
    return leaders;
  }

  /**
   * Followers campaign in their order, so this spreads a failed node's shards over the other nodes,
   * and there over the lanes with the fewest {@code leaders}.
   */
  private void chooseSuccessors(Load leaders) {
    Map<Integer, Load> successorsByLeader = new HashMap<>();
    for (int shard = 0; shard < memberships.size(); shard++) {
      List<Integer> members = memberships.get(shard);
      List<Integer> followers = members.subList(1, members.size());
      Load successors = successorsByLeader.computeIfAbsent(members.get(0), unused -> new Load());
      followers.sort(
          successors
              .compareByNode()
              .thenComparing(successors.compareByLane(shard))
              .thenComparing(leaders.compareByLane(shard)));
      if (!followers.isEmpty()) {
        successors.addCount(followers.get(0), shard, 1);
      }
    }
  }

  /**
   * Searches for augmenting paths. A node can gain a leadership by leading {@code shard}, or by
   * taking an earlier shard of the same lane from a node that can. Returns the shard it would take.
   */
  private Map<Integer, Integer> findLeaderCandidates(int shard) {
    Map<Integer, List<Integer>> shardsByLeader =
        IntStream.iterate(
                shard - laneCount, earlier -> earlier >= 0, earlier -> earlier - laneCount)
            .boxed()
            .collect(Collectors.groupingBy(earlier -> memberships.get(earlier).get(0)));
    Map<Integer, Integer> shardsToLead = new LinkedHashMap<>();
    Deque<Integer> queue = new ArrayDeque<>(List.of(shard));
    while (!queue.isEmpty()) {
      int current = queue.removeFirst();
      for (int node : memberships.get(current)) {
        if (shardsToLead.putIfAbsent(node, current) == null) {
          queue.addAll(shardsByLeader.getOrDefault(node, List.of()));
        }
      }
    }
    return shardsToLead;
  }

  /** Counts replicas or leaders by node and by lane. */
  private final class Load {
    final int[] nodeCounts = new int[nodes.size()];
    final int[][] laneCounts = new int[nodes.size()][laneCount];

    void addCount(int node, int shard, int delta) {
      nodeCounts[node] += delta;
      laneCounts[node][shard % laneCount] += delta;
    }

    Comparator<Integer> compareByNode() {
      return Comparator.comparingInt(node -> nodeCounts[node]);
    }

    Comparator<Integer> compareByLane(int shard) {
      return Comparator.comparingInt(node -> laneCounts[node][shard % laneCount]);
    }
  }
}
