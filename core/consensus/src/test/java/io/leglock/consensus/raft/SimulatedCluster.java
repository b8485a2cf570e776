package io.leglock.consensus.raft;

import static org.assertj.core.api.Assertions.assertThat;

import io.leglock.consensus.ConsensusSettings;
import io.leglock.protocol.actor.Address;
import io.leglock.protocol.actor.Network;
import io.leglock.protocol.cluster.ShardPlacement;
import io.leglock.protocol.cluster.ShardStatus;
import io.leglock.protocol.message.replica.ConsensusMessage;
import io.leglock.protocol.metrics.Metrics;
import io.leglock.storage.log.DurableLog;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Random;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Replica hosts on one seeded event queue, with a faulty network and a steady load. */
public final class SimulatedCluster {
  static final long NS_PER_MS = 1_000_000;

  private static final ConsensusSettings SETTINGS = new ConsensusSettings(24 << 10, 16, 32 << 10);
  private static final long TIMEOUT_MS = 30_000;

  /** Selects the messages to drop or to hold. */
  interface MessageFilter {
    boolean isSelected(int sender, int receiver, PeerMessage message);
  }

  record HeldMessage(int sender, int receiver, ConsensusMessage message) {}

  private record Event(long timeNs, long sequence, Runnable action) {}

  private final Random random;
  private final Metrics metrics = new Metrics();
  private final PriorityQueue<Event> events =
      new PriorityQueue<>(
          Comparator.comparingLong(Event::timeNs).thenComparingLong(Event::sequence));
  private final List<SimulatedNode> nodes = new ArrayList<>();
  private final List<ShardHistory> histories = new ArrayList<>();
  private final List<ShardPlacement> placements = new ArrayList<>();
  private MessageFilter filter = (sender, receiver, message) -> false;
  private MessageFilter holdFilter = filter;
  private final List<HeldMessage> heldMessages = new ArrayList<>();
  private long nowNs = 1;
  private long eventCount;
  private long messageCount;
  private long messageHash;
  private double faultProbability;
  private int loadedShardCount;
  private long minSyncMs;
  private long linkDelayNs = NS_PER_MS / 5;

  /** Places every shard on the first {@code replicaCount} nodes. No node is running yet. */
  SimulatedCluster(long seed, int nodeCount, int replicaCount, int shardCount) {
    random = new Random(seed);
    List<Integer> initialNodes = IntStream.range(0, replicaCount).boxed().toList();
    for (int shard = 0; shard < shardCount; shard++) {
      histories.add(new ShardHistory());
      placements.add(new ShardPlacement(initialNodes, initialNodes));
    }
    for (int node = 0; node < nodeCount; node++) {
      nodes.add(new SimulatedNode(this, node));
    }
    loadedShardCount = shardCount;
    generateLoad();
  }

  /** Returns a cluster with one shard, whose replicas have all applied entries. */
  public static SimulatedCluster startShard(int nodeCount, int replicaCount) {
    SimulatedCluster cluster = new SimulatedCluster(1, nodeCount, replicaCount, 1);
    cluster.startAll();
    cluster.awaitConvergence();
    return cluster;
  }

  long getNowNs() {
    return nowNs;
  }

  Random getRandom() {
    return random;
  }

  int getShardCount() {
    return histories.size();
  }

  ShardHistory getHistory(int shard) {
    return histories.get(shard);
  }

  ShardPlacement getPlacement(int shard) {
    return placements.get(shard);
  }

  List<ShardPlacement> copyPlacements() {
    return List.copyOf(placements);
  }

  public SimulatedNode getNode(int node) {
    return nodes.get(node);
  }

  List<SimulatedNode> getNodes() {
    return nodes;
  }

  ShardStatus getStatus(int node) {
    return getNode(node).getMember(0).replica().getStatus();
  }

  long getMessageCount() {
    return messageCount;
  }

  long getMessageHash() {
    return messageHash;
  }

