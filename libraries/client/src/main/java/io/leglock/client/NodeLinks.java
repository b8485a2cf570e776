package io.leglock.client;

import io.leglock.protocol.actor.Actor;
import io.leglock.protocol.actor.Address;
import io.leglock.protocol.actor.Network;
import io.leglock.protocol.cluster.Topology;
import io.leglock.protocol.message.client.Hello;
import io.leglock.protocol.message.client.Welcome;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a connection to every replica of the shards in use, so that a new leader can announce
 * itself. Seeds are used only while there is no such connection.
 *
 * <p>A Hello's request ID is its negated send time, which tells it from other requests and gives
 * each answer its round trip.
 */
final class NodeLinks {
  private static final long HELLO_INTERVAL_NS = TimeUnit.SECONDS.toNanos(4);
  private static final long HELLO_TIMEOUT_NS = TimeUnit.SECONDS.toNanos(1);
  private static final long MIN_HELLO_GAP_NS = TimeUnit.MILLISECONDS.toNanos(50);

  /**
   * In a larger cluster, a shard is connected at its first request. Each coordinator node runs a
   * client, so eager connections would grow with the square of the node count.
   */
  private static final int MAX_EAGER_SHARD_COUNT = 16;

  private static final int INITIAL_SEED_COUNT = 5;

  /** A seed that needs this many Hellos causes one more seed to be tried. */
  private static final int HELLOS_BEFORE_NEXT_SEED = 3;

  private static final int SEARCHED_NODES_PER_ROUND = 8;

  private final Map<Address, NodeLink> links = new LinkedHashMap<>();
  private final BitSet connectedShards = new BitSet();
  private final List<Address> untriedSeeds;
  private final Random random;
  private final String token;
  private final Network network;
  private final Backoff backoff;
  private @Nullable Topology topology;
  private int nextSearchedNode;
  private long nextHelloNs;

  NodeLinks(List<Address> seeds, String token, Network network, Random random) {
    this.token = token;
    this.network = network;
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

  static boolean isHelloId(long requestId) {
    return requestId < 0;
  }

  NodeLink getLink(Address address) {
    return links.computeIfAbsent(address, NodeLink::new);
  }

  void applyTopology(Topology topology) {
    this.topology = topology;
    links.values().forEach(link -> link.hostsReplica = false);
    int shardCount = topology.shards().size();
    if (connectedShards.isEmpty() && shardCount > MAX_EAGER_SHARD_COUNT) {
      connectedShards.set(random.nextInt(shardCount));
    } else if (connectedShards.isEmpty()) {
      connectedShards.set(0, shardCount);
    }
    connectedShards.stream().forEach(shard -> markReplicaLinks(topology, shard));
  }

  /** Keeps connections to the replicas of {@code shard} from now on. */
  void connectShard(Topology topology, int shard) {
    if (!connectedShards.get(shard)) {
      connectedShards.set(shard);
      markReplicaLinks(topology, shard);
    }
  }

  void onWelcome(NodeLink link, Welcome welcome, long nowNs) {
    long sentNs = -welcome.requestId();
    if (sentNs >= link.minHelloNs) {
      // A first sample with a long round trip would shorten start timeouts, so the link is ready
      // only after the answer to a new Hello.
      boolean isSampleLoose = !link.clock.hasSample() && nowNs - sentNs > 2 * MIN_HELLO_GAP_NS;
      link.minHelloNs = isSampleLoose ? nowNs : sentNs + 1;
      link.clock.addSample(sentNs, welcome.nodeNs(), nowNs);
      link.isReady = !isSampleLoose;
      link.isRequested |= isSampleLoose;
      link.unansweredHelloCount = 0;
      scheduleHello(link, nowNs + (isSampleLoose ? 0 : backoff.addJitter(HELLO_INTERVAL_NS)));
    }
  }

  /** Forgets the connection's authentication and clock, since the node may have restarted. */
  void resetLink(NodeLink link, long nowNs) {
    link.clock.clearSamples();
    link.minHelloNs = nowNs;
    if (link.isReady) {
      link.isReady = false;
      scheduleHello(link, nowNs);
    }
  }

  /** Sends a Hello soon, to open a link that a request needs or to test a suspect one. */
  void probeLink(NodeLink link) {
    link.isRequested = true;
    if (!link.isReady || link.unansweredHelloCount == 0) {
      scheduleHello(link, Math.min(link.nextHelloNs, link.lastHelloNs + MIN_HELLO_GAP_NS));
    }
  }

  void probeAllLinks() {
    links.values().forEach(this::probeLink);
  }

  boolean hasReadyReplica() {
    for (NodeLink link : links.values()) {
      if (link.isReady && link.hostsReplica) {
        return true;
      }
    }
    return false;
  }

  /** Returns when to call it again. */
  long sendDueHellos(long nowNs) {
    if (nowNs >= nextHelloNs) {
      nextHelloNs = Actor.NO_DEADLINE;
      boolean needsSeeds = !hasReadyReplica();
      int silentSeedCount = 0;
      boolean hasSilentReplica = false;
      for (NodeLink link : links.values()) {
        if (link.hostsReplica || link.isRequested || (link.isSeed && needsSeeds)) {
          if (nowNs >= link.nextHelloNs) {
            sendHello(link, nowNs);
            if (link.isSeed && link.unansweredHelloCount == HELLOS_BEFORE_NEXT_SEED) {
              silentSeedCount++;
            }
            hasSilentReplica |= link.hostsReplica && isSilent(link);
          }
          nextHelloNs = Math.min(nextHelloNs, link.nextHelloNs);
        }
      }
      for (int count = 0; count < silentSeedCount; count++) {
        addNextSeed();
      }
      if (hasSilentReplica && topology != null) {
        searchForLeaders(topology);
      }
    }
    return nextHelloNs;
  }

  private static boolean isSilent(NodeLink link) {
    return link.unansweredHelloCount >= HELLOS_BEFORE_NEXT_SEED;
  }

  /**
   * A shard that moves to nodes which are down still has its former leader, which announces itself
   * after a Hello.
   */
  private void searchForLeaders(Topology current) {
    int nodeCount = current.coordinators().size();
    for (int shard : connectedShards.stream().toArray()) {
      if (current.shards().get(shard).nodes().stream()
          .allMatch(node -> isSilent(getLink(current.getReplicaAddress(shard, node))))) {
        for (int count = 0; count < Math.min(nodeCount, SEARCHED_NODES_PER_ROUND); count++) {
          NodeLink link =
              getLink(current.getReplicaAddress(shard, (nextSearchedNode + count) % nodeCount));
          if (!link.isReady && !link.hostsReplica) {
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

  private void markReplicaLinks(Topology topology, int shard) {
    for (int node : topology.shards().get(shard).nodes()) {
      getLink(topology.getReplicaAddress(shard, node)).hostsReplica = true;
    }
    nextHelloNs = 0;
  }

  private void sendHello(NodeLink link, long nowNs) {
    link.isReady &= link.unansweredHelloCount == 0;
    link.isRequested = false;
    link.lastHelloNs = nowNs;
    link.unansweredHelloCount++;
    link.nextHelloNs =
        nowNs
            + (link.isReady ? HELLO_TIMEOUT_NS : backoff.computeDelayNs(link.unansweredHelloCount));
    network.send(link.address, new Hello(-nowNs, token, topology == null ? 0 : topology.version()));
  }

  private void scheduleHello(NodeLink link, long timeNs) {
    link.nextHelloNs = timeNs;
    nextHelloNs = Math.min(nextHelloNs, timeNs);
  }
}
