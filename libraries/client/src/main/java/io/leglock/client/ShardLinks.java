package io.leglock.client;

import io.leglock.protocol.actor.Actor;
import io.leglock.protocol.actor.Address;
import io.leglock.protocol.actor.SearchPacer;
import io.leglock.protocol.cluster.Topology;
import io.leglock.protocol.message.client.LeaderNotice;
import io.leglock.protocol.message.client.Redirect;
import io.leglock.protocol.message.client.Welcome;
import io.leglock.protocol.message.path.PathProbe;
import io.leglock.protocol.message.path.TunnelReply;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Routes requests to shard leaders. It keeps a connection to every replica of the shards in use, so
 * that a new leader can announce itself. Seeds are used only while there is no such connection.
 *
 * <p>While a leader is silent, a Hello also goes to it through another replica. If that one is
 * answered first, the tunnel replaces the direct link until the link answers again.
 */
final class ShardLinks extends Links {
  private static final long HELLO_TIMEOUT_NS = TimeUnit.SECONDS.toNanos(1);

  /**
   * In a larger cluster, a shard is connected at its first request. Each coordinator node embeds a
   * gateway, so eager connections would grow with the square of the node count.
   */
  private static final int MAX_EAGER_SHARD_COUNT = 16;

  private static final int INITIAL_SEED_COUNT = 5;

  /** A seed that needs this many Hellos causes one more seed to be tried. */
  private static final int HELLOS_BEFORE_NEXT_SEED = 3;

  private static final int SEARCHED_NODES_PER_ROUND = 8;

  /** A leader that sends nothing for this long gets a Hello, and after as long again a tunnel. */
  private static final long LEADER_SILENCE_NS = TimeUnit.MILLISECONDS.toNanos(100);

  private static final long TUNNEL_RETRY_NS = TimeUnit.MILLISECONDS.toNanos(250);

  /** The leaders' links are watched for this long after a submission or a retry. */
  private static final long WATCH_DURATION_NS = TimeUnit.SECONDS.toNanos(1);

  private final List<ShardRoute> routes = new ArrayList<>();
  private final BitSet connectedShards = new BitSet();
  private final List<Address> untriedSeeds;
  private final Random random;
  private final Backoff backoff;
  private final Tunnels tunnels;
  private final BiConsumer<NodeLink, Long> lossListener;
  private final SearchPacer searchPacer = new SearchPacer();
  private final SearchPacer seedPacer = new SearchPacer();
  private int dueSeedCount;
  private int nextRelayIndex;
  private long watchEndNs = Long.MIN_VALUE;
  private long nextWatchNs;
  private int nextSearchedNode;
  private long nextHelloNs;

  /** {@code lossListener} receives a link whose attempts will get no answer, and the time. */
  ShardLinks(
      List<Address> seeds,
      String token,
      Tunnels tunnels,
      Random random,
      BiConsumer<NodeLink, Long> lossListener) {
    super(token, tunnels);
    this.tunnels = tunnels;
    this.lossListener = lossListener;
    this.backoff = new Backoff(2 * MIN_HELLO_GAP_NS, random);
    this.random = random;
    untriedSeeds = new ArrayList<>(seeds);
    if (seeds.size() > INITIAL_SEED_COUNT) {
      Collections.shuffle(untriedSeeds, random);
    }
    for (int count = 0; count < INITIAL_SEED_COUNT; count++) {
      addNextSeed();
    }
  }

  @Override
  void applyTopology(Topology newTopology, long nowNs) {
    topology = newTopology;
    int shardCount = newTopology.shards().size();
    for (int shard = 0; shard < shardCount; shard++) {
      if (shard == routes.size()) {
        routes.add(new ShardRoute());
      }
      List<NodeLink> replicas = new ArrayList<>();
      for (int node : newTopology.shards().get(shard).nodes()) {
        replicas.add(getReplicaLink(shard, node));
      }
      routes.get(shard).setReplicas(replicas);
    }
    links.values().forEach(link -> link.hostsReplica = false);
    if (connectedShards.isEmpty() && shardCount > MAX_EAGER_SHARD_COUNT) {
      connectedShards.set(random.nextInt(shardCount));
    } else if (connectedShards.isEmpty()) {
      connectedShards.set(0, shardCount);
    }
    connectedShards.stream().forEach(this::markReplicaLinks);
  }

