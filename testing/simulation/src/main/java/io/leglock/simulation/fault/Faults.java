package io.leglock.simulation.fault;

import static io.leglock.simulation.runtime.Scheduler.MILLISECOND_NS;
import static io.leglock.simulation.runtime.Scheduler.SECOND_NS;

import io.leglock.protocol.actor.Address;
import io.leglock.protocol.message.MessageType;
import io.leglock.runtime.config.VenueConfig;
import io.leglock.simulation.cluster.Cluster;
import io.leglock.simulation.cluster.CoordinatorProcess;
import io.leglock.simulation.cluster.NodeProcess;
import io.leglock.simulation.cluster.VenueProcess;
import io.leglock.simulation.runtime.NetworkFaults.Effect;
import io.leglock.simulation.runtime.NetworkFaults.MessageFault;
import io.leglock.simulation.runtime.NetworkFaults.Partition;
import io.leglock.simulation.runtime.RunContext;
import io.leglock.simulation.runtime.SeededRandom;
import io.leglock.simulation.runtime.SimulatedNetwork;
import io.leglock.simulation.runtime.SimulatedProcess;
import io.leglock.venue.settings.VenueSettings;
import java.util.EnumSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/** Injects single faults into a cluster, and ends them. */
public final class Faults {
  private final Cluster cluster;
  private final RunContext context;
  private final SeededRandom random;
  private final SimulatedNetwork network;
  private final DiskLossBudget diskLossBudget;
  private final DiskDamage damage;
  private final Set<NodeProcess> stoppingNodes = new LinkedHashSet<>();
  private int healCount;

  public Faults(Cluster cluster) {
    this.cluster = cluster;
    context = cluster.getContext();
    random = context.random();
    network = cluster.getNetwork();
    damage = new DiskDamage(cluster);
    diskLossBudget = new DiskLossBudget(cluster);
    context
        .scheduler()
        .repeatWhile(() -> true, () -> 50 * MILLISECOND_NS, diskLossBudget::releaseRepairedNodes);
  }

  /** Ends every fault and starts every stopped process. Delayed messages still arrive. */
  public void healCluster() {
    context.trace().recordEvent("heal the cluster");
    healCount++;
    network.getFaults().removeAllFaults();
    List.copyOf(stoppingNodes).forEach(this::crashNode);
    cluster.listNodes().forEach(node -> node.setDiskFull(false));
    cluster.getVenues().forEach(venue -> venue.updateSettings(VenueProcess.HEALTHY_SETTINGS));
    cluster.getLeaseInvariants().onClocksHealed();
    cluster.getGateways().forEach(gateway -> gateway.setLeased(true));
    for (SimulatedProcess process : cluster.listProcesses()) {
      process.getClock().drawNormalDrift(random);
      process.stallDiskFor(0);
      process.setSyncDelay(0);
      process.pauseFor(0);
      process.startProcess();
    }
  }

  /** Stops {@code node} by a kill or a power loss. */
  public void crashNode(NodeProcess node) {
    stoppingNodes.remove(node);
    network.crashProcess(node, random.nextBoolean());
  }

  /** Cuts both directions between the two sets, and returns the action that reconnects them. */
  public Runnable cutLinks(
      List<? extends SimulatedProcess> first, List<? extends SimulatedProcess> second) {
    return network.getFaults().addPartition(new Partition(first, second, false));
  }

  /** Crashes {@code node}, and gives it its backup or an empty disk if the budget allows. */
  void replaceDisk(NodeProcess node, boolean isEmpty) {
    crashNode(node);
    if (diskLossBudget.tryAcquire(node, cluster.getShape().listShards())) {
      String event =
          (node instanceof VenueProcess ? "venue" : "replica")
              + (isEmpty ? "_empty_disk" : "_old_disk");
      context.trace().recordEvent(event + " at " + node);
      context.metrics().countEvent(event);
      if (isEmpty) {
        node.discardBackup();
      }
      node.restoreBackup();
    }
  }

  /** Damages the group file of {@code shard} on {@code node}, if the budget allows. */
  void damageGroupFile(CoordinatorProcess node, int shard) {
    if (diskLossBudget.tryAcquire(node, List.of(shard))) {
      damage.damageGroupFile(node, shard);
    }
  }

  /** Damages the index of {@code shard} on any number of nodes. An index is derived data. */
  void damageIndexes(int shard) {
    List<CoordinatorProcess> nodes = cluster.getCoordinators();
    random
        .pickElements(nodes, random.nextInt(nodes.size() + 1))
        .forEach(node -> damage.damageIndex(node, shard));
  }