  long getEventCount(String event) {
    return metrics.getCounter("events", "event", event).get();
  }

  /** Returns the nodes of shard 0, with its leader first. */
  public List<Integer> listNodesLeaderFirst() {
    return getPlacement(0).nodes().stream()
        .sorted(Comparator.comparing(node -> !getNode(node).getMember(0).machine().isLeader()))
        .toList();
  }

  void setFilter(MessageFilter filter) {
    this.filter = filter;
  }

  /** Holds the selected messages in the returned list, which a test may edit. */
  List<HeldMessage> holdMessages(MessageFilter selection) {
    holdFilter = selection;
    return heldMessages;
  }

  void releaseMessages() {
    holdFilter = (sender, receiver, message) -> false;
    heldMessages.forEach(held -> deliverMessage(held.sender(), held.receiver(), held.message()));
    heldMessages.clear();
  }

  void isolateNodes(List<Integer> side) {
    setFilter((sender, receiver, message) -> side.contains(sender) != side.contains(receiver));
  }

  void healPartition() {
    isolateNodes(List.of());
  }

  /** Sets the probability of each of loss, duplication and a long delay. */
  void setFaultProbability(double probability) {
    faultProbability = probability;
  }

  void setLoadedShardCount(int count) {
    loadedShardCount = count;
  }

  void setRoundTripMs(long durationMs) {
    linkDelayNs = durationMs * NS_PER_MS / 2;
  }

  public void setMinSyncMs(long durationMs) {
    minSyncMs = durationMs;
  }

  void setDesiredNodes(int shard, List<Integer> desiredNodes) {
    placements.set(shard, new ShardPlacement(getPlacement(shard).initialNodes(), desiredNodes));
    for (SimulatedNode node : nodes) {
      scheduleAt(nowNs + drawDelayNs(100), () -> node.deliverEvent(host -> node.updateReplicas()));
    }
  }

  /** Leaves {@code voter} isolated and with no entry of the move, as release 0.3.0 could. */
  void moveShardWithoutVoter(List<Integer> desiredNodes, int voter) {
    SimulatedNode.Disk disk = getNode(voter).getDisk().copy();
    setDesiredNodes(0, desiredNodes);
    awaitConvergence();
    isolateNodes(List.of(voter));
    getNode(voter).kill();
    getNode(voter).replaceDisk(disk);
    getNode(voter).start();
  }

  void startAll() {
    nodes.forEach(SimulatedNode::start);
  }

  long drawDelayNs(long maxMs) {
    return random.nextLong(maxMs * NS_PER_MS);
  }

  long drawSyncDelayNs() {
    return minSyncMs * NS_PER_MS + drawDelayNs(2);
  }

  void scheduleAt(long timeNs, Runnable action) {
    events.add(new Event(timeNs, eventCount++, action));
  }

  public void runFor(long durationMs) {
    long endNs = nowNs + durationMs * NS_PER_MS;
    while (events.element().timeNs() <= endNs) {
      Event event = events.remove();
      nowNs = Math.max(nowNs, event.timeNs());
      event.action().run();
    }
    nowNs = endNs;
  }

  /** Runs until {@code condition} holds, and returns the simulated milliseconds that took. */
  long runUntil(String description, BooleanSupplier condition) {
    for (long elapsedMs = 0; elapsedMs < TIMEOUT_MS; elapsedMs++) {
      if (condition.getAsBoolean()) {
        return elapsedMs;
      }
      runFor(1);
    }
    throw new AssertionError(
        "timeout waiting for "
            + description
            + " with placements "
            + placements
            + ":\n"
            + nodes.stream()
                .flatMap(node -> node.getMembers().stream())
                .map(member -> member.replica().getStatus().toString())
                .collect(Collectors.joining("\n")));
  }

  /** Runs until shard 0 has another leadership, and returns the simulated milliseconds. */
  public long awaitNewLeader() {
    int count = getHistory(0).getLeadershipCount();
    return runUntil("a new leader", () -> getHistory(0).getLeadershipCount() > count);
  }

