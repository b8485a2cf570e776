package io.leglock.coordinator.path;

import static org.assertj.core.api.Assertions.assertThat;

import io.leglock.protocol.actor.Address;
import io.leglock.protocol.message.Message;
import io.leglock.protocol.message.MessageType;
import io.leglock.protocol.message.client.FeedAck;
import io.leglock.protocol.message.client.Hello;
import io.leglock.protocol.message.client.LeaderNotice;
import io.leglock.protocol.message.client.Welcome;
import io.leglock.protocol.message.path.TunnelReply;
import io.leglock.protocol.message.path.TunnelRequest;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class TunnelNetworkTest {
  private static final Address RELAY = Address.ofCoordinator(1, 0);
  private static final Hello HELLO = new Hello(-1, "token", 0);

  private final List<Message> sentMessages = new ArrayList<>();
  private final List<Long> requestIds = new ArrayList<>();
  private final Random random = new Random(1);
  private TunnelNetwork network = createNetwork();

  @Test
  void deliversEachRequestOnceInAnyOrder() {
    long connectionId = openTunnel();
    for (long sequence : List.of(3L, 2L, 3L, 2L, 100L, 3L, 99L)) {
      sendQuery(connectionId, sequence);
    }

    assertThat(requestIds).containsExactly(3L, 2L, 100L, 99L);
  }

  /** The start deadlines of such requests refer to the clock of the earlier process. */
  @Test
  void repeatedHelloDoesNotReviveTheTunnelOfAnEarlierProcess() {
    long connectionId = openTunnel();
    network = createNetwork();
    openTunnel();
    sendQuery(connectionId, 2);
    sendQuery(0, 3);

    assertThat(requestIds).isEmpty();
  }

  @Test
  void closesAnIdleTunnel() {
    long connectionId = openTunnel();
    List<Address> closedClients = new ArrayList<>();
    network.closeIdleTunnels(closedClients::add, TimeUnit.SECONDS.toNanos(10));
    sendQuery(connectionId, 2);

    assertThat(closedClients).hasSize(1);
    assertThat(requestIds).isEmpty();
  }

  @Test
  void dropsABodyThatIsNoRequest() {
    long connectionId = openTunnel();
    for (byte[] body : List.of(new byte[] {-1}, MessageType.toByteArray(new LeaderNotice(0, 1)))) {
      sendBody(connectionId, 2, body);
    }

    assertThat(requestIds).isEmpty();
  }

  private TunnelNetwork createNetwork() {
    return new TunnelNetwork((receiver, message) -> sentMessages.add(message), random);
  }

  private long openTunnel() {
    network.onRequest(
        RELAY,
        new TunnelRequest(0, 0, 5, 7, 0, 1, MessageType.toByteArray(HELLO)),
        (client, request) -> network.send(client, new Welcome(-1, 0, null)),
        0);
    return ((TunnelReply) sentMessages.remove(0)).connectionId();
  }

  private void sendQuery(long connectionId, long sequence) {
    sendBody(connectionId, sequence, MessageType.toByteArray(new FeedAck(sequence, 0)));
  }

  private void sendBody(long connectionId, long sequence, byte[] body) {
    network.onRequest(
        RELAY,
        new TunnelRequest(0, 0, 5, 7, connectionId, sequence, body),
        (client, request) -> requestIds.add(request.requestId()),
        0);
  }
}
