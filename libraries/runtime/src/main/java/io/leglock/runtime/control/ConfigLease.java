package io.leglock.runtime.control;

import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;

/**
 * Computes until when a process may use its tokens and limits.
 *
 * <p>A change is complete {@link #DURATION} after a majority of <em>every</em> shard's nodes have
 * stored it. A lease runs for {@link #DURATION} from a poll to which a majority of <em>any</em>
 * shard's nodes reported nothing newer. The two sets intersect, so no lease on an older config
 * outlives the completion of a change. A process that reaches no such majority could not trade.
 *
 * <p>A process with an older config uses that config's placement. So "every shard's nodes" includes
 * each former placement, until a majority of it has stored that the {@link Moves} are finished.
 * Until then it also grants leases, since its nodes may be the voters.
 */
public final class ConfigLease {
  public static final Duration DURATION = Duration.ofSeconds(2);

  /** Outlasts another host's lease, if the rates of the two clocks differ by at most 5%. */
  public static final Duration EXPIRY_WAIT = DURATION.multipliedBy(105).dividedBy(100);

  private record Reply(long polledNs, boolean isCaughtUp) {}

  private final Map<Integer, Reply> replies = new HashMap<>();
  private long renewedNs;
  private List<Integer> grantingNodes = List.of();

  ConfigLease() {}

  /**
   * Records that {@code node} had no newer config at some time after {@code polledNs}.
   *
   * @param isCaughtUp whether the node has had a lease since it started
   */
  void recordReply(int node, long polledNs, boolean isCaughtUp) {
    replies.merge(
        node,
        new Reply(polledNs, isCaughtUp),
        (previous, next) -> next.polledNs() >= previous.polledNs() ? next : previous);
  }

  /** Renews the lease if the replies of {@code shardNodes} permit it. */
  void renewFromShard(List<Integer> shardNodes) {
    List<Reply> received = shardNodes.stream().map(replies::get).filter(Objects::nonNull).toList();
    // A node that has just started may have an old disk, so it counts only in the full set.
    long polledNs =
        Math.max(
            findQuorumTimeNs(received.stream(), shardNodes.size()),
            findQuorumTimeNs(
                received.stream().filter(Reply::isCaughtUp), shardNodes.size() / 2 + 1));
    if (polledNs > renewedNs) {
      renewedNs = polledNs;
      grantingNodes = shardNodes;
    }
  }

  /** A venue authenticates nobody, so any node that has the same config renews its lease. */
  void renewForVenue(long polledNs) {
    renewedNs = Math.max(renewedNs, polledNs);
  }

  boolean isCaughtUp() {
    return renewedNs != 0;
  }

  /** Returns the time of the poll that last renewed the lease, or 0. */
  long getRenewedNs() {
    return renewedNs;
  }

  long getExpiryNs() {
    return isCaughtUp() ? renewedNs + DURATION.toNanos() : 0;
  }

  /** Returns the nodes of the placement that last renewed the lease, or none. */
  List<Integer> getGrantingNodes() {
    return grantingNodes;
  }

  /** Returns the latest time since which {@code quorumSize} nodes have replied, or 0. */
  private static long findQuorumTimeNs(Stream<Reply> candidates, int quorumSize) {
    long[] timesNs = candidates.mapToLong(Reply::polledNs).sorted().toArray();
    return timesNs.length < quorumSize ? 0 : timesNs[timesNs.length - quorumSize];
  }
}
