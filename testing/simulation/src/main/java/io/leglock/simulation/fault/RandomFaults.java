package io.leglock.simulation.fault;

import static io.leglock.simulation.runtime.Scheduler.MILLISECOND_NS;
import static io.leglock.simulation.runtime.Scheduler.SECOND_NS;

import io.leglock.protocol.actor.Address;
import io.leglock.protocol.cluster.ShardStatus;
import io.leglock.protocol.message.Message;
import io.leglock.protocol.message.MessageType;
import io.leglock.simulation.cluster.Cluster;
import io.leglock.simulation.cluster.NodeProcess;
import io.leglock.simulation.cluster.Workload;
import io.leglock.simulation.runtime.MessageObserver;
import io.leglock.simulation.runtime.Scheduler;
import io.leglock.simulation.runtime.SeededRandom;
import java.util.EnumSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * Runs the workload under overlapping faults. Each run enables only some kinds, at its own rates
 * (swarm testing), because a run with every fault spends its time without a leader. Faults start at
 * random times, and at the sending of chosen message types, where the races are.
 */
public final class RandomFaults implements MessageObserver {
  private final Cluster cluster;
  private final Workload workload;
  private final Faults faults;
  private final Scheduler scheduler;
  private final SeededRandom random;
  private final FaultProfile profile;
  private final List<FaultKind> enabledKinds;
  private final List<MessageType> triggerTypes;
  private final long meanFaultIntervalNs;
  private final long maxFaultDurationNs;
  private long nextTriggerNs;
  private long endNs;

  public RandomFaults(Cluster cluster, Workload workload, Faults faults) {
    this.cluster = cluster;
    this.workload = workload;
    this.faults = faults;
    scheduler = cluster.getContext().scheduler();
    random = cluster.getContext().random();
    profile = random.pickElement(FaultProfile.PROFILES);
    enabledKinds =
        random.pickElements(
            profile.kinds(), (int) random.nextLogUniform(3, profile.kinds().size() + 1L));
    triggerTypes = random.pickElements(profile.triggerTypes(), random.nextInt(1, 4));
    meanFaultIntervalNs =
        random.nextLogUniform(80 * MILLISECOND_NS, profile.maxIntervalMs() * MILLISECOND_NS);
    maxFaultDurationNs = random.nextLogUniform(meanFaultIntervalNs / 4, 4 * meanFaultIntervalNs);
  }

  /** Returns with faults still in force and groups still open. */
  public void runPhase() {
    long durationNs = random.nextLong(2 * SECOND_NS, 6 * SECOND_NS);
    endNs = scheduler.getNowNs() + durationNs;
    cluster.getNetwork().addObserver(this);
    addStandingFaults(durationNs);
    long meanRequestIntervalNs = random.nextLogUniform(10 * MILLISECOND_NS, 60 * MILLISECOND_NS);
    scheduler.repeatWhile(
        this::isActive,
        () -> random.nextLong(2 * meanRequestIntervalNs),
        workload::sendRandomRequest);
    scheduler.repeatWhile(
        this::isActive,
        () -> random.nextLong(2 * meanFaultIntervalNs),
        () -> {
          submitBurst();
          scheduleFaults(pickNode(), 20 * MILLISECOND_NS);
        });
    scheduler.repeatWhile(
        this::isActive,
        () -> random.nextLong(3 * SECOND_NS),
        () -> workload.getTradeDates().advanceDate(this::isActive));
    if (random.nextBoolean(0.4)) {
      addGatewayFaults();
    }
    scheduler.runFor(durationNs);
    submitBurst();
    scheduler.runFor(random.nextLong(4 * MILLISECOND_NS, 20 * MILLISECOND_NS));
  }

  @Override
  public void onSend(Address sender, Message body, long localNs) {
    if (isActive()
        && scheduler.getNowNs() >= nextTriggerNs
        && triggerTypes.contains(body.getType())
        && random.nextBoolean(0.3)) {
      nextTriggerNs = scheduler.getNowNs() + random.nextLong(2 * meanFaultIntervalNs);
      NodeProcess node =
          random.nextBoolean()
                  && cluster.getNetwork().getProcess(sender) instanceof NodeProcess source
              ? source
              : pickNode();
      scheduleFaults(node, MILLISECOND_NS);
    }
  }

  private boolean isActive() {
    return scheduler.getNowNs() < endNs;
  }

  private void addGatewayFaults() {
    long meanIntervalNs = random.nextLogUniform(50 * MILLISECOND_NS, SECOND_NS);
    scheduler.repeatWhile(
        this::isActive,
        () -> random.nextLong(2 * meanIntervalNs),
        new GatewayFaults(cluster, faults)::injectRandomFault);
    scheduler.repeatWhile(
        this::isActive,
        () -> random.nextLong(400 * MILLISECOND_NS),
        workload::sendRevocableRequest);
  }

  private void addStandingFaults(long durationNs) {
    if (random.nextBoolean(0.3)) {
      cluster.getVenues().forEach(faults::changeSettings);
    }
    for (int count = random.nextInt(3); count > 0; count--) {
      faults.addMessageFault(cluster.listProcesses(), durationNs);
    }
    if (random.nextBoolean()) {
      faults.addMessageFault(
          EnumSet.of(random.pickElement(profile.triggerTypes())),
          random.nextDouble(0.5),
          cluster.listNodes(),
          durationNs);
    }
    // With working votes and a failing second phase, most groups need the venues' ballots.
    for (int count = random.nextBoolean(profile.venueProbability()) ? random.nextInt(1, 5) : 0;
        count > 0;
        count--) {
      Set<MessageType> types = EnumSet.range(MessageType.CONFIRM, MessageType.FORGOTTEN);
      types.addAll(EnumSet.of(MessageType.INTENT_REQUEST, MessageType.INTENT_REPORT));
      types.removeIf(type -> type != MessageType.CONFIRM && random.nextBoolean());
      faults.addMessageFault(types, random.nextDouble(0.5, 1), cluster.getVenues(), durationNs);
    }
  }

  private void submitBurst() {
    for (int count = random.nextInt(1, 5); count > 0; count--) {
      scheduler.scheduleAfter(random.nextLong(4 * MILLISECOND_NS), workload::submitNewGroup);
    }
  }

  /** Schedules a fault at {@code node}, and sometimes others that overlap it. */
  private void scheduleFaults(NodeProcess node, long maxDelayNs) {
    FaultKind kind = random.pickElement(enabledKinds);
    long durationNs =
        random.nextBoolean()
            ? random.nextLogUniform(MILLISECOND_NS, maxFaultDurationNs)
            : random.nextLong(MILLISECOND_NS, maxFaultDurationNs);
    faults.scheduleUnlessHealed(
        random.nextLong(maxDelayNs), () -> faults.injectFault(kind, node, durationNs));
    if (random.nextBoolean(0.35)) {
      scheduleFaults(pickNode(), maxDelayNs);
    }
  }

  private NodeProcess pickNode() {
    if (random.nextBoolean(profile.venueProbability())) {
      return random.nextBoolean(profile.venueProbability())
          ? faults.getUnreliableVenue()
          : random.pickElement(cluster.getVenues());
    }
    Optional<ShardStatus> leader =
        cluster.findLeaderStatus(random.nextInt(cluster.getShape().shardCount()));
    return leader.isPresent() && random.nextBoolean(0.4)
        ? cluster.getCoordinators().get(leader.get().node())
        : random.pickElement(cluster.getCoordinators());
  }
}
