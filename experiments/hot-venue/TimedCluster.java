import io.leglock.protocol.actor.Actor;
import io.leglock.protocol.actor.Address;
import io.leglock.protocol.actor.Network;
import io.leglock.protocol.actor.WireDelivery;
import io.leglock.protocol.message.Message;
import io.leglock.protocol.message.client.Submit;
import io.leglock.storage.log.MemoryLog;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.BiFunction;

/**
 * Runs actors in simulated time. As an event loop does, a node handles all of its input, is busy
 * for the CPU time of that input, and then writes its output and polls its actor.
 */
final class TimedCluster {
  static final long STEP_NS = 100_000;
  private static final long NETWORK_DELAY_NS = Long.getLong("networkMicros", 100) * 1_000;
  private static final long MEAN_JITTER_NS = Long.getLong("jitterMicros", 0) * 1_000;
  private static final long JITTER_INTERVAL_NS = 5_000_000;
  private static final long SUBMIT_CPU_NS = Long.getLong("submitCpuNs", 0);
  private static final long LANE_CPU_NS = Long.getLong("laneCpuNs", 0);
  private static final long MEAN_STALL_NS = Long.getLong("stallMicros", 5_000) * 1_000;
  private static final long MEAN_STALL_GAP_NS = Long.getLong("stallGapMs", 50) * 1_000_000;
  private static final long MEAN_STEAL_GAP_NS = Long.getLong("stealGapMs", 0) * 1_000_000;
  private static final long MEAN_STEAL_NS = Long.getLong("stealMs", 10) * 1_000_000;
  private static final int MAX_SUBMITS_PER_ITERATION = 1_000;

  private record Delivery(Address sender, Address receiver, Message message) {}

  private static final class Link {
    long jitterNs;
    long nextJitterDrawNs;
    long lastArrivalStep;
  }

  static final class Node {
    private final MemoryLog log = new MemoryLog();
    private final ArrayDeque<Delivery> input = new ArrayDeque<>();
    private final ArrayDeque<Delivery> submits = new ArrayDeque<>();
    private final ArrayDeque<Delivery> output = new ArrayDeque<>();
    private final Map<Address, Link> links = new HashMap<>();
    private Actor actor;
    private long syncNs;
    private long pollDeadlineNs;
    private Runnable pendingSync;
    private long syncEndNs;
    private long pendingCpuNs;
    long pausedUntilNs;
    long extraOutputDelayNs;

    /** Thread hand-offs and wake-ups, on each message to or from this node. */
    long hopDelayNs;
  }

  final RoundTrips roundTrips = new RoundTrips();

  private final WireDelivery wireDelivery = new WireDelivery();
  private final Map<Address, Node> nodes = new LinkedHashMap<>();
  private final Map<Long, List<Delivery>> deliveriesByStep = new HashMap<>();
  private final SplittableRandom random = new SplittableRandom(1);
  private final SplittableRandom stallRandom = new SplittableRandom(2);
  private long nowNs = 3_600_000_000_000L;
  private long diskStalledUntilNs;
  private long nextStallNs;
  private long nextStealNs;

  long getNowNs() {
    return nowNs;
  }

  Node getNode(Address address) {
    return nodes.get(address);
  }

  <A extends Actor> A addActor(
      Address address, long syncNs, BiFunction<Network, MemoryLog, A> factory) {
    Node node = new Node();
    Network network =
        (receiver, message) -> node.output.add(new Delivery(address, receiver, message.toRecord()));
    A actor = factory.apply(network, node.log);
    node.actor = actor;
    node.syncNs = syncNs;
    nodes.put(address, node);
    return actor;
  }

  /** Delays every sync, because all processes share one disk. */
  void stallDisk(long durationNs) {
    diskStalledUntilNs = Math.max(diskStalledUntilNs, nowNs + durationNs);
  }

