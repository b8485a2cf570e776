package io.leglock.transport;

import static org.assertj.core.api.Assertions.assertThat;

import io.leglock.protocol.actor.Address;
import io.leglock.protocol.cluster.Endpoint;
import io.leglock.protocol.cluster.Topology;
import io.leglock.protocol.group.Catalog;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.extension.AfterEachCallback;
import org.junit.jupiter.api.extension.ExtensionContext;

/** Starts hosts of a loopback cluster with two coordinators and two venues, and closes them. */
final class TestHosts implements AfterEachCallback {
  static final String CLUSTER_ID = "test-cluster";
  static final Address C0 = Address.ofCoordinator(0, 0);
  static final Address C1 = Address.ofCoordinator(1, 0);
  static final Address V00 = Address.ofVenue(0);
  static final Address V01 = Address.ofVenue(1);
  static final int TIMEOUT_MS = 60_000;

  private final Topology topology;
  private final List<ActorHost> hosts = new ArrayList<>();

  TestHosts() {
    this(1);
  }

  TestHosts(int laneCount) {
    topology = createTopology(laneCount);
  }

  HostSettings createSettings(Address self) {
    return HostSettings.forNode(CLUSTER_ID, self, topology);
  }

  Endpoint getEndpoint(Address address) {
    return topology.findEndpoint(address);
  }

  RecordingActor startNode(Address self) {
    return startHost(createSettings(self));
  }

  RecordingActor startHost(HostSettings settings) {
    return startHost(settings, new RecordingActor());
  }

  <A extends RecordingActor> A startHost(HostSettings settings, A actor) {
    return startHost(
        settings, new LinkTimeouts(TIMEOUT_MS, TIMEOUT_MS, TIMEOUT_MS, TIMEOUT_MS), actor);
  }

  <A extends RecordingActor> A startHost(HostSettings settings, LinkTimeouts timeouts, A actor) {
    return createHost(settings, timeouts, actor).start(nowNs -> actor);
  }

  ActorHost createHost(HostSettings settings, LinkTimeouts timeouts, RecordingActor actor) {
    actor.host = new ActorHost(settings, timeouts, actor.metrics, actor.failures::add);
    hosts.add(actor.host);
    return actor.host;
  }

  static <T> T takeNext(BlockingQueue<T> queue) throws InterruptedException {
    T value = queue.poll(TIMEOUT_MS, TimeUnit.MILLISECONDS);
    assertThat(value).as("the next event").isNotNull();
    return value;
  }

  static void waitUntil(BooleanSupplier condition) throws InterruptedException {
    for (int elapsedMs = 0; !condition.getAsBoolean(); elapsedMs += 5) {
      assertThat(elapsedMs).as("milliseconds waited for the condition").isLessThan(TIMEOUT_MS);
      Thread.sleep(5);
    }
  }

  @Override
  public void afterEach(ExtensionContext context) {
    closeHosts();
  }

  void closeHosts() {
    hosts.forEach(ActorHost::close);
  }

  private static Topology createTopology(int laneCount) {
    InetAddress loopback = InetAddress.getLoopbackAddress();
    List<Endpoint> endpoints = new ArrayList<>();
    while (endpoints.size() < 4) {
      try (ServerSocket socket = new ServerSocket(0, 1, loopback)) {
        Endpoint endpoint = new Endpoint(loopback.getHostAddress(), socket.getLocalPort());
        if (!endpoints.contains(endpoint)) {
          endpoints.add(endpoint);
        }
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
    return new Topology(
        1,
        new Catalog(2, 1, 1),
        laneCount,
        endpoints.subList(0, 2),
        endpoints.subList(2, 4),
        List.of());
  }
}
