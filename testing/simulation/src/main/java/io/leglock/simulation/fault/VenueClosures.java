package io.leglock.simulation.fault;

import static io.leglock.simulation.runtime.Scheduler.MILLISECOND_NS;
import static io.leglock.simulation.runtime.Scheduler.SECOND_NS;

import io.leglock.protocol.message.MessageType;
import io.leglock.protocol.paxos.Witnesses;
import io.leglock.simulation.cluster.Cluster;
import io.leglock.simulation.cluster.CoordinatorProcess;
import io.leglock.simulation.cluster.VenueProcess;
import io.leglock.simulation.cluster.Workload;
import io.leglock.simulation.runtime.NetworkFaults.Effect;
import io.leglock.simulation.runtime.NetworkFaults.MessageFault;
import io.leglock.simulation.runtime.RunContext;
import io.leglock.simulation.runtime.SeededRandom;
import io.leglock.simulation.runtime.SimulatedProcess;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;

/** Closes and opens venues during faults, and requires progress with the closed ones off. */
public final class VenueClosures {
  private final Cluster cluster;
  private final Workload workload;
  private final Faults faults;
  private final LivenessChecks liveness;
  private final RunContext context;
  private final SeededRandom random;
  private boolean isChangingVenues;

  public VenueClosures(Cluster cluster, Workload workload, Faults faults, LivenessChecks liveness) {
    this.cluster = cluster;
    this.workload = workload;
    this.faults = faults;
    this.liveness = liveness;
    context = cluster.getContext();
    random = context.random();
  }

  /** Requires a ready cluster, and leaves every venue open. */
  public void runPhase() {
    context.metrics().countEvent("script_venue_closures");
    if (random.nextBoolean()) {
      changeVenuesDuringFaults();
    }
    List<VenueProcess> openVenues =
        random.nextBoolean() ? drawVenues() : listVenuesWithoutWitness();
    liveness.awaitOpenVenues(openVenues);
    List<VenueProcess> closedVenues = new ArrayList<>(cluster.getVenues());
    closedVenues.removeAll(openVenues);
    loseReleaseOfOneVenueGroup(openVenues);
    closedVenues.forEach(faults::crashNode);
    loseReleaseOfOneVenueGroup(openVenues);
    restartWithOneDeadVenue(openVenues);
    cluster.setOpenVenues(cluster.getVenues());
  }

  private List<VenueProcess> drawVenues() {
    return random.pickElements(cluster.getVenues(), random.nextInt(cluster.getVenues().size() + 1));
  }

  /** Omits the default witness of the venue that may lose its disk. */
  private List<VenueProcess> listVenuesWithoutWitness() {
    int witness =
        Witnesses.findWitness(faults.getUnreliableVenue().getIndex(), cluster.getVenues().size());
    return cluster.getVenues().stream().filter(venue -> venue.getIndex() != witness).toList();
  }

  private void changeVenuesDuringFaults() {
    isChangingVenues = true;
    context
        .scheduler()
        .repeatWhile(
            () -> isChangingVenues,
            () -> random.nextLong(SECOND_NS),
            () -> cluster.setOpenVenues(drawVenues()));
    new RandomFaults(cluster, workload, faults).runPhase();
    isChangingVenues = false;
    cluster.setOpenVenues(cluster.getVenues());
    liveness.checkFullRecovery();
  }

  /** The venue hears no CONFIRM, asks its witness, and returns on a disk with or without a lock. */
  private void loseReleaseOfOneVenueGroup(List<VenueProcess> openVenues) {
    VenueProcess venue = faults.getUnreliableVenue();
    if (!openVenues.contains(venue)) {
      return;
    }
    Runnable confirmDelivery = dropMessages(MessageType.CONFIRM, cluster.getVenues());
    Runnable reportDelivery = dropMessages(MessageType.INTENT_REPORT, cluster.getCoordinators());
    workload.submitToVenues(0, List.of(venue), result -> {});
    context.scheduler().runFor(random.nextLong(100 * MILLISECOND_NS));
    venue.takeBackup();
    context.scheduler().runFor(random.nextLong(2 * SECOND_NS));
    faults.replaceDisk(venue, /* isEmpty= */ random.nextBoolean());
    confirmDelivery.run();
    reportDelivery.run();
    venue.startProcess();
    liveness.awaitRecovery(venue::findWaitReason);
    liveness.awaitFinishedGroups();
  }

  private Runnable dropMessages(MessageType type, List<? extends SimulatedProcess> processes) {
    return cluster
        .getNetwork()
        .getFaults()
        .addMessageFault(new MessageFault(Effect.LOSS, 1, 1, EnumSet.of(type), processes));
  }

  private void restartWithOneDeadVenue(List<VenueProcess> openVenues) {
    List<VenueProcess> runningVenues = new ArrayList<>(openVenues);
    if (openVenues.size() >= 3) {
      context.metrics().countEvent("script_cold_start_with_dead_venue");
      faults.crashNode(runningVenues.remove(0));
    }
    cluster.getCoordinators().forEach(faults::crashNode);
    cluster.getCoordinators().forEach(CoordinatorProcess::startProcess);
    liveness.awaitVerifiedShards();
    if (!runningVenues.isEmpty()) {
      liveness.awaitNewCommits(cluster.getShape().listShards(), runningVenues);
      liveness.awaitNewCommits(cluster.getShape().listShards(), runningVenues.subList(0, 1));
    }
  }
}
