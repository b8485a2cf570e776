package io.leglock.participant.link;

import io.leglock.protocol.actor.Address;
import io.leglock.protocol.cluster.Topology;
import io.leglock.protocol.message.ShardMessage;
import io.leglock.protocol.message.session.Logon;
import java.util.List;
import java.util.stream.Stream;
import org.agrona.collections.IntHashSet;

/** Routes a venue's requests to one shard: to its leader, or through every replica as a relay. */
public final class ShardLink {
  private final int shard;
  private final Outbox outbox;
  private final int lane;
  private List<Integer> placedNodes;
  private List<Integer> logonNodes = List.of();
  private List<Address> replicas = List.of();

  /** The nodes whose connection or dial has failed since the last logon. */
  private final IntHashSet unreachableNodes = new IntHashSet();

  private Address leader;
  private final LeaderClock leaderClock = new LeaderClock();
  private int term;
  private long leadershipId;
  private long epoch;
  private boolean connected = true;
  private long disconnectedNs;

  public ShardLink(int shard, Topology topology, Outbox outbox) {
    this.shard = shard;
    this.outbox = outbox;
    this.lane = topology.getLane(shard);
    this.placedNodes = topology.shards().get(shard).nodes();
    this.leader = topology.getReplicaAddress(shard, placedNodes.get(0));
    updateReplicas();
  }

  /**
   * Returns whether {@code logon} opens a new route, on which a pending request is worth resending.
   */
  public boolean onLogon(Address sender, Logon logon) {
    if (logon.term() < term) {
      return false;
    }
    boolean isNewLeadership = logon.term() > term || logon.leadershipId() != leadershipId;
    boolean isNewRoute = isNewLeadership || !connected;

    if (isNewLeadership && logon.term() == term) {
      // A rollback lost the first leader of this term, whose epoch the second may never reach.
      epoch = logon.epoch();
    }
    term = logon.term();
    leadershipId = logon.leadershipId();
    leader = sender;
    connected = true;
    unreachableNodes.clear();
    if (!logonNodes.equals(logon.replicaNodes())) {
      logonNodes = logon.replicaNodes();
      updateReplicas();
    }
    observeEpoch(logon.epoch());
    return isNewRoute;
  }

  public void onDisconnect(Address peer, long nowNs) {
    if (peer.role() == Address.Role.COORDINATOR && peer.lane() == lane) {
      unreachableNodes.add(peer.index());
    }
    if (connected && peer.equals(leader)) {
      connected = false;
      disconnectedNs = nowNs;
    }
  }

  public void updateTopology(Topology topology) {
    placedNodes = topology.shards().get(shard).nodes();
    updateReplicas();
  }

  void observeEpoch(long observedEpoch) {
    epoch = Math.max(epoch, observedEpoch);
  }

  public int getTerm() {
    return term;
  }

  public LeaderClock getLeaderClock() {
    return leaderClock;
  }

  public long getEpoch() {
    return epoch;
  }

  /**
   * Returns how long the leader's connection has been closed with no new logon. It returns 0 while
   * a majority may be up, because a new leader finishes the locks with far fewer messages than
   * ballots.
   */
  public long getOutageNs(long nowNs) {
    boolean mayElectLeader = 2 * unreachableNodes.size() < replicas.size();
    return connected || mayElectLeader ? 0 : nowNs - disconnectedNs;
  }

  /**
   * Sends to the leader. A retry goes to every replica, and a first attempt after the leader's
   * disconnect to those that are not known to be unreachable.
   */
  public void send(ShardMessage message, boolean isRetry) {
    if (isRetry || connected) {
      outbox.send(leader, message);
    }
    if (isRetry || !connected) {
      for (Address replica : replicas) {
        if (replica.index() != leader.index()
            && (isRetry || !unreachableNodes.contains(replica.index()))) {
          outbox.send(replica, message);
        }
      }
    }
  }

  /** Sends through {@code replica}, which has just answered for the shard. */
  void sendVia(Address replica, ShardMessage message) {
    outbox.send(replica, message);
  }

  /** While replicas move, either list of nodes can be the outdated one. */
  private void updateReplicas() {
    replicas =
        Stream.concat(placedNodes.stream(), logonNodes.stream())
            .distinct()
            .sorted()
            .map(node -> Address.ofCoordinator(node, lane))
            .toList();
  }
}
