package io.leglock.runtime.control;

import io.leglock.protocol.cluster.ShardPlacement;
import io.leglock.runtime.config.ClusterConfig;
import io.leglock.runtime.config.ProcessConfig;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * How the voters may differ from a revision's desired placement. Within one revision it changes
 * only once, to {@link #createFinished}; see {@link MoveProgress}.
 *
 * @param isFinished whether every shard and the config log have reached the placement
 * @param formerPlacements the placements since the moves were last finished, which may still vote
 * @param departedNodes the drained nodes that have left every shard, and are no longer members
 */
public record Moves(
    boolean isFinished, List<FormerPlacement> formerPlacements, List<Integer> departedNodes) {
  /** The sorted {@code nodes} on which {@code shard} was placed. */
  public record FormerPlacement(int shard, List<Integer> nodes) {}

  /** Returns the moves of a file or of an earlier format, whose drained nodes may still vote. */
  static Moves createInitial(ClusterConfig config) {
    return new Moves(listUnusedNodes(config).isEmpty(), List.of(), List.of());
  }

  static Moves createFinished(ClusterConfig config) {
    return new Moves(true, List.of(), listUnusedNodes(config));
  }

  /** Returns the moves of {@code next}, if these are the moves of its parent {@code current}. */
  Moves createSuccessor(ClusterConfig current, ClusterConfig next) {
    Set<FormerPlacement> placements = new LinkedHashSet<>(formerPlacements);
    List<ShardPlacement> currentShards = current.toTopology().shards();
    List<ShardPlacement> nextShards = next.toTopology().shards();
    for (int shard = 0; shard < Math.min(currentShards.size(), nextShards.size()); shard++) {
      List<Integer> nodes = currentShards.get(shard).nodes();
      if (!Set.copyOf(nodes).equals(Set.copyOf(nextShards.get(shard).nodes()))) {
        placements.add(new FormerPlacement(shard, nodes.stream().sorted().toList()));
      }
    }
    List<Integer> unusedNodes = listUnusedNodes(next);
    return new Moves(
        isFinished && placements.isEmpty() && departedNodes.containsAll(unusedNodes),
        List.copyOf(placements),
        unusedNodes.stream().filter(departedNodes::contains).toList());
  }

  List<List<Integer>> listFormerNodeSets() {
    return formerPlacements.stream().map(FormerPlacement::nodes).distinct().toList();
  }

  /** Returns the nodes of the former placements of {@code shard}. */
  public List<Integer> listFormerNodes(int shard) {
    return formerPlacements.isEmpty()
        ? List.of()
        : formerPlacements.stream()
            .filter(placement -> placement.shard() == shard)
            .flatMap(placement -> placement.nodes().stream())
            .distinct()
            .toList();
  }

  /** Returns whether {@code process} is not drained, or is a node that may still vote. */
  public boolean isNeeded(ProcessConfig process) {
    return !process.drained()
        || (process.isCoordinator()
            && formerPlacements.stream()
                .anyMatch(placement -> placement.nodes().contains(process.getIndex())));
  }

  /** Returns whether {@code process} is no longer a member. A gateway has nothing to hand over. */
  public boolean hasDeparted(ProcessConfig process) {
    return process.drained() && (process.isGateway() || departedNodes.contains(process.getIndex()));
  }

  private static List<Integer> listUnusedNodes(ClusterConfig config) {
    Set<String> placedNames =
        config.shards().stream()
            .flatMap(shard -> shard.nodes().stream())
            .collect(Collectors.toSet());
    return config.coordinators().stream()
        .filter(node -> node.drained() && !placedNames.contains(node.name()))
        .map(ProcessConfig::getIndex)
        .toList();
  }
}