  void runStep() {
    if (nowNs >= nextStallNs) {
      stallDisk(Math.round(stallRandom.nextExponential() * MEAN_STALL_NS));
      nextStallNs = nowNs + Math.round(stallRandom.nextExponential() * MEAN_STALL_GAP_NS);
    }
    if (MEAN_STEAL_GAP_NS > 0 && nowNs >= nextStealNs) {
      pauseRandomMachine();
    }
    for (Delivery delivery : deliveriesByStep.getOrDefault(nowNs / STEP_NS, List.of())) {
      Node node = nodes.get(delivery.receiver());
      (delivery.message() instanceof Submit ? node.submits : node.input).add(delivery);
    }
    deliveriesByStep.remove(nowNs / STEP_NS);
    nodes.forEach(this::runNode);
    nowNs += STEP_NS;
  }

  /** Pauses V00 or C0, as a hypervisor does when it runs another tenant. */
  private void pauseRandomMachine() {
    Address.Role role = stallRandom.nextBoolean() ? Address.Role.VENUE : Address.Role.COORDINATOR;
    long endNs = nowNs + Math.round(Math.min(5, stallRandom.nextExponential()) * MEAN_STEAL_NS);
    nodes.forEach(
        (address, node) -> {
          if (address.role() == role && address.index() == 0) {
            node.pausedUntilNs = Math.max(node.pausedUntilNs, endNs);
          }
        });
    nextStealNs = nowNs + Math.round(stallRandom.nextExponential() * MEAN_STEAL_GAP_NS);
  }

  private void runNode(Address address, Node node) {
    if (nowNs < node.pausedUntilNs) {
      return;
    }
    if (node.pendingCpuNs <= 0) {
      handleInput(node, node.input, Integer.MAX_VALUE);
      handleInput(node, node.submits, MAX_SUBMITS_PER_ITERATION);
    }
    if (node.pendingCpuNs > 0) {
      node.pendingCpuNs -= STEP_NS;
    }
    if (node.pendingCpuNs <= 0) {
      pollNode(address, node);
      while (!node.output.isEmpty()) {
        scheduleDelivery(node, node.output.remove());
      }
    }
  }

  private void handleInput(Node node, ArrayDeque<Delivery> queue, int maxCount) {
    for (int count = 0; count < maxCount && !queue.isEmpty(); count++) {
      Delivery delivery = queue.remove();
      wireDelivery.deliverMessage(node.actor, delivery.sender(), delivery.message(), nowNs);
      node.pendingCpuNs += getCpuNs(delivery);
      node.pollDeadlineNs = nowNs;
    }
  }

  private static long getCpuNs(Delivery delivery) {
    if (delivery.message() instanceof Submit) {
      return SUBMIT_CPU_NS;
    }
    boolean isVenueAnswer =
        delivery.sender().role() == Address.Role.VENUE
            && delivery.receiver().role() == Address.Role.COORDINATOR;
    return isVenueAnswer ? LANE_CPU_NS : 0;
  }

  private void pollNode(Address address, Node node) {
    if (node.pendingSync != null && Math.max(node.syncEndNs, diskStalledUntilNs) <= nowNs) {
      node.pendingSync.run();
      node.pendingSync = null;
      node.pollDeadlineNs = nowNs;
    }
    if (node.pollDeadlineNs <= nowNs || address.role() == Address.Role.CLIENT) {
      node.pollDeadlineNs = node.actor.poll(nowNs);
    }
    if (node.pendingSync == null) {
      node.pendingSync = node.log.startSync();
      node.syncEndNs = nowNs + node.syncNs;
    }
  }

  private void scheduleDelivery(Node sender, Delivery delivery) {
    Link link = sender.links.computeIfAbsent(delivery.receiver(), unused -> new Link());
    if (nowNs >= link.nextJitterDrawNs) {
      link.nextJitterDrawNs = nowNs + JITTER_INTERVAL_NS;
      link.jitterNs = Math.round(random.nextExponential() * MEAN_JITTER_NS);
    }
    long hopNs = NETWORK_DELAY_NS + sender.hopDelayNs + nodes.get(delivery.receiver()).hopDelayNs;
    long arrivalNs = nowNs + hopNs + link.jitterNs + sender.extraOutputDelayNs;
    roundTrips.recordMessage(
        delivery.sender(), delivery.receiver(), delivery.message(), nowNs, arrivalNs);
    link.lastArrivalStep = Math.max(link.lastArrivalStep, arrivalNs / STEP_NS);
    deliveriesByStep
        .computeIfAbsent(link.lastArrivalStep, unused -> new ArrayList<>())
        .add(delivery);
  }
}
