package io.leglock.transport;

import static io.leglock.transport.TestHosts.C0;
import static io.leglock.transport.TestHosts.C1;
import static io.leglock.transport.TestHosts.CLUSTER_ID;
import static io.leglock.transport.TestHosts.V00;
import static io.leglock.transport.TestHosts.takeNext;
import static io.leglock.transport.TestHosts.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.leglock.protocol.actor.Address;
import io.leglock.protocol.actor.ConnectionRefusal;
import io.leglock.protocol.cluster.Endpoint;
import io.leglock.protocol.message.Message;
import io.leglock.protocol.message.client.ErrorCode;
import io.leglock.protocol.message.client.Hello;
import io.leglock.protocol.message.client.Rejection;
import io.leglock.protocol.message.commit.Inquiry;
import io.leglock.transport.RecordingActor.Delivery;
import io.leglock.transport.RecordingActor.Refusal;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLEngine;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

class ListenerTest {
  private static final Hello HELLO = new Hello(1, "token", 0);
  private static final Rejection REPLY = new Rejection(1, ErrorCode.INVALID, "reply");

  @RegisterExtension final TestHosts hosts = new TestHosts();
  @TempDir Path directory;

  @Test
  void clientsSpreadOverGatewayThreadsWhichReachTheLane() throws Exception {
    TestAuthority authority = new TestAuthority(directory);
    TlsSettings nodeTls = authority.issueCredentials("C0", authority.caFile);
    List<RecordingActor> gateways =
        IntStream.range(0, 2).mapToObj(unused -> startGateway(nodeTls)).toList();
    RecordingActor lane = new RecordingActor();
    hosts
        .createHost(hosts.createSettings(C0).withTls(nodeTls), LinkTimeouts.DEFAULT, lane)
        .setClientHosts(gateways.stream().map(gateway -> gateway.host).toList());
    lane.host.start(nowNs -> lane);

    for (RecordingActor gateway : gateways) {
      RecordingActor client =
          startClient(hosts.getEndpoint(C0), TlsSettings.forClient(authority.caFile), HELLO);
      gateway.sendMessage(takeNext(gateway.deliveries).sender(), REPLY);
      assertThat(takeNext(client.deliveries).message()).isEqualTo(REPLY);
      assertThat(client.host.getClusterId()).isEqualTo(CLUSTER_ID);
    }
    assertThat(lane.deliveries).isEmpty();

    // A gateway's frame may be larger than a trader's.
    Hello large = new Hello(1, "x".repeat(100_000), 0);
    gateways.get(0).sendMessage(gateways.get(0).host.getSeedAddresses().get(0), large);
    assertThat(takeNext(lane.deliveries)).isEqualTo(new Delivery(Address.ofClient(1), large));
  }

  @Test
  void aGatewayProcessServesOnlyClientsAndProvesItsName() throws Exception {
    TestAuthority authority = new TestAuthority(directory);
    TlsSettings clientTls = TlsSettings.forClient(authority.caFile);
    Endpoint endpoint = hosts.getEndpoint(C1);
    RecordingActor gateway = startGateway(authority.issueCredentials("G0", authority.caFile));
    try (Listener unused = Listener.openForGateway(endpoint, List.of(gateway.host))) {
      RecordingActor client = startClient(endpoint, clientTls, HELLO);
      Address address = takeNext(gateway.deliveries).sender();
      gateway.host.execute(
          () -> {
            gateway.host.send(address, REPLY);
            gateway.host.closeConnection(address);
          });
      assertThat(takeNext(client.deliveries).message()).isEqualTo(REPLY);
      assertThat(takeNext(client.disconnects)).isEqualTo(client.host.getAddress(endpoint));

      RecordingActor operator =
          hosts.startHost(HostSettings.forOperator(List.of(endpoint)).withTls(clientTls));
      operator.sendMessage(operator.host.getAddress(endpoint), HELLO);
      assertThat(takeNext(operator.refusals).detail()).contains("this port is a gateway's");
    }

    RecordingActor misnamed = startGateway(authority.issueCredentials("G1", authority.caFile));
    try (Listener unused = Listener.openForGateway(endpoint, List.of(misnamed.host))) {
      assertThat(takeNext(startClient(endpoint, clientTls, HELLO).refusals).detail())
          .contains("expected CN=G0");
      assertThat(misnamed.deliveries).isEmpty();
    }
  }