  /** Returns the only venue whose disk may be replaced. */
  VenueProcess getUnreliableVenue() {
    return diskLossBudget.getUnreliableVenue();
  }

  void injectFault(FaultKind kind, NodeProcess node, long durationNs) {
    context
        .trace()
        .recordEvent(kind + " at " + node + " for " + durationNs / MILLISECOND_NS + " ms");
    context.metrics().countEvent(kind.getEventName());
    switch (kind) {
      case CRASH -> restartNode(node, durationNs);
      case CRASH_COORDINATORS ->
          cluster.getCoordinators().forEach(each -> restartNode(each, random.nextLong(durationNs)));
      case GRACEFUL_RESTART -> restartGracefully(node, durationNs);
      case OLD_DISK -> restartOnOldDisk(node, durationNs);
      case EMPTY_DISK -> restartOnOtherDisk(node, true, durationNs);
      case ARCHIVE_DAMAGE -> damageArchive(node, durationNs);
      case LOG_DAMAGE -> damageLog(node, durationNs);
      case PAUSE -> node.pauseFor(durationNs);
      case ISOLATION -> isolateNode(node, durationNs);
      case PARTITION -> splitCluster(durationNs);
      case MESSAGE_FAULT ->
          addMessageFault(
              random.nextBoolean() ? List.of(node) : cluster.listProcesses(), durationNs);
      case CONNECTION_RESET -> resetConnections(node);
      case DISK_STALL -> node.stallDiskFor(durationNs);
      case SLOW_DISK -> {
        node.setSyncDelay(random.nextLogUniform(5 * MILLISECOND_NS, 200 * MILLISECOND_NS));
        scheduleUnlessHealed(durationNs, () -> node.setSyncDelay(0));
      }
      case DISK_FULL -> {
        node.setDiskFull(true);
        scheduleUnlessHealed(durationNs, () -> node.setDiskFull(false));
      }
      case CLOCK_STEP -> stepClock(node, random.nextLogUniform(MILLISECOND_NS, 10 * SECOND_NS));
      case CLOCK_DRIFT -> {
        cluster.getClientInvariants().excuseStartDeadlines();
        int driftPpm = random.nextInt(-500_000, 1_000_000);
        node.getClock().setDriftPpm(driftPpm);
        if ((driftPpm > 0) == (node instanceof VenueProcess)) {
          cluster.getLeaseInvariants().onUnboundedDrift();
        }
      }
      case VENUE_SETTINGS -> changeSettings(random.pickElement(cluster.getVenues()));
      case MEMBERSHIP_CHANGE ->
          cluster.moveShard(
              random.nextInt(cluster.getShape().shardCount()),
              cluster.getShape().drawReplicaNodes(random));
    }
  }

  /** Loses, delays or duplicates a random subset of the message types. */
  void addMessageFault(List<? extends SimulatedProcess> processes, long durationNs) {
    double typeProbability = random.pickElement(List.of(0.15, 0.4, 1.0));
    Set<MessageType> types = EnumSet.allOf(MessageType.class);
    types.removeIf(type -> !random.nextBoolean(typeProbability));
    double probability = random.nextDouble() * (typeProbability == 1 ? 0.3 : 1);
    addMessageFault(types, probability, processes, durationNs);
  }

  void addMessageFault(
      Set<MessageType> types,
      double probability,
      List<? extends SimulatedProcess> processes,
      long durationNs) {
    MessageFault fault =
        new MessageFault(
            random.pickElement(List.of(Effect.values())),
            probability,
            random.nextLogUniform(30 * MILLISECOND_NS, 1_500 * MILLISECOND_NS),
            types,
            processes);
    scheduleUnlessHealed(durationNs, network.getFaults().addMessageFault(fault));
  }

  void changeSettings(VenueProcess venue) {
    venue.updateSettings(
        venue
            .getSettings()
            .withLatency(new VenueSettings.Latency(1, random.nextInt(2, 9), 40))
            .withLeaseTerms(
                random.nextBoolean()
                    ? null
                    : random.nextInt(10, cluster.getShape().lockTtlMs() + 50),
                0)
            .withClock(
                new VenueConfig.Clock(random.nextInt(-5_000, 5_001), random.nextInt(-500, 501)))
            .withThrottle(
                new VenueConfig.Throttle(
                    cluster.getShape().shardCount() * random.nextInt(1, 3),
                    (int) random.nextLogUniform(4, 500),
                    random.pickElement(List.of(VenueConfig.Overflow.values())))));
    context.trace().recordEvent(venue + " has " + venue.getSettings());
  }

