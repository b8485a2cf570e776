package io.leglock.simulation.fault;

import static io.leglock.simulation.runtime.Scheduler.MILLISECOND_NS;
import static io.leglock.simulation.runtime.Scheduler.SECOND_NS;

import io.leglock.protocol.actor.Address;
import io.leglock.simulation.cluster.Cluster;
import io.leglock.simulation.cluster.GatewayProcess;
import io.leglock.simulation.runtime.NetworkFaults.Partition;
import io.leglock.simulation.runtime.RunContext;
import io.leglock.simulation.runtime.SeededRandom;
import io.leglock.simulation.runtime.SimulatedNetwork;
import io.leglock.simulation.runtime.SimulatedProcess;
import java.util.List;
import java.util.Locale;

/** Injects faults at the gateways, beside those of the nodes, which they do not make rarer. */
final class GatewayFaults {
  private enum Kind {
    CRASH,
    PAUSE,
    ISOLATION,
    MESSAGE_FAULT,
    CONNECTION_RESET,
    LEASE_LOSS,
    DRAIN,
    TOKEN_REPLACEMENT,
    INTAKE_LIMIT
  }

  private final Cluster cluster;
  private final Faults faults;
  private final RunContext context;
  private final SeededRandom random;
  private final SimulatedNetwork network;

  GatewayFaults(Cluster cluster, Faults faults) {
    this.cluster = cluster;
    this.faults = faults;
    context = cluster.getContext();
    random = context.random();
    network = cluster.getNetwork();
  }

  void injectRandomFault() {
    Kind kind = random.pickElement(List.of(Kind.values()));
    GatewayProcess gateway = random.pickElement(cluster.getGateways());
    long durationNs = random.nextLogUniform(10 * MILLISECOND_NS, 3 * SECOND_NS);
    context
        .trace()
        .recordEvent(kind + " at " + gateway + " for " + durationNs / MILLISECOND_NS + " ms");
    context.metrics().countEvent("gateway_" + kind.name().toLowerCase(Locale.ROOT));
    switch (kind) {
      case CRASH -> {
        network.crashProcess(gateway, random.nextBoolean());
        faults.scheduleUnlessHealed(durationNs, gateway::startProcess);
      }
      case PAUSE -> gateway.pauseFor(durationNs);
      case ISOLATION -> isolateGateway(gateway, durationNs);
      case MESSAGE_FAULT -> faults.addMessageFault(List.of(gateway), durationNs);
      case CONNECTION_RESET -> resetConnections(gateway.getAddress());
      case LEASE_LOSS -> suspendLease(gateway, durationNs);
      case INTAKE_LIMIT -> limitIntake(durationNs);
      case DRAIN -> cluster.drawGatewaysInService();
      case TOKEN_REPLACEMENT -> {
        // A config change completes once each gateway has it, or has lost its lease.
        cluster.getGateways().stream()
            .filter(unused -> random.nextBoolean())
            .forEach(outdated -> suspendLease(outdated, durationNs));
        cluster.replaceRevocableToken();
      }
    }
  }

  private void limitIntake(long durationNs) {
    long intervalNs = random.nextLogUniform(100 * MILLISECOND_NS, 60 * SECOND_NS);
    for (long delayNs = 0; delayNs < durationNs; delayNs += 200 * MILLISECOND_NS) {
      faults.scheduleUnlessHealed(
          delayNs, () -> cluster.getGateways().forEach(gateway -> gateway.limitIntake(intervalNs)));
    }
  }

  private void suspendLease(GatewayProcess gateway, long durationNs) {
    gateway.setLeased(false);
    faults.scheduleUnlessHealed(durationNs, () -> gateway.setLeased(true));
  }

  private void isolateGateway(GatewayProcess gateway, long durationNs) {
    List<SimulatedProcess> processes = cluster.listProcesses();
    List<SimulatedProcess> peers =
        random.pickElements(processes, random.nextInt(1, processes.size() + 1));
    boolean isOneWay = random.nextBoolean(0.4);
    Partition partition =
        random.nextBoolean()
            ? new Partition(List.of(gateway), peers, isOneWay)
            : new Partition(peers, List.of(gateway), isOneWay);
    faults.scheduleUnlessHealed(durationNs, network.getFaults().addPartition(partition));
  }

  private void resetConnections(Address gateway) {
    List<Address> addresses = network.listAddresses();
    for (Address peer : random.pickElements(addresses, addresses.size() / 2)) {
      if (peer.role() == Address.Role.CLIENT) {
        network.reportDisconnect(gateway, peer);
      } else {
        network.reportDisconnect(peer, gateway);
      }
    }
  }
}
