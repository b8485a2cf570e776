package io.leglock.transport;

import static io.leglock.transport.HandshakePriority.CLIENT;
import static io.leglock.transport.HandshakePriority.MEMBER;
import static io.leglock.transport.TestHosts.C0;
import static io.leglock.transport.TestHosts.C1;
import static io.leglock.transport.TestHosts.V00;
import static io.leglock.transport.TestHosts.V01;
import static io.leglock.transport.TestHosts.takeNext;
import static io.leglock.transport.TestHosts.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.leglock.protocol.actor.Address;
import io.leglock.protocol.message.client.Hello;
import io.leglock.protocol.message.commit.Inquiry;
import io.leglock.protocol.message.replica.Relay;
import io.leglock.transport.RecordingActor.Delivery;
import io.netty.buffer.ByteBufAllocator;
import io.netty.util.ReferenceCountUtil;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;
import javax.net.ssl.SNIHostName;
import javax.net.ssl.SNIServerName;
import javax.net.ssl.SSLEngine;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

class ConnectionBurstTest {
  private static final Inquiry INQUIRY = new Inquiry(0, 1);

  @RegisterExtension final TestHosts hosts = new TestHosts();

  @Test
  void acceptsConnectionsWhileTheActorIsBlocked() throws Exception {
    RecordingActor venue = hosts.startNode(V00);
    CompletableFuture<Boolean> release = new CompletableFuture<>();
    venue.host.execute(release::join);
    List<RawPeer> peers = new ArrayList<>();
    try {
      for (int index = 0; index < 4 * Sockets.MAX_ACCEPTS_PER_ITERATION; index++) {
        peers.add(RawPeer.connectTo(hosts.getEndpoint(V00)));
      }
      waitUntil(() -> venue.getConnectionCount() == peers.size());
      assertThat(venue.getConnectionCount()).isEqualTo(peers.size());
    } finally {
      release.complete(true);
      for (RawPeer peer : peers) {
        peer.close();
      }
    }
  }

  @Test
  void anUnidentifiedConnectionBlocksNoDial() throws Exception {
    RecordingActor venue = hosts.startNode(V00);
    List<Address> addresses = List.of(C0, C1, V01);
    List<RecordingActor> peers = addresses.stream().map(hosts::startNode).toList();
    try (RawPeer unused = RawPeer.connectTo(hosts.getEndpoint(V00))) {
      waitUntil(() -> venue.getConnectionCount() == 1);
      venue.host.execute(() -> addresses.forEach(address -> venue.host.send(address, INQUIRY)));
      for (RecordingActor peer : peers) {
        assertThat(takeNext(peer.deliveries).message()).isEqualTo(INQUIRY);
      }
    }
  }

  @Test
  void dialsArePacedOnlyWhileAHandshakeIsOpen() throws Exception {
    RecordingActor venue = hosts.startNode(V00);
    try (RawPeer unused = RawPeer.connectTo(hosts.getEndpoint(V00))) {
      waitUntil(() -> venue.host.router.listener.hasOpenHandshakes());
      assertThat(countFlushesUntilDialed(venue.host, List.of(C0, C1, V01))).isEqualTo(3);
    }
    assertThat(countFlushesUntilDialed(hosts.startNode(V01).host, List.of(C0, C1))).isOne();
  }

  /** Flushes at each deadline of a virtual clock, until only the tick's deadline remains. */
  private static int countFlushesUntilDialed(ActorHost host, List<Address> addresses) {
    return CompletableFuture.supplyAsync(
            () -> {
              addresses.forEach(address -> host.send(address, INQUIRY));
              long startNs = ActorHost.getNowNs() + TimeUnit.SECONDS.toNanos(1);
              int flushCount = 0;
              for (long nowNs = startNs;
                  nowNs < startNs + TimeUnit.MILLISECONDS.toNanos(100);
                  flushCount++) {
                nowNs = host.router.flushOutput(nowNs);
              }
              return flushCount;
            },
            host)
        .join();
  }