  void scheduleUnlessHealed(long delayNs, Runnable action) {
    int expectedHealCount = healCount;
    context
        .scheduler()
        .scheduleAfter(
            delayNs,
            () -> {
              if (healCount == expectedHealCount) {
                action.run();
              }
            });
  }

  private void restartNode(NodeProcess node, long downtimeNs) {
    crashNode(node);
    scheduleUnlessHealed(downtimeNs, node::startProcess);
  }

  private void restartGracefully(NodeProcess node, long downtimeNs) {
    if (node instanceof CoordinatorProcess coordinator) {
      stoppingNodes.add(node);
      coordinator.beginShutdown();
      scheduleUnlessHealed(
          random.nextLong(200 * MILLISECOND_NS),
          () -> {
            if (stoppingNodes.contains(node)) {
              coordinator.stopReplicas();
            }
          });
    }
    scheduleUnlessHealed(
        random.nextLong(400 * MILLISECOND_NS), () -> restartNode(node, downtimeNs));
  }

  /** A disk that is only slightly old has the open groups, but not their latest state. */
  private void restartOnOldDisk(NodeProcess node, long downtimeNs) {
    if (random.nextBoolean(0.8)) {
      node.takeBackup();
    }
    scheduleUnlessHealed(
        random.nextLogUniform(2 * MILLISECOND_NS, 500 * MILLISECOND_NS),
        () -> restartOnOtherDisk(node, false, downtimeNs));
  }

  private void restartOnOtherDisk(NodeProcess node, boolean isEmpty, long downtimeNs) {
    replaceDisk(node, isEmpty);
    scheduleUnlessHealed(downtimeNs, node::startProcess);
  }

  private void damageArchive(NodeProcess node, long downtimeNs) {
    if (random.nextBoolean()) {
      restartNode(node, downtimeNs);
    }
    int shard = random.nextInt(cluster.getShape().shardCount());
    if (node instanceof CoordinatorProcess coordinator && random.nextBoolean(0.7)) {
      damageGroupFile(coordinator, shard);
    } else {
      damageIndexes(shard);
    }
  }

  private void damageLog(NodeProcess node, long downtimeNs) {
    restartNode(node, downtimeNs);
    int lane = random.nextInt(cluster.getShape().laneCount());
    if (!diskLossBudget.tryAcquire(node, cluster.getShape().listShardsOfLane(lane))) {
      return;
    }
    if (node instanceof CoordinatorProcess coordinator) {
      damage.damageLog(coordinator, lane);
    } else {
      damage.damageLedger((VenueProcess) node);
    }
  }

  private void isolateNode(NodeProcess node, long durationNs) {
    List<List<? extends SimulatedProcess>> peerSets =
        List.of(cluster.listProcesses(), cluster.getCoordinators(), cluster.getVenues());
    addPartition(List.of(node), random.pickElement(peerSets), durationNs);
  }

  /** Cuts two random sets off from each other. Any remaining processes reach both. */
  private void splitCluster(long durationNs) {
    int processCount = cluster.listProcesses().size();
    List<SimulatedProcess> chosen =
        random.pickElements(cluster.listProcesses(), processCount - random.nextInt(3));
    int splitIndex = random.nextInt(1, chosen.size());
    addPartition(
        chosen.subList(0, splitIndex), chosen.subList(splitIndex, chosen.size()), durationNs);
  }

  private void addPartition(
      List<? extends SimulatedProcess> first,
      List<? extends SimulatedProcess> second,
      long durationNs) {
    boolean isOneWay = random.nextBoolean(0.4);
    Partition partition =
        random.nextBoolean()
            ? new Partition(first, second, isOneWay)
            : new Partition(second, first, isOneWay);
    scheduleUnlessHealed(durationNs, network.getFaults().addPartition(partition));
  }

  private void resetConnections(NodeProcess node) {
    List<Address> addresses = network.listAddresses();
    for (Address address : addresses) {
      if (network.getProcess(address) == node) {
        random
            .pickElements(addresses, addresses.size() / 2)
            .forEach(peer -> network.reportDisconnect(address, peer));
      }
    }
  }

  private void stepClock(NodeProcess node, long deltaNs) {
    if (node instanceof VenueProcess venue) {
      venue.stepClock(random.nextBoolean() ? deltaNs : -deltaNs);
    } else {
      node.getClock().stepForward(deltaNs);
      node.wakeLoops();
    }
  }
}