  /** Runs until exactly the desired nodes of each shard are voters and apply new entries. */
  void awaitConvergence() {
    int[] sizes = histories.stream().mapToInt(ShardHistory::getSize).toArray();
    runUntil(
        "convergence",
        () ->
            IntStream.range(0, getShardCount())
                .allMatch(
                    shard ->
                        IntStream.range(0, nodes.size())
                            .allMatch(node -> hasConverged(shard, node, sizes[shard] + 10))));
  }

  /** Runs for 5 s, in which shard 0 may neither commit nor elect a leader. */
  void assertNoProgress() {
    runFor(10);
    int committedCount = getHistory(0).getSize();
    int leadershipCount = getHistory(0).getLeadershipCount();
    runFor(5000);

    assertThat(getHistory(0).getSize()).isEqualTo(committedCount);
    assertThat(getHistory(0).getLeadershipCount()).isEqualTo(leadershipCount);
  }

  RaftReplicaHost createHost(int node, DurableLog log) {
    Network network =
        (receiver, message) ->
            sendMessage(node, receiver.index(), (ConsensusMessage) message.toRecord());
    return new RaftReplicaHost(
        Address.ofCoordinator(node, 0),
        log,
        network,
        new Random(random.nextLong()),
        metrics,
        nowNs,
        SETTINGS);
  }

  void deliverPayload(int sender, int receiver, byte[] payload) {
    deliverMessage(sender, receiver, new ConsensusMessage(0, payload));
  }

  void broadcastDisconnect(int peer) {
    for (SimulatedNode node : nodes) {
      if (node != nodes.get(peer)) {
        scheduleAt(
            nowNs + drawDelayNs(2),
            () ->
                node.deliverEvent(
                    host -> host.onDisconnect(Address.ofCoordinator(peer, 0), nowNs)));
      }
    }
  }

  private boolean hasConverged(int shard, int node, int minAppliedCount) {
    List<Integer> desiredNodes = getPlacement(shard).nodes();
    SimulatedNode.Member member = getNode(node).getMember(shard);
    if (member == null) {
      return !getNode(node).isRunning() || !desiredNodes.contains(node);
    }
    if (!desiredNodes.contains(node) || member.machine().getAppliedCount() < minAppliedCount) {
      return false;
    }
    ShardStatus status = member.replica().getStatus();
    return status.waitReason() == null
        && Set.copyOf(status.votingNodes()).equals(Set.copyOf(desiredNodes));
  }

  private void sendMessage(int sender, int receiver, ConsensusMessage message) {
    messageCount++;
    messageHash = 31 * messageHash + nowNs + Arrays.hashCode(message.payload());
    PeerMessage decoded = Envelope.decode(message.payload()).message();
    if (filter.isSelected(sender, receiver, decoded) || drawFault()) {
      return;
    }
    if (holdFilter.isSelected(sender, receiver, decoded)) {
      heldMessages.add(new HeldMessage(sender, receiver, message));
      return;
    }
    for (int copyCount = drawFault() ? 2 : 1; copyCount > 0; copyCount--) {
      long delayNs = drawFault() ? drawDelayNs(drawFault() ? 2000 : 50) : linkDelayNs;
      scheduleAt(nowNs + delayNs, () -> deliverMessage(sender, receiver, message));
    }
  }

  private void deliverMessage(int sender, int receiver, ConsensusMessage message) {
    getNode(receiver)
        .deliverEvent(host -> host.onMessage(Address.ofCoordinator(sender, 0), message, nowNs));
  }

  private boolean drawFault() {
    return random.nextDouble() < faultProbability;
  }

  private void generateLoad() {
    nodes.forEach(node -> node.generateLoad(loadedShardCount));
    scheduleAt(nowNs + drawDelayNs(8), this::generateLoad);
  }
}
