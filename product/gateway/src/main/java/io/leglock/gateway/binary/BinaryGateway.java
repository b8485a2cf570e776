package io.leglock.gateway.binary;

import io.leglock.protocol.access.AccessPolicy;
import io.leglock.protocol.cluster.Topology;
import io.leglock.protocol.metrics.Metrics;
import io.leglock.transport.ActorHost;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.function.Function;

/** Runs a {@link GatewayActor} on each of a process's gateway threads. It is thread-safe. */
public final class BinaryGateway {
  private record GatewayThread(ActorHost host, GatewayActor actor) {}

  /** Long enough for a nearby client to connect to another gateway. */
  private static final long MIN_DRAIN_NS = TimeUnit.MILLISECONDS.toNanos(250);

  private static final long MAX_DRAIN_NS = TimeUnit.SECONDS.toNanos(1);
  private static final long DRAIN_POLL_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(10);

  private final List<GatewayThread> threads = new ArrayList<>();
  private final AtomicLong connectionCount;
  private volatile long shutdownStartNs;

  /** Starts {@code hosts}, which their creator closes. They serve once they have a lease. */
  public BinaryGateway(
      List<ActorHost> hosts,
      String serviceToken,
      Topology topology,
      AccessPolicy policy,
      Metrics metrics) {
    connectionCount = metrics.getGauge(TraderSessions.CONNECTION_GAUGE);
    for (ActorHost host : hosts) {
      GatewayActor actor =
          new GatewayActor(
              serviceToken, topology, policy, host, host::updateTopology, new Random(), metrics);
      actor.setPolicyExpiry(0);
      threads.add(new GatewayThread(host, host.start(nowNs -> actor)));
    }
  }

  public List<ActorHost> listHosts() {
    return threads.stream().map(GatewayThread::host).toList();
  }

  /** Creates one service on each thread. Call it before clients can connect. */
  public void addService(Function<ActorHost, ConnectionService> factory) {
    for (GatewayThread thread : threads) {
      thread.host().execute(() -> thread.actor().addService(factory.apply(thread.host())));
    }
  }

  public void applyConfig(Topology topology, AccessPolicy policy) {
    runOnActors(actor -> actor.updateConfiguration(topology, policy));
  }

  public void extendLease(long expiryNs) {
    runOnActors(actor -> actor.setPolicyExpiry(expiryNs));
  }

  public void beginShutdown() {
    shutdownStartNs = System.nanoTime();
    runOnActors(GatewayActor::beginShutdown);
  }

  /** Waits, for at most a second after {@link #beginShutdown}, until the clients have moved. */
  public void awaitDrain() {
    while (connectionCount.get() > 0 && System.nanoTime() - shutdownStartNs < MAX_DRAIN_NS) {
      if (System.nanoTime() - shutdownStartNs >= MIN_DRAIN_NS && isIdle()) {
        return;
      }
      LockSupport.parkNanos(DRAIN_POLL_INTERVAL_NS);
    }
  }

  /** Returns whether no request was open at a recent time. */
  public boolean isIdle() {
    return threads.stream().allMatch(thread -> thread.actor().isIdle());
  }

  private void runOnActors(Consumer<GatewayActor> action) {
    for (GatewayThread thread : threads) {
      thread.host().execute(() -> action.accept(thread.actor()));
    }
  }
}