  @Override
  boolean isReady() {
    for (NodeLink link : links.values()) {
      if (link.isReady && link.hostsReplica) {
        return true;
      }
    }
    return false;
  }

  @Override
  int selectFollower(int shard) {
    List<NodeLink> followers = routes.get(shard).listReadyFollowers();
    return followers.isEmpty()
        ? ClientActor.ANY_NODE
        : followers.get(random.nextInt(followers.size())).address.index();
  }

  @Override
  @Nullable NodeLink selectLink(Request request, long nowNs) {
    if (topology == null) {
      links.values().forEach(this::probeLink);
      return null;
    }
    if (request.acceptsAnyShard) {
      request.shard = selectNextShard(request.shard);
    }
    if (!connectedShards.get(request.shard)) {
      connectedShards.set(request.shard);
      markReplicaLinks(request.shard);
    }
    ShardRoute route = routes.get(request.shard);
    NodeLink link =
        request.pinnedNode == ClientActor.ANY_NODE
            ? request.selectReplica(route)
            : getReplicaLink(request.shard, request.pinnedNode);
    if (link != null && (request.needsLookup() || request.getAttemptCount() > 0)) {
      link.awaitedSinceNs = Math.min(link.awaitedSinceNs, nowNs);
      watchEndNs = nowNs + WATCH_DURATION_NS;
    }
    if (link == null) {
      route.getReplicas().forEach(this::probeLink);
    } else if (link.isReady) {
      return link;
    } else {
      probeLink(link);
    }
    return null;
  }

  @Override
  boolean isUnreachable(Request request, long nowNs) {
    if (request.shard == Request.NO_SHARD) {
      return untriedSeeds.isEmpty() && links.values().stream().allMatch(seed -> seed.isDown(nowNs));
    }
    return request.pinnedNode == ClientActor.ANY_NODE
        ? routes.get(request.shard).getReplicas().stream().allMatch(link -> link.isDown(nowNs))
        : getReplicaLink(request.shard, request.pinnedNode).isDown(nowNs);
  }

  /** Counts the shards in use whose leader, or else every replica, has no ready link. */
  int countUnreachableShards() {
    return (int) connectedShards.stream().filter(shard -> routes.get(shard).isCutOff()).count();
  }

  @Override
  LeaderState acceptRedirect(NodeLink sender, Request request, Redirect redirect, long nowNs) {
    request.pinnedNode = ClientActor.ANY_NODE;
    NodeLink leader =
        redirect.leaderNode() < 0
            ? null
            : selectRoute(getReplicaLink(request.shard, redirect.leaderNode()));
    if (leader != null && !leader.isReady) {
      probeLink(leader);
    }
    ShardRoute route = routes.get(request.shard);
    route.acceptRedirect(sender, leader);
    if (route.hasReadyLeader()) {
      return LeaderState.READY;
    }
    return leader == null || leader.isDown(nowNs) ? LeaderState.ABSENT : LeaderState.PENDING;
  }

  @Override
  boolean acceptNotice(NodeLink sender, LeaderNotice notice) {
    if (!sender.isReady) {
      probeLink(sender);
    }
    boolean isInUse =
        Tunnels.isTunnel(sender.address)
            ? isFailing(getOtherRoute(sender))
            : selectRoute(sender).equals(sender);
    return isInUse
        && notice.shard() < routes.size()
        && routes.get(notice.shard()).acceptNotice(sender, notice.term());
  }

  @Override
  void onInput(NodeLink link, boolean isWelcome, long nowNs) {
    super.onInput(link, isWelcome, nowNs);
    link.awaitedSinceNs = NodeLink.NEVER;
  }

  /**
   * Answers only on the links that this client keeps to every replica of a shard in use. A survey
   * counts the answering connections, and a replica that has restarted has none from a seed's link.
   */
  void answerProbe(Address sender, PathProbe probe) {
    if (connectedShards.get(probe.shard())
        && Objects.requireNonNull(topology)
            .shards()
            .get(probe.shard())
            .nodes()
            .contains(sender.index())) {
      network.send(sender, probe.createEcho());
    }
  }

  Tunnels.@Nullable Input unwrapReply(TunnelReply reply) {
    return tunnels.unwrapReply(reply);
  }

