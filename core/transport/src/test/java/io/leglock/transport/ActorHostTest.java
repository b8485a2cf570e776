package io.leglock.transport;

import static io.leglock.transport.TestHosts.C0;
import static io.leglock.transport.TestHosts.C1;
import static io.leglock.transport.TestHosts.TIMEOUT_MS;
import static io.leglock.transport.TestHosts.V00;
import static io.leglock.transport.TestHosts.V01;
import static io.leglock.transport.TestHosts.takeNext;
import static io.leglock.transport.TestHosts.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.leglock.protocol.actor.Address;
import io.leglock.protocol.cluster.Endpoint;
import io.leglock.protocol.codec.MalformedDataException;
import io.leglock.protocol.message.Message;
import io.leglock.protocol.message.client.HaltReply;
import io.leglock.protocol.message.client.Hello;
import io.leglock.protocol.message.client.LeaderNotice;
import io.leglock.protocol.message.commit.Confirm;
import io.leglock.protocol.message.commit.Inquiry;
import io.leglock.protocol.message.replica.ConsensusMessage;
import io.leglock.transport.RecordingActor.Delivery;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ActorHostTest {
  @RegisterExtension final TestHosts hosts = new TestHosts();

  @Test
  void oneBatchIsOneWriteAndTheReplyReusesTheConnection() throws Exception {
    RecordingActor coordinator = hosts.startNode(C0);
    RecordingActor venue = hosts.startNode(V00);
    coordinator.host.execute(
        () ->
            IntStream.range(0, 20_000)
                .forEach(index -> coordinator.host.send(V00, new Confirm(0, index))));
    for (int index = 0; index < 20_000; index++) {
      assertThat(takeNext(venue.deliveries)).isEqualTo(new Delivery(C0, new Confirm(0, index)));
    }
    venue.sendMessage(C0, new Inquiry(0, 7));

    assertThat(takeNext(coordinator.deliveries)).isEqualTo(new Delivery(V00, new Inquiry(0, 7)));
    assertThat(coordinator.metrics.getCounter("link_writes")).hasValue(1);
    assertThat(coordinator.getConnectionCount()).isEqualTo(1);
  }

  @Test
  void dialsOverTcpIfThePeerHasNoUnixSocket() throws Exception {
    RecordingActor venue = hosts.startNode(V00);
    RecordingActor coordinator = hosts.startHost(hosts.createSettings(C0).withUnixSockets());

    coordinator.sendMessage(V00, new Confirm(0, 7));

    assertThat(takeNext(venue.deliveries)).isEqualTo(new Delivery(C0, new Confirm(0, 7)));
    assertThat(coordinator.getConnectionCount()).isEqualTo(1);
  }

  @Test
  void carriesASnapshotLargerThanTheConnectingQueue() throws Exception {
    RecordingActor receiver = hosts.startNode(C1);
    byte[] payload = new byte[3 * Router.MAX_CONNECTING_QUEUE_BYTES];
    new Random(1).nextBytes(payload);
    RecordingActor sender = hosts.startNode(C0);
    sender.host.execute(
        () -> {
          sender.host.send(C1, new ConsensusMessage(0, payload));
          sender.host.send(C1, new Inquiry(0, 1));
        });

    assertThat(((ConsensusMessage) takeNext(receiver.deliveries).message()).payload())
        .isEqualTo(payload);
    assertThat(sender.metrics.getCounter("link_dropped_messages")).hasValue(1);
  }

  @Test
  void pollsAtEachDeadlineAndOnEachWakeUp() throws Exception {
    // If only the host's periodic tick polled, 1,000 rounds would exceed the test's timeout.
    int roundCount = 1_000;
    AtomicInteger pollCount = new AtomicInteger();
    hosts.startHost(
        hosts.createSettings(C0),
        new RecordingActor() {
          @Override
          public long poll(long nowNs) {
            if (pollCount.incrementAndGet() < roundCount) {
              return nowNs + 100_000;
            }
            host.wakeUp();
            return NO_DEADLINE;
          }
        });
    waitUntil(() -> pollCount.get() >= 2 * roundCount);
  }

  @Test
  void reachesARestartedPeerWithoutReplayingOldMessages() throws Exception {
    RecordingActor coordinator = hosts.startNode(C0);
    RecordingActor venue = hosts.startNode(V00);
    coordinator.sendMessage(V00, new Confirm(0, 1));
    takeNext(venue.deliveries);
    venue.host.close();
    assertThat(takeNext(coordinator.disconnects)).isEqualTo(V00);
    coordinator.sendMessage(V00, new Confirm(0, 2));
    assertThat(takeNext(coordinator.disconnects)).isEqualTo(V00);

    RecordingActor restarted = hosts.startNode(V00);
    coordinator.sendMessage(V00, new Confirm(0, 3));
    assertThat(takeNext(restarted.deliveries).message()).isEqualTo(new Confirm(0, 3));
  }

  @Test
  void reportsAPeerOutsideTheTopologyAsDisconnected() throws Exception {
    RecordingActor coordinator = hosts.startNode(C0);
    coordinator.sendMessage(Address.ofVenue(9), new Confirm(0, 1));
    assertThat(takeNext(coordinator.disconnects)).isEqualTo(Address.ofVenue(9));
  }

  @Test
  void aNewConnectionReplacesAHalfOpenOne() throws Exception {
    RecordingActor coordinator = hosts.startNode(C0);
    try (RawPeer unusedHalfOpen = RawPeer.connectAs(V00, hosts.getEndpoint(C0));
        RawPeer restarted = RawPeer.connectAs(V00, hosts.getEndpoint(C0))) {
      coordinator.sendMessage(V00, new Confirm(0, 1));
      assertThat(restarted.readMessage()).isEqualTo(new Confirm(0, 1));
    }
  }

  @Test
  void aSimultaneousDialLosesNothingAndEndsWithOneConnection() throws Exception {
    RecordingActor coordinator =
        hosts.startHost(
            hosts.createSettings(C0),
            new LinkTimeouts(TIMEOUT_MS, TIMEOUT_MS, TIMEOUT_MS, 1),
            new RecordingActor());
    try (ServerSocket listener =
        new ServerSocket(hosts.getEndpoint(V00).port(), 1, InetAddress.getLoopbackAddress())) {
      coordinator.sendMessage(V00, new Confirm(0, 1));
      try (RawPeer accepted = new RawPeer(listener.accept());
          RawPeer dialed = RawPeer.connectAs(V00, hosts.getEndpoint(C0))) {
        assertThat(dialed.readMessage()).isEqualTo(new Confirm(0, 1));
        accepted.exchangeHandshakes(V00);
        waitUntil(() -> coordinator.getConnectionCount() == 1);
        coordinator.sendMessage(V00, new Confirm(0, 2));
        assertThat(accepted.readMessage()).isEqualTo(new Confirm(0, 2));
        assertThat(coordinator.disconnects).isEmpty();
      }
    }
  }

  @Test
  void aVenueClosesOnlyIdleConnectionsToVenues() throws Exception {
    RecordingActor venue =
        hosts.startHost(
            hosts.createSettings(V00),
            new LinkTimeouts(TIMEOUT_MS, TIMEOUT_MS, TIMEOUT_MS, 300),
            new RecordingActor());
    RecordingActor coordinator = hosts.startNode(C0);
    hosts.startNode(V01);
    venue.sendMessage(C0, new Inquiry(0, 1));
    takeNext(coordinator.deliveries);
    venue.sendMessage(V01, new Inquiry(0, 1));

    assertThat(takeNext(venue.disconnects)).isEqualTo(V01);
    assertThat(venue.getConnectionCount()).isEqualTo(1);
  }

  @Test
  void aClientClosesAnUnusedConnectionDespiteLeaderNotices() throws Exception {
    RecordingActor coordinator = hosts.startNode(C0);
    RecordingActor client =
        hosts.startHost(
            HostSettings.forClient(List.of(hosts.getEndpoint(C0))),
            new LinkTimeouts(TIMEOUT_MS, 2 * TIMEOUT_MS, TIMEOUT_MS, 300),
            new RecordingActor());
    client.host.updateTopology(hosts.createSettings(C0).topology());
    client.sendMessage(C0, new Hello(1, "token", 0));
    Address clientAddress = takeNext(coordinator.deliveries).sender();

    waitUntil(
        () -> {
          coordinator.sendMessage(clientAddress, new LeaderNotice(0, 1));
          return client.disconnects.contains(C0);
        });
  }

  @Test
  void standbyPeersConnectWithoutAMessageAndStayConnected() throws Exception {
    RecordingActor lowerVenue = hosts.startNode(V00);
    RecordingActor higherVenue =
        hosts.startHost(
            hosts.createSettings(V01),
            new LinkTimeouts(TIMEOUT_MS, TIMEOUT_MS, TIMEOUT_MS, 100),
            new RecordingActor());
    higherVenue.host.execute(() -> higherVenue.host.setStandbyPeers(List.of(V00)));
    waitForConnection(lowerVenue);
    assertThat(higherVenue.disconnects.poll(3 * LinkActivity.TICK_MS, TimeUnit.MILLISECONDS))
        .isNull();
    assertThat(lowerVenue.getConnectionCount()).isEqualTo(1);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aCoordinatorSendsOnTheConnectionToAStandbyVenue(boolean isOffloaded) throws Exception {
    RecordingActor venue = hosts.startNode(V01);
    RecordingActor coordinator = new RecordingActor();
    try (ActorHost host =
        new ActorHost(hosts.createSettings(C0), coordinator.metrics, coordinator.failures::add)) {
      coordinator.host = host;
      if (isOffloaded) {
        new VenueSockets(List.of(host), List.of(V01)).start();
      } else {
        host.setStandbyPeers(List.of(V01));
      }
      host.start(nowNs -> coordinator);
      waitForConnection(venue);

      coordinator.sendMessage(V01, new Confirm(0, 7));

      assertThat(takeNext(venue.deliveries)).isEqualTo(new Delivery(C0, new Confirm(0, 7)));
      assertThat(venue.getConnectionCount()).isEqualTo(1);
    }
  }

  private static void waitForConnection(RecordingActor actor) throws InterruptedException {
    for (int waitedMs = 0;
        actor.getConnectionCount() == 0 && waitedMs < TIMEOUT_MS;
        waitedMs += 10) {
      Thread.sleep(10);
    }
    assertThat(actor.getConnectionCount()).isEqualTo(1);
  }

  @Test
  void aClientReachesASeedByHostName() throws Exception {
    RecordingActor coordinator = hosts.startNode(C1);
    RecordingActor client =
        hosts.startHost(
            HostSettings.forClient(
                List.of(new Endpoint("localhost", hosts.getEndpoint(C1).port()))));
    Address seed = client.host.getSeedAddresses().get(0);
    client.sendMessage(seed, new Hello(1, "token", 0));
    coordinator.sendMessage(
        takeNext(coordinator.deliveries).sender(), new HaltReply(1, List.of(), List.of()));
    assertThat(takeNext(client.deliveries))
        .isEqualTo(new Delivery(seed, new HaltReply(1, List.of(), List.of())));
  }

  @Test
  void linkFaultsBlockEachDirectionSeparately() throws Exception {
    LinkFaults faults = new LinkFaults();
    RecordingActor coordinator = hosts.startHost(hosts.createSettings(C0).withLinkFaults(faults));
    try (RawPeer venue = RawPeer.connectAs(V00, hosts.getEndpoint(C0))) {
      faults.setBlockedPeers(Set.of(), Set.of("V00"));
      venue.writeMessage(new Inquiry(0, 1));
      venue.readUntilFrame(FrameKind.HEARTBEAT);
      coordinator.sendMessage(V00, new Confirm(0, 2));
      assertThat(venue.readMessage()).isEqualTo(new Confirm(0, 2));

      faults.setBlockedPeers(Set.of("V00"), Set.of("V01", "C1", LinkFaults.CLIENTS));
      CompletableFuture.runAsync(
              () -> coordinator.host.send(V00, new Confirm(0, 3)), coordinator.host)
          .join();
      venue.writeMessage(new Inquiry(0, 4));
      assertThat(takeNext(coordinator.deliveries).message()).isEqualTo(new Inquiry(0, 4));

      faults.setBlockedPeers(Set.of(), Set.of());
      coordinator.sendMessage(V00, new Confirm(0, 5));
      assertThat(venue.readMessage()).isEqualTo(new Confirm(0, 5));
    }
  }

  @Test
  void anActorExceptionIsFatalAndItsOutputIsDiscarded() throws Exception {
    RecordingActor venue =
        hosts.startHost(
            hosts.createSettings(V00),
            new RecordingActor() {
              @Override
              public void onMessage(Address sender, Message message, long nowNs) {
                host.send(sender, new Inquiry(0, 1));
                throw new MalformedDataException("broken invariant");
              }
            });
    RecordingActor coordinator = hosts.startNode(C0);
    coordinator.sendMessage(V00, new Confirm(0, 1));

    assertThat(takeNext(venue.failures)).hasMessage("broken invariant");
    assertThat(takeNext(coordinator.disconnects)).isEqualTo(V00);
    assertThat(coordinator.deliveries).isEmpty();
  }

  @Test
  void startNamesThePortThatIsInUse() {
    hosts.startNode(C0);
    assertThatThrownBy(() -> hosts.startNode(C0))
        .isInstanceOf(UncheckedIOException.class)
        .hasMessageContaining("cannot listen on " + hosts.getEndpoint(C0));
  }
}
