package io.leglock.client;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** Where one shard's requests go. */
final class ShardRoute {
  /** Whether the last page of the feed was full; see {@link FeedRequest}. */
  boolean hasFeedBacklog;

  private List<NodeLink> replicas = List.of();
  private @Nullable NodeLink leader;

  /** The last resort, since the leader of a shard that is moving may not be in {@code replicas}. */
  private @Nullable NodeLink announcedLeader;

  private int highestTerm;

  List<NodeLink> getReplicas() {
    return replicas;
  }

  /** Sets the replicas. The first is the preferred leader, which is the first guess. */
  void setReplicas(List<NodeLink> newReplicas) {
    replicas = newReplicas;
    if (leader == null) {
      leader = newReplicas.get(0);
    }
  }

  /**
   * Returns whether the notice is current. A leader can repeat its term after a hand-over fails.
   */
  boolean acceptNotice(NodeLink sender, int term) {
    if (term < highestTerm) {
      return false;
    }
    highestTerm = term;
    leader = sender;
    announcedLeader = sender;
    return true;
  }

  /** A redirect has no term, so it cannot displace a connected leader other than its sender. */
  void acceptRedirect(NodeLink sender, @Nullable NodeLink suggestedLeader) {
    if (!hasReadyLeader() || sender.equals(leader)) {
      leader = suggestedLeader;
    }
  }

  @Nullable NodeLink getLeader() {
    return leader;
  }

  /** {@code next} leads to the same lane as {@code previous}. */
  void replaceLink(NodeLink previous, NodeLink next) {
    if (previous.equals(leader)) {
      leader = next;
    }
  }

  void suspectLeader(NodeLink link) {
    if (link.equals(leader)) {
      leader = null;
    }
  }

  /** A shard whose replicas answer and name no leader is not cut off: no other route is better. */
  boolean isCutOff() {
    return leader != null ? !leader.isReady : selectLink(0) == null;
  }

  List<NodeLink> listReadyFollowers() {
    return replicas.stream().filter(link -> link.isReady && !link.equals(leader)).toList();
  }

  boolean hasReadyLeader() {
    return leader != null && leader.isReady;
  }

  /**
   * Returns the leader, or else a connected replica chosen by {@code rotation}, or null. A follower
   * answers for a finished group, and otherwise names the leader.
   */
  @Nullable NodeLink selectLink(long rotation) {
    if (hasReadyLeader()) {
      return leader;
    }
    for (int offset = 0; offset < replicas.size(); offset++) {
      NodeLink replica = replicas.get(Math.floorMod(rotation + offset, replicas.size()));
      if (replica.isReady) {
        return replica;
      }
    }
    return announcedLeader != null && announcedLeader.isReady ? announcedLeader : null;
  }
}