  @Override
  void suspectLink(NodeLink link, Request request) {
    routes.get(request.shard).suspectLeader(link);
    probeLink(link);
  }

  @Override
  void probeLink(NodeLink link) {
    link.isRequested = true;
    if (!link.isReady || link.unansweredHelloCount == 0) {
      scheduleHello(link, Math.min(link.nextHelloNs, link.lastHelloNs + MIN_HELLO_GAP_NS));
    }
  }

  @Override
  void onWelcome(NodeLink link, Welcome welcome, long nowNs) {
    if (trySampleClock(link, welcome, nowNs)) {
      scheduleHello(link, nowNs + (link.isReady ? backoff.addJitter(HELLO_INTERVAL_NS) : 0));
      NodeLink other = links.get(Tunnels.toOtherRoute(link.address));
      if (link.isReady && other != null) {
        chooseRoute(link, other);
      }
    }
  }

  @Override
  void onTokenRejected(NodeLink link, long nowNs) {
    if (link.isReady) {
      scheduleHello(link, nowNs);
      resetLink(link, nowNs);
    }
  }

  @Override
  void onDisconnect(NodeLink link, long nowNs) {
    link.hasFailedDial = !link.clock.hasSample();
    if (link.isReady) {
      scheduleHello(link, nowNs);
    }
    resetLink(link, nowNs);
  }

  @Override
  long poll(long nowNs) {
    boolean isWatching = nowNs < watchEndNs;
    if (isWatching && nowNs >= nextWatchNs) {
      nextWatchNs = nowNs + LEADER_SILENCE_NS / 2;
      connectedShards.stream().forEach(shard -> watchLeader(shard, nowNs));
    }
    if (nowNs >= nextHelloNs) {
      nextHelloNs = Actor.NO_DEADLINE;
      boolean needsSeeds = !isReady();
      boolean hasSilentReplica = false;
      for (NodeLink link : links.values()) {
        if (link.hostsReplica
            || link.isRequested
            || (link.isSeed && needsSeeds)
            || isTunnelInUse(link)) {
          if (nowNs >= link.nextHelloNs) {
            repeatHello(link, nowNs);
            if (link.isSeed && link.unansweredHelloCount == HELLOS_BEFORE_NEXT_SEED) {
              dueSeedCount++;
            }
            hasSilentReplica |= link.hostsReplica && isSilent(link);
          }
          nextHelloNs = Math.min(nextHelloNs, link.nextHelloNs);
        }
      }
      // A seed's node is unknown, so it is paced under its position in the list.
      while (needsSeeds && dueSeedCount > 0 && seedPacer.tryAddNode(untriedSeeds.size(), nowNs)) {
        dueSeedCount--;
        addNextSeed();
      }
      if (hasSilentReplica && topology != null) {
        searchForLeaders(topology, nowNs);
      }
    }
    return isWatching ? Math.min(nextHelloNs, nextWatchNs) : nextHelloNs;
  }

  private void watchLeader(int shard, long nowNs) {
    NodeLink leader = routes.get(shard).getLeader();
    if (leader == null) {
      return;
    }
    long silenceStartNs = nowNs - LEADER_SILENCE_NS - leader.roundTripNs;
    if (network.getLastPartialInputNs(leader.address) > Math.max(0, silenceStartNs)) {
      return;
    }
    if (leader.silentSinceNs <= silenceStartNs
        || (!leader.isReady && leader.unansweredHelloCount > 1)) {
      openTunnel(shard, Tunnels.isTunnel(leader.address) ? getOtherRoute(leader) : leader, nowNs);
    } else if (leader.awaitedSinceNs <= silenceStartNs) {
      probeLink(leader);
    }
  }

  /** Takes the replicas that answer in turn, since one may not reach the leader either. */
  private void openTunnel(int shard, NodeLink direct, long nowNs) {
    List<NodeLink> relays =
        routes.get(shard).getReplicas().stream()
            .filter(replica -> replica.isReady && !replica.equals(direct))
            .toList();
    if (relays.isEmpty() || nowNs < direct.nextTunnelNs) {
      return;
    }
    NodeLink relay = relays.get(Math.floorMod(nextRelayIndex++, relays.size()));
    direct.nextTunnelNs = nowNs + TUNNEL_RETRY_NS + 2 * relay.roundTripNs;
    NodeLink tunnel = getOtherRoute(direct);
    routes.forEach(route -> route.replaceLink(tunnel, direct));
    lossListener.accept(tunnel, nowNs);
    resetLink(tunnel, nowNs);
    tunnels.openTunnel(tunnel.address, shard, relay.address);
    sendHello(tunnel, nowNs);
  }