  @Test
  void onlyTheVenueAuthorityGivesTheNameThatSkipsTheQueue(@TempDir Path directory)
      throws Exception {
    TestAuthority authority = new TestAuthority(directory);
    TlsSettings serverTls = authority.issueCredentials("C0", authority.caFile);
    TlsSettings clientTls = TlsSettings.forClient(authority.caFile);
    Path otherCaFile = new TestAuthority(directory).caFile;

    assertThat(
            Stream.of(
                    clientTls,
                    clientTls.withMemberPriority(directory.resolve("missing.pem")),
                    clientTls.withMemberPriority(otherCaFile),
                    clientTls.withMemberPriority(authority.caFile))
                .map(tls -> serverTls.getPriority(findServerName(tls, MEMBER))))
        .containsExactly(CLIENT, CLIENT, CLIENT, MEMBER);
  }

  private static String findServerName(TlsSettings tls, HandshakePriority priority) {
    SSLEngine engine = tls.createDialerHandler(ByteBufAllocator.DEFAULT, priority).engine();
    List<SNIServerName> names = engine.getSSLParameters().getServerNames();
    ReferenceCountUtil.release(engine);
    return names == null || names.isEmpty() ? "" : ((SNIHostName) names.get(0)).getAsciiName();
  }

  @Test
  void aServerDoesNotWaitBehindTheHandshakesOfClients(@TempDir Path directory) throws Exception {
    TestAuthority authority = new TestAuthority(directory);
    RecordingActor coordinator =
        hosts.startHost(
            hosts.createSettings(C0).withTls(authority.issueCredentials("C0", authority.caFile)));
    RecordingActor venue =
        hosts.startHost(
            hosts.createSettings(V00).withTls(authority.issueCredentials("V00", authority.caFile)));
    RecordingActor client =
        hosts.startHost(
            HostSettings.forClient(List.of(hosts.getEndpoint(C0)))
                .withTls(TlsSettings.forClient(authority.caFile)));
    AtomicBoolean isBurstActive = fillQueues(CLIENT);
    try {
      client.sendMessage(client.host.getSeedAddresses().get(0), new Hello(1, "token", 0));
      waitUntil(() -> coordinator.getConnectionCount() == 1);
      venue.sendMessage(C0, INQUIRY);

      assertThat(takeNext(coordinator.deliveries)).isEqualTo(new Delivery(V00, INQUIRY));
    } finally {
      isBurstActive.set(false);
    }
    assertThat(takeNext(coordinator.deliveries).message()).isInstanceOf(Hello.class);
  }

  @Test
  void aReplicaDoesNotWaitBehindTheHandshakesOfVenues(@TempDir Path directory) throws Exception {
    TestAuthority authority = new TestAuthority(directory);
    Address replicaAddress = Address.ofCoordinator(1, 0);
    RecordingActor coordinator =
        hosts.startHost(
            hosts.createSettings(C0).withTls(authority.issueCredentials("C0", authority.caFile)));
    RecordingActor venue =
        hosts.startHost(
            hosts.createSettings(V00).withTls(authority.issueCredentials("V00", authority.caFile)));
    RecordingActor replica =
        hosts.startHost(
            hosts
                .createSettings(replicaAddress)
                .withTls(authority.issueCredentials("C1", authority.caFile)));
    AtomicBoolean isBurstActive = fillQueues(MEMBER);
    Relay relay = new Relay(0, false, INQUIRY);
    try {
      venue.sendMessage(C0, INQUIRY);
      waitUntil(() -> coordinator.getConnectionCount() == 1);
      replica.sendMessage(C0, relay);

      assertThat(takeNext(coordinator.deliveries)).isEqualTo(new Delivery(replicaAddress, relay));
    } finally {
      isBurstActive.set(false);
    }
    assertThat(takeNext(coordinator.deliveries)).isEqualTo(new Delivery(V00, INQUIRY));
  }

  /** Keeps the queues of every loop full for 30 s or more, or until the result is set to false. */
  private static AtomicBoolean fillQueues(HandshakePriority priority) throws InterruptedException {
    AtomicBoolean isBurstActive = new AtomicBoolean(true);
    Runnable slowHandshake = () -> LockSupport.parkNanos(isBurstActive.get() ? 1_000_000 : 0);
    for (var loop : HandshakeThreads.PROCESS.group) {
      loop.submit(
              () -> {
                for (int index = 0; index < 30_000; index++) {
                  HandshakeThreads.PROCESS.queueHandshake(loop, priority, slowHandshake);
                }
              })
          .sync();
    }
    return isBurstActive;
  }
}
