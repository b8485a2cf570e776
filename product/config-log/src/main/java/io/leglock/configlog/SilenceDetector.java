package io.leglock.configlog;

import io.leglock.runtime.config.ClusterConfig;
import io.leglock.runtime.config.ProcessConfig;
import io.leglock.runtime.config.replication.ConfigContext;
import io.leglock.runtime.config.replication.ConfigPoll;
import io.leglock.runtime.config.replication.ConfigRecord;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;

/**
 * Counts the consecutive polls that each node has left unanswered, at one a second, while the
 * cluster has a spare. A count, unlike a time, does not grow during a pause of this node.
 */
final class SilenceDetector {
  private static final long POLL_INTERVAL_NS = TimeUnit.SECONDS.toNanos(1);

  /** A running node answers well within the time of this many polls, under overload too. */
  private static final int MAX_UNANSWERED_COUNT = 3;

  private final ConfigContext context;
  private final Map<Integer, Integer> unansweredCountsByNode = new HashMap<>();
  private final Map<Integer, BitSet> reportsByNode = new HashMap<>();
  private long nextPollNs;

  SilenceDetector(ConfigContext context) {
    this.context = context;
  }

  /**
   * Returns whether it polled. A node of the config log polls all nodes, and any other its peers.
   */
  boolean pollIfDue(long nowNs) {
    if (nowNs < nextPollNs) {
      return false;
    }
    nextPollNs = nowNs + POLL_INTERVAL_NS;
    List<Integer> targets = listTargets();
    unansweredCountsByNode.keySet().retainAll(Set.copyOf(targets));
    for (int node : targets) {
      if (!context.isSelf(node)) {
        unansweredCountsByNode.merge(node, 1, Integer::sum);
        context.pollNode(node, nowNs);
      }
    }
    reportsByNode.keySet().retainAll(unansweredCountsByNode.keySet());
    return true;
  }

  private List<Integer> listTargets() {
    ClusterConfig config = context.store().getConfig();
    int self = context.self().index();
    if (config.listSpares().isEmpty()) {
      return List.of();
    }
    return context.listShardNodes(ConfigRecord.LOG_SHARD).contains(self)
        ? config.coordinators().stream()
            .filter(node -> !node.drained())
            .map(ProcessConfig::getIndex)
            .toList()
        : context.listPeers(self);
  }

  void onReply(int node, ConfigPoll.Reply reply) {
    unansweredCountsByNode.replace(node, 0);
    reportsByNode.put(node, reply.silentNodes());
  }

  BitSet listSilentNodes() {
    BitSet nodes = new BitSet();
    unansweredCountsByNode.forEach((node, count) -> nodes.set(node, count > MAX_UNANSWERED_COUNT));
    return nodes;
  }

  boolean isResponsive(int node) {
    return context.isSelf(node)
        || (reportsByNode.containsKey(node)
            && unansweredCountsByNode.getOrDefault(node, 0) <= MAX_UNANSWERED_COUNT);
  }

  /**
   * Returns whether {@code node} has been silent for {@code timeoutSeconds}, and each node that
   * shares a shard with it reports it as silent too.
   */
  boolean isDead(int node, int timeoutSeconds) {
    return unansweredCountsByNode.getOrDefault(node, 0) > timeoutSeconds
        && context.listPeers(node).stream()
            .filter(peer -> peer != node && !context.isSelf(peer))
            .allMatch(peer -> reportsByNode.getOrDefault(peer, new BitSet()).get(node));
  }
}