  /** {@code answered} has just become ready, and {@code other} leads to the same lane. */
  private void chooseRoute(NodeLink answered, NodeLink other) {
    if (Tunnels.isTunnel(answered.address)) {
      if (!isFailing(other)) {
        return;
      }
      other.isReady = false;
      probeLink(other);
    }
    routes.forEach(route -> route.replaceLink(other, answered));
  }

  /** Returns the tunnel to the lane of {@code direct} if only that is ready. */
  private NodeLink selectRoute(NodeLink direct) {
    NodeLink tunnel = direct.isReady ? null : links.get(Tunnels.toOtherRoute(direct.address));
    return tunnel != null && tunnel.isReady ? tunnel : direct;
  }

  private boolean isTunnelInUse(NodeLink link) {
    return link.isReady && Tunnels.isTunnel(link.address) && !getOtherRoute(link).isReady;
  }

  private NodeLink getOtherRoute(NodeLink link) {
    return getLink(Tunnels.toOtherRoute(link.address));
  }

  private static boolean isFailing(NodeLink direct) {
    return !direct.isReady || direct.silentSinceNs != NodeLink.NEVER;
  }

  private static boolean isSilent(NodeLink link) {
    return link.unansweredHelloCount >= HELLOS_BEFORE_NEXT_SEED;
  }

  /** Returns the first shard after {@code shard} that has a connection, or else the next one. */
  private int selectNextShard(int shard) {
    for (int offset = 1; offset <= routes.size(); offset++) {
      int candidate = (shard + offset) % routes.size();
      if (routes.get(candidate).selectLink(0) != null) {
        return candidate;
      }
    }
    return (shard + 1) % routes.size();
  }

  /**
   * A shard that moves to nodes which are down still has its former leader, which announces itself
   * after a Hello.
   */
  private void searchForLeaders(Topology current, long nowNs) {
    int nodeCount = current.coordinators().size();
    for (int shard : connectedShards.stream().toArray()) {
      if (routes.get(shard).getReplicas().stream().allMatch(ShardLinks::isSilent)) {
        for (int count = 0; count < Math.min(nodeCount, SEARCHED_NODES_PER_ROUND); count++) {
          NodeLink link = getReplicaLink(shard, (nextSearchedNode + count) % nodeCount);
          if (!link.isReady
              && !link.hostsReplica
              && searchPacer.tryAddNode(link.address.index(), nowNs)) {
            // Unlike probeLink, this keeps the backoff of a node that is down.
            link.isRequested = true;
            nextHelloNs = Math.min(nextHelloNs, link.nextHelloNs);
          }
        }
      }
    }
    nextSearchedNode = (nextSearchedNode + SEARCHED_NODES_PER_ROUND) % nodeCount;
  }

  private void addNextSeed() {
    if (!untriedSeeds.isEmpty()) {
      getLink(untriedSeeds.remove(0)).isSeed = true;
      nextHelloNs = 0;
    }
  }

  private void markReplicaLinks(int shard) {
    routes.get(shard).getReplicas().forEach(link -> link.hostsReplica = true);
    nextHelloNs = 0;
  }

  private void repeatHello(NodeLink link, long nowNs) {
    link.isReady &= link.unansweredHelloCount == 0;
    sendHello(link, nowNs);
    link.nextHelloNs =
        nowNs
            + (link.isReady
                ? HELLO_TIMEOUT_NS + link.roundTripNs
                : backoff.computeDelayNs(link.unansweredHelloCount));
  }

  private void scheduleHello(NodeLink link, long timeNs) {
    link.nextHelloNs = timeNs;
    nextHelloNs = Math.min(nextHelloNs, timeNs);
  }

  private NodeLink getReplicaLink(int shard, int node) {
    return getLink(Objects.requireNonNull(topology).getReplicaAddress(shard, node));
  }
}
