package io.leglock.simulation.fault;

import static io.leglock.simulation.runtime.Scheduler.MILLISECOND_NS;
import static io.leglock.simulation.runtime.Scheduler.SECOND_NS;

import io.leglock.protocol.cluster.ShardStatus;
import io.leglock.protocol.message.MessageType;
import io.leglock.simulation.cluster.Cluster;
import io.leglock.simulation.cluster.ConfigOperator;
import io.leglock.simulation.cluster.CoordinatorProcess;
import io.leglock.simulation.cluster.GatewayProcess;
import io.leglock.simulation.cluster.Workload;
import io.leglock.simulation.runtime.NetworkFaults.Effect;
import io.leglock.simulation.runtime.NetworkFaults.MessageFault;
import io.leglock.simulation.runtime.Scheduler;
import io.leglock.simulation.runtime.SeededRandom;
import io.leglock.simulation.runtime.SimulatedProcess;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.BooleanSupplier;

/** Changes the config during the workload, under faults that outlast a config lease. */
public final class ConfigFaults {
  /** Any two clocks then differ by less than the 5% that the lease tolerates. */
  private static final int MAX_DRIFT_PPM = 24_000;

  private static final List<FaultKind> NODE_FAULTS =
      List.of(
          FaultKind.CRASH,
          FaultKind.CRASH_COORDINATORS,
          FaultKind.PAUSE,
          FaultKind.ISOLATION,
          FaultKind.PARTITION,
          FaultKind.MESSAGE_FAULT,
          FaultKind.DISK_STALL);

  private final Cluster cluster;
  private final Workload workload;
  private final Faults faults;
  private final LivenessChecks liveness;
  private final ConfigOperator operator;
  private final Scheduler scheduler;
  private final SeededRandom random;

  /**
   * The disk budget does not know when the config log has caught up, so one node has every loss.
   */
  private final CoordinatorProcess unreliableNode;

  public ConfigFaults(Cluster cluster, Workload workload, Faults faults, LivenessChecks liveness) {
    this.cluster = cluster;
    this.workload = workload;
    this.faults = faults;
    this.liveness = liveness;
    operator = Objects.requireNonNull(cluster.getConfigOperator());
    scheduler = cluster.getContext().scheduler();
    random = cluster.getContext().random();
    unreliableNode = random.pickElement(cluster.getCoordinators());
  }

  /** Ends with a healed cluster, in which one more change has completed. */
  public void runPhase() {
    liveness.awaitNewCommits(cluster.getShape().listShards());
    unreliableNode.takeBackup();
    cluster.getClientInvariants().excuseStartDeadlines();
    cluster
        .listProcesses()
        .forEach(
            process ->
                process.getClock().setDriftPpm(random.nextInt(-MAX_DRIFT_PPM, MAX_DRIFT_PPM)));
    long durationNs = random.nextLong(6 * SECOND_NS, 12 * SECOND_NS);
    long endNs = scheduler.getNowNs() + durationNs;
    BooleanSupplier isActive = () -> scheduler.getNowNs() < endNs;
    if (operator.hasSpare() && random.nextBoolean()) {
      // This outlasts the timeout after which a spare replaces the node.
      faults.injectFault(
          random.pickElement(List.of(FaultKind.CRASH, FaultKind.PAUSE)), pickNode(), durationNs);
    }
    long meanFaultIntervalNs = random.nextLogUniform(400 * MILLISECOND_NS, 3 * SECOND_NS);
    scheduler.repeatWhile(
        isActive, () -> random.nextLong(2 * meanFaultIntervalNs), this::injectRandomFault);
    scheduler.repeatWhile(
        isActive, () -> random.nextLong(2 * SECOND_NS), operator::proposeRandomChange);
    scheduler.repeatWhile(
        isActive, () -> random.nextLong(400 * MILLISECOND_NS), workload::sendRandomRequest);
    scheduler.repeatWhile(
        isActive, () -> random.nextLong(400 * MILLISECOND_NS), workload::sendRevocableRequest);
    scheduler.runFor(durationNs);

    faults.healCluster();
    // The change follows any that an earlier leader has logged and not committed.
    long revision = operator.getLatestRevision();
    scheduler.repeatWhile(
        () -> operator.getLatestRevision() <= revision + 1,
        () -> 200 * MILLISECOND_NS,
        operator::proposeEmptyChange);
    liveness.awaitRecovery(
        () ->
            operator.getLatestRevision() > revision + 1
                ? Optional.empty()
                : Optional.of("no change commits"));
    liveness.awaitRecovery(operator::findUnfinishedChange);
  }

  private void injectRandomFault() {
    long durationNs = random.nextLong(100 * MILLISECOND_NS, 6 * SECOND_NS);
    CoordinatorProcess node = pickNode();
    GatewayProcess gateway = random.pickElement(cluster.getGateways());
    switch (random.nextInt(9)) {
      case 0 -> {
        faults.replaceDisk(unreliableNode, /* isEmpty= */ random.nextBoolean(0.3));
        faults.scheduleUnlessHealed(random.nextLong(SECOND_NS), unreliableNode::startProcess);
      }
      case 1 -> {
        cluster.getNetwork().crashProcess(gateway, random.nextBoolean());
        faults.scheduleUnlessHealed(random.nextLong(SECOND_NS), gateway::startProcess);
      }
      case 2 ->
          isolateProcesses(
              List.of(node, gateway, random.nextBoolean() ? unreliableNode : pickNode()),
              durationNs);
      case 3 -> dropConfigMessages(random.nextBoolean(0.7) ? node : gateway, durationNs);
      case 4 -> {
        // A preferred leader then regains a shard that has logged a revision which it lacks.
        dropConfigMessages(node, 6 * SECOND_NS);
        node.pauseFor(2 * SECOND_NS);
        faults.scheduleUnlessHealed(SECOND_NS, operator::proposeEmptyChange);
      }
      default -> faults.injectFault(random.pickElement(NODE_FAULTS), node, durationNs);
    }
  }

  private void isolateProcesses(List<SimulatedProcess> minority, long durationNs) {
    List<SimulatedProcess> others = new ArrayList<>(cluster.listNodes());
    others.addAll(cluster.getGateways());
    others.removeAll(minority);
    faults.scheduleUnlessHealed(durationNs, faults.cutLinks(minority, others));
  }

  /** The replicas of {@code process} then learn of revisions that it cannot fetch. */
  private void dropConfigMessages(SimulatedProcess process, long durationNs) {
    MessageFault fault =
        new MessageFault(
            Effect.LOSS, 1, SECOND_NS, EnumSet.of(MessageType.CONFIG_MESSAGE), List.of(process));
    faults.scheduleUnlessHealed(
        durationNs, cluster.getNetwork().getFaults().addMessageFault(fault));
  }

  private CoordinatorProcess pickNode() {
    Optional<ShardStatus> leader =
        cluster.findLeaderStatus(random.nextInt(cluster.getShape().shardCount()));
    return leader.isPresent() && random.nextBoolean()
        ? cluster.getCoordinators().get(leader.get().node())
        : random.pickElement(cluster.getCoordinators());
  }
}