  @Test
  void refusesTheNewestClientAtALimitAndStillAcceptsAVenue() throws Exception {
    ConnectionLimits limits = new ConnectionLimits(8);
    RecordingActor lane = startLimitedLane(limits, LinkTimeouts.DEFAULT);
    List<RecordingActor> clients = new ArrayList<>();
    for (int index = 0; index < limits.maxTokenClientCount; index++) {
      clients.add(startClient("large"));
      takeNext(lane.deliveries);
    }
    RecordingActor refused = startClient("large");
    Refusal tokenRefusal = takeNext(refused.refusals);
    assertThat(refused.deliveries).isEmpty();
    assertThat(tokenRefusal.reason()).isEqualTo(ConnectionRefusal.TOO_MANY_CONNECTIONS);
    assertThat(tokenRefusal.detail()).contains("token \"large\" has its limit of 5 connections");
    takeNext(lane.deliveries);
    takeNext(lane.disconnects);
    waitUntil(() -> lane.getConnectionCount() == clients.size());
    clients.add(startClient("small"));
    takeNext(lane.deliveries);

    Refusal processRefusal = takeNext(startClient("third").refusals);
    hosts.startNode(V00).sendMessage(C0, new Inquiry(0, 1));

    assertThat(processRefusal.reason()).isEqualTo(ConnectionRefusal.TOO_MANY_CONNECTIONS);
    assertThat(processRefusal.detail()).contains("limit of 6 client connections");
    assertThat(takeNext(lane.deliveries).sender()).isEqualTo(V00);
    assertThat(clients).allMatch(client -> client.disconnects.isEmpty());
  }

  @Test
  void aFullHandshakeQueueClosesTheNewestClientAndAdmitsAVenue() throws Exception {
    TestAuthority authority = new TestAuthority(directory);
    ConnectionLimits limits = new ConnectionLimits(16);
    RecordingActor lane = new RecordingActor();
    HostSettings settings =
        hosts.createSettings(C0).withTls(authority.issueCredentials("C0", authority.caFile));
    hosts.createHost(settings, LinkTimeouts.DEFAULT, lane).router.limits = limits;
    lane.host.start(nowNs -> lane);
    List<Socket> stalledClients = new ArrayList<>();
    try {
      for (int index = 0; index < 13; index++) {
        stalledClients.add(sendClientHello());
        assertThat(stalledClients.get(index).getInputStream().read()).isNotNegative();
      }

      try (Socket newest = sendClientHello()) {
        assertThat(newest.getInputStream().read()).isEqualTo(-1);
      }
      hosts
          .startHost(
              hosts
                  .createSettings(V00)
                  .withTls(authority.issueCredentials("V00", authority.caFile)))
          .sendMessage(C0, new Inquiry(0, 1));

      assertThat(takeNext(lane.deliveries).sender()).isEqualTo(V00);
      assertThat(lane.metrics.getCounter("link_errors", "error", "too_many_connections"))
          .hasValue(1);
    } finally {
      for (Socket socket : stalledClients) {
        socket.close();
      }
    }
  }

  /** Starts a TLS handshake with C0, and never continues it. */
  private Socket sendClientHello() throws Exception {
    SSLEngine engine = SSLContext.getDefault().createSSLEngine();
    engine.setUseClientMode(true);
    ByteBuffer record = ByteBuffer.allocate(engine.getSession().getPacketBufferSize());
    engine.wrap(ByteBuffer.allocate(0), record);
    Socket socket = new Socket(hosts.getEndpoint(C0).host(), hosts.getEndpoint(C0).port());
    socket.setSoTimeout(TestHosts.TIMEOUT_MS);
    socket.getOutputStream().write(record.array(), 0, record.position());
    return socket;
  }

  @Test
  void aConnectionWithoutATokenGivesWayAtTheLimit() throws Exception {
    int timeoutMs = TestHosts.TIMEOUT_MS;
    RecordingActor lane =
        startLimitedLane(
            new ConnectionLimits(8), new LinkTimeouts(1_000, timeoutMs, timeoutMs, timeoutMs));
    Endpoint endpoint = hosts.getEndpoint(C0);
    RecordingActor first = hosts.startHost(HostSettings.forOperator(List.of(endpoint)));
    first.sendMessage(first.host.getAddress(endpoint), new Hello(1, "", 0));
    takeNext(lane.deliveries);
    RecordingActor second = hosts.startHost(HostSettings.forOperator(List.of(endpoint)));
    second.sendMessage(second.host.getAddress(endpoint), HELLO);

    assertThat(takeNext(second.refusals).detail()).contains("limit of 1 gateway connections");
    assertThat(takeNext(first.refusals).detail()).contains("no token within 1000 ms");
  }

  private RecordingActor startLimitedLane(ConnectionLimits limits, LinkTimeouts timeouts) {
    RecordingActor lane =
        new RecordingActor() {
          @Override
          public void onMessage(Address sender, Message message, long nowNs) {
            if (message instanceof Hello hello) {
              host.identifyClient(sender, hello.token());
              host.send(sender, REPLY);
            }
            super.onMessage(sender, message, nowNs);
          }
        };
    hosts.createHost(hosts.createSettings(C0), timeouts, lane).router.limits = limits;
    return lane.host.start(nowNs -> lane);
  }

  private RecordingActor startGateway(TlsSettings tls) {
    return hosts.startHost(
        HostSettings.forGateway(CLUSTER_ID, 0, List.of(hosts.getEndpoint(C0))).withTls(tls));
  }

  private RecordingActor startClient(String token) {
    return startClient(hosts.getEndpoint(C0), null, new Hello(1, token, 0));
  }

  private RecordingActor startClient(Endpoint endpoint, TlsSettings tls, Hello hello) {
    RecordingActor client = hosts.startHost(HostSettings.forClient(List.of(endpoint)).withTls(tls));
    client.sendMessage(client.host.getAddress(endpoint), hello);
    return client;
  }
}
