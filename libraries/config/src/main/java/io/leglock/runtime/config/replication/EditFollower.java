package io.leglock.runtime.config.replication;

import io.leglock.runtime.config.ClusterConfig;
import java.util.HashMap;
import java.util.Map;

/**
 * Follows, at a gateway or a venue, the edits with which nodes have restarted. An edit of an
 * address keeps the revision, so the version alone does not show it.
 *
 * <p>It adopts a node's edit once, when that node first reports it. So nodes with different edits
 * cause no oscillation, and an edit that is undone is followed too.
 */
final class EditFollower {
  private final ConfigStore store;
  private final Map<Integer, Integer> followedChecksumsByNode = new HashMap<>();

  EditFollower(ConfigStore store) {
    this.store = store;
  }

  /** Returns whether {@code reply} reports an edit to adopt, which needs the config of its node. */
  boolean hasNewEdit(int node, ConfigPoll.Reply reply) {
    if (!reply.version().isCommitted() || !reply.version().equals(store.getVersion())) {
      return false;
    }
    if (reply.editChecksum() == store.getEditChecksum()) {
      followedChecksumsByNode.put(node, reply.editChecksum());
    }
    return !Integer.valueOf(reply.editChecksum()).equals(followedChecksumsByNode.get(node));
  }

  void adoptEdit(int node, ClusterConfig edited) {
    followedChecksumsByNode.put(node, edited.computeEditChecksum());
    store.adoptEdit(store.getConfig().withEditsOf(edited));
  }
}
