package io.leglock.runtime.config.replication;

import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.leglock.protocol.cluster.ShardPlacement;
import io.leglock.runtime.config.ClusterConfig;
import io.leglock.runtime.config.ProcessConfig;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;

/**
 * How the voters may differ from a revision's desired placement. Within one revision it changes
 * only once, to {@link #createFinished}.
 *
 * @param isFinished whether every shard and the config log have reached the placement
 * @param formerNodes the nodes that have lost a replica since the moves were last finished, and may
 *     still vote
 * @param removedNodes the drained nodes that have left every shard, and are no longer members
 */
public record PlacementTransition(
    boolean isFinished,
    List<Integer> formerNodes,
    @JsonProperty("departedNodes") List<Integer> removedNodes) {
  /** Converts the {@code moves} of a stored config of format 3, which listed whole placements. */
  static void migrateTree(JsonNode moves) {
    if (moves instanceof ObjectNode fields && fields.has("formerPlacements")) {
      Set<Integer> nodes = new TreeSet<>();
      for (JsonNode placement : fields.remove("formerPlacements")) {
        placement.path("nodes").forEach(node -> nodes.add(node.intValue()));
      }
      nodes.forEach(fields.putArray("formerNodes")::add);
    }
  }

  /**
   * Returns the transition of a file or of an earlier format, whose drained nodes may still vote.
   */
  static PlacementTransition createInitial(ClusterConfig config) {
    return new PlacementTransition(listUnusedNodes(config).isEmpty(), List.of(), List.of());
  }

  static PlacementTransition createFinished(ClusterConfig config) {
    return new PlacementTransition(true, List.of(), listUnusedNodes(config));
  }

  /** Returns the transition of {@code next}, if this is that of its parent {@code current}. */
  PlacementTransition createSuccessor(ClusterConfig current, ClusterConfig next) {
    Set<Integer> nextFormerNodes = new TreeSet<>(formerNodes);
    boolean hasMove = false;
    List<ShardPlacement> currentShards = current.toTopology().shards();
    List<ShardPlacement> nextShards = next.toTopology().shards();
    for (int shard = 0; shard < Math.min(currentShards.size(), nextShards.size()); shard++) {
      Set<Integer> nodes = new HashSet<>(currentShards.get(shard).nodes());
      Set<Integer> nextNodes = Set.copyOf(nextShards.get(shard).nodes());
      hasMove |= !nodes.equals(nextNodes);
      nodes.removeAll(nextNodes);
      nextFormerNodes.addAll(nodes);
    }
    List<Integer> unusedNodes = listUnusedNodes(next);
    return new PlacementTransition(
        isFinished && !hasMove && removedNodes.containsAll(unusedNodes),
        List.copyOf(nextFormerNodes),
        unusedNodes.stream().filter(removedNodes::contains).toList());
  }

  /** Returns whether {@code process} is not drained, or is a node that may still vote. */
  public boolean isNeeded(ProcessConfig process) {
    return !process.drained()
        || (process.isCoordinator() && formerNodes.contains(process.getIndex()));
  }

  /** Returns whether {@code process} is no longer a member. A gateway has nothing to hand over. */
  public boolean isRemoved(ProcessConfig process) {
    return process.drained() && (process.isGateway() || removedNodes.contains(process.getIndex()));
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
