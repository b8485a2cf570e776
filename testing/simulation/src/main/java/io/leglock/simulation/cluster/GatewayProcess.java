package io.leglock.simulation.cluster;

import io.leglock.gateway.binary.GatewayActor;
import io.leglock.protocol.actor.Actor;
import io.leglock.protocol.actor.Address;
import io.leglock.protocol.cluster.Endpoint;
import io.leglock.simulation.runtime.EventLoop;
import io.leglock.simulation.runtime.SimulatedProcess;
import java.util.List;
import java.util.Random;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A production {@link GatewayActor}. Without its config lease, it misses every config change. */
public final class GatewayProcess extends SimulatedProcess {
  /** Above the index of any node. */
  private static final int FIRST_ADDRESS_INDEX = 1_000;

  private final Cluster cluster;
  private final Address address;
  private @Nullable GatewayActor actor;
  private boolean hasLease;

  GatewayProcess(Cluster cluster, int index) {
    super(cluster.getContext(), "G" + index);
    this.cluster = cluster;
    address = toAddress(toEndpoint(index));
  }

  static Endpoint toEndpoint(int index) {
    return new Endpoint("simulated", index);
  }

  static Address toAddress(Endpoint endpoint) {
    return Address.ofCoordinator(FIRST_ADDRESS_INDEX + endpoint.port(), 0);
  }

  public Address getAddress() {
    return address;
  }

  /** Ends the lease, or renews it with the current config. */
  public void setLeased(boolean isLeased) {
    hasLease = isLeased;
    reloadConfig();
    runOnActor(running -> running.setPolicyExpiry(isLeased ? Actor.NO_DEADLINE : 0));
  }

  void reloadConfig() {
    if (hasLease) {
      runOnActor(
          running -> running.updateConfiguration(cluster.getTopology(), cluster.getPolicy()));
    }
  }

  @Override
  protected List<EventLoop> createLoops() {
    hasLease = true;
    actor =
        new GatewayActor(
            ClusterShape.GATEWAY_TOKEN,
            cluster.getTopology(),
            cluster.getPolicy(),
            cluster.getNetwork().createLink(address, GatewayProcess::toAddress),
            topology -> {},
            new Random(context.random().nextLong()),
            context.metrics());
    return List.of(new EventLoop(this, address, actor, () -> null));
  }

  @Override
  protected void crashDisk(boolean isPowerLoss) {
    actor = null;
  }

  private void runOnActor(Consumer<GatewayActor> action) {
    GatewayActor running = actor;
    if (running != null) {
      submitTask(0, nowNs -> action.accept(running));
    }
  }
}
