package io.leglock.transport;

import static io.leglock.transport.TestHosts.C0;
import static io.leglock.transport.TestHosts.C1;
import static io.leglock.transport.TestHosts.TIMEOUT_MS;
import static io.leglock.transport.TestHosts.V00;
import static io.leglock.transport.TestHosts.takeNext;
import static io.leglock.transport.TestHosts.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.leglock.protocol.actor.Address;
import io.leglock.protocol.codec.Encodable;
import io.leglock.protocol.codec.Encoder;
import io.leglock.protocol.message.EncodedMessage;
import io.leglock.protocol.message.Message;
import io.leglock.protocol.message.MessageFraming;
import io.leglock.protocol.message.MessageType;
import io.leglock.protocol.message.client.ErrorCode;
import io.leglock.protocol.message.client.FeedQuery;
import io.leglock.protocol.message.client.Hello;
import io.leglock.protocol.message.client.LeaderNotice;
import io.leglock.protocol.message.client.Rejection;
import io.leglock.protocol.message.commit.Confirm;
import io.leglock.protocol.message.commit.Inquiry;
import io.leglock.protocol.message.replica.ArchiveRequest;
import io.leglock.protocol.message.replica.ConsensusMessage;
import io.leglock.protocol.message.replica.Relay;
import io.leglock.transport.RecordingActor.Delivery;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

class MisbehavingPeerTest {
  private static final Address CLIENT = Address.ofClient(0);
  private static final Hello HELLO = new Hello(1, "token", 0);

  @RegisterExtension final TestHosts hosts = new TestHosts();

  @Test
  void badHandshakesGetAnErrorThatNamesTheCause() throws Exception {
    RecordingActor venue = hosts.startNode(V00);
    Map<String, Encodable> handshakesByError =
        Map.of(
            "the connecting side speaks wire version 6, and the listening side version 7: upgrade Leglock on the connecting side",
            out -> out.writeInt(6).writeString(""),
            "speaks wire versions 8 to 9, and the listening side version 7: upgrade Leglock on the listening side",
            new VersionRange(8, 9),
            "clusterId is \"other\"",
            RawPeer.createHandshake("other", C0),
            "address is V07",
            RawPeer.createHandshake(TestHosts.CLUSTER_ID, Address.ofVenue(7)),
            "address is C0/1",
            RawPeer.createHandshake(TestHosts.CLUSTER_ID, Address.ofCoordinator(0, 1)),
            "a client can connect only to a coordinator or a gateway",
            RawPeer.createHandshake("", CLIENT));
    for (Map.Entry<String, Encodable> entry : handshakesByError.entrySet()) {
      try (RawPeer peer = RawPeer.connectTo(hosts.getEndpoint(V00))) {
        peer.writeBytes(RawPeer.encodeFrame(FrameKind.HANDSHAKE, entry.getValue()));
        assertThat(peer.readError()).contains(entry.getKey());
      }
    }
    try (RawPeer peer = RawPeer.connectTo(hosts.getEndpoint(V00))) {
      peer.writeMessage(new Confirm(0, 1));
      assertThat(peer.readError()).contains("MESSAGES frame before the handshake");
    }
    assertOnlyLegitimateMessageArrives(venue, V00);
  }

  @Test
  void badFramesCloseOnlyTheirConnection() throws Exception {
    RecordingActor coordinator = hosts.startNode(C0);
    Map<String, byte[]> framesByError =
        Map.of(
            "frame length 32769 exceeds 32768",
            ByteBuffer.allocate(8).putInt(32_769).array(),
            "frame length 4294967295 exceeds",
            ByteBuffer.allocate(8).putInt(-1).array(),
            "frame checksum",
            ByteBuffer.allocate(9).putInt(1).array(),
            "expected 1 more bytes",
            new byte[8],
            "unknown MessageType code 999",
            RawPeer.encodeFrame(
                FrameKind.MESSAGES, out -> out.writeFixedInt(2).writeFixedInt(-1).writeInt(999)),
            "HELLO has 1 bytes after its last field",
            encodeRawMessage(MessageType.HELLO, -1, new Encoder().write(HELLO).writeInt(0)),
            "HELLO has shard -1, but its header has 3",
            encodeRawMessage(MessageType.HELLO, 3, new Encoder().write(HELLO)));
    for (Map.Entry<String, byte[]> entry : framesByError.entrySet()) {
      try (RawPeer client = RawPeer.connectAs(CLIENT, hosts.getEndpoint(C0))) {
        client.writeBytes(entry.getValue());
        assertThat(client.readError()).contains(entry.getKey());
      }
    }
    assertOnlyLegitimateMessageArrives(coordinator, C0);
  }

  @Test
  void clientsAndVenuesCannotSendACoordinatorsMessages() throws Exception {
    RecordingActor coordinator = hosts.startNode(C0);
    List<Message> messages =
        List.of(
            new ConsensusMessage(0, new byte[1]),
            new Relay(0, false, new Inquiry(0, 1)),
            new ArchiveRequest(0, 0, 0, 1),
            new Confirm(0, 1),
            new LeaderNotice(0, 1));
    for (Address sender : List.of(CLIENT, V00)) {
      for (Message message : messages) {
        try (RawPeer peer = RawPeer.connectAs(sender, hosts.getEndpoint(C0))) {
          peer.writeMessage(message);
          assertThat(peer.readError()).contains("may not send " + message.getType());
        }
      }
    }
    assertOnlyLegitimateMessageArrives(coordinator, C0);
  }

  @Test
  void aConnectionWithNoHandshakeTimesOut() throws Exception {
    hosts.startHost(
        hosts.createSettings(C0),
        new LinkTimeouts(100, TIMEOUT_MS, TIMEOUT_MS, TIMEOUT_MS),
        new RecordingActor());
    try (RawPeer peer = RawPeer.connectTo(hosts.getEndpoint(C0))) {
      assertThat(peer.readError()).contains("no handshake within 100 ms");
    }
  }

  @Test
  void silentNodesAndClientsAreCutOff() throws Exception {
    RecordingActor coordinator =
        hosts.startHost(
            hosts.createSettings(C0),
            new LinkTimeouts(TIMEOUT_MS, 100, 100, TIMEOUT_MS),
            new RecordingActor());
    try (RawPeer venue = RawPeer.connectAs(V00, hosts.getEndpoint(C0));
        RawPeer client = RawPeer.connectAs(CLIENT, hosts.getEndpoint(C0))) {
      coordinator.sendMessage(V00, new Confirm(0, 1));
      assertThat(venue.readError()).startsWith("silent_peer");
      assertThat(client.readError()).startsWith("silent_peer");
    }
  }

  @Test
  void aPausedNodeWithAFullReceiveWindowLosesNoMessage() throws Exception {
    RecordingActor sender = hosts.startNode(C0);
    RecordingActor receiver = hosts.startNode(TestHosts.C1);
    ConsensusMessage message = new ConsensusMessage(0, new byte[1 << 20]);
    sender.sendMessage(TestHosts.C1, message);
    takeNext(receiver.deliveries);

    receiver.host.execute(
        () -> new CompletableFuture<>().completeOnTimeout(true, 4, TimeUnit.SECONDS).join());
    int messageCount = 24;
    for (int index = 0; index < messageCount; index++) {
      sender.sendMessage(TestHosts.C1, message);
    }

    waitUntil(() -> receiver.deliveries.size() == messageCount || !sender.disconnects.isEmpty());
    assertThat(sender.disconnects).isEmpty();
  }

  @Test
  void aClientThatDoesNotReadIsCutOff() throws Exception {
    RecordingActor coordinator = hosts.startNode(C0);
    try (RawPeer client = RawPeer.connectAs(CLIENT, hosts.getEndpoint(C0))) {
      client.writeMessage(HELLO);
      Address address = takeNext(coordinator.deliveries).sender();
      Rejection largeReply = new Rejection(1, ErrorCode.INVALID, "x".repeat(2 << 20));
      waitUntil(
          () -> {
            coordinator.sendMessage(address, largeReply);
            return coordinator.disconnects.contains(address);
          });
      coordinator.waitForError(LinkError.SLOW_PEER);
    }
    assertOnlyLegitimateMessageArrives(coordinator, C0);
  }

  @Test
  void floodingClientsShareABoundedBudgetBetweenPolls() throws Exception {
    int clientCount = 40;
    int messagesPerFrame = 1_000;
    int framesPerClient = 3;
    byte[] frame =
        RawPeer.encodeFrame(
            FrameKind.MESSAGES,
            out ->
                IntStream.range(0, messagesPerFrame)
                    .forEach(unused -> MessageFraming.writeMessage(HELLO, out)));
    AtomicInteger totalCount = new AtomicInteger();
    AtomicInteger maxBatchSize = new AtomicInteger();
    RecordingActor coordinator =
        hosts.startHost(
            hosts.createSettings(C0),
            new RecordingActor() {
              @Override
              public long poll(long nowNs) {
                maxBatchSize.accumulateAndGet(deliveries.size(), Math::max);
                totalCount.addAndGet(deliveries.size());
                deliveries.clear();
                return NO_DEADLINE;
              }
            });
    List<RawPeer> clients = new ArrayList<>();
    for (int index = 0; index < clientCount; index++) {
      clients.add(RawPeer.connectAs(CLIENT, hosts.getEndpoint(C0)));
    }
    // The loop is blocked until every socket has input.
    CompletableFuture<Void> inputWritten = new CompletableFuture<>();
    coordinator.host.execute(inputWritten::join);
    for (int index = 0; index < clientCount * framesPerClient; index++) {
      clients.get(index % clientCount).writeBytes(frame);
    }
    inputWritten.complete(null);
    waitUntil(() -> totalCount.get() == clientCount * framesPerClient * messagesPerFrame);
    // Each deferred connection reads again.
    for (RawPeer client : clients) {
      client.writeMessage(HELLO);
    }
    waitUntil(() -> totalCount.get() == clientCount * (framesPerClient * messagesPerFrame + 1));

    // An iteration can start in the middle of a frame, and its last frame can exceed the budget.
    int messageBytes = frame.length / messagesPerFrame;
    assertThat(maxBatchSize)
        .hasValueLessThanOrEqualTo(
            ClientBudget.INPUT_BYTES_PER_ITERATION / messageBytes + messagesPerFrame);
    for (RawPeer client : clients) {
      client.close();
    }
    waitUntil(() -> Set.copyOf(coordinator.disconnects).size() == clientCount);
  }

  @Test
  void costlyRequestsOfOneTokenDoNotStarveAnother() throws Exception {
    RecordingActor coordinator =
        hosts.startHost(
            hosts.createSettings(C0),
            new RecordingActor() {
              @Override
              public void onMessage(Address sender, Message message, long nowNs) {
                if (message instanceof Hello hello) {
                  host.identifyClient(sender, hello.token());
                }
                LockSupport.parkNanos(2 * ClientBudget.INPUT_NS_PER_ITERATION);
                super.onMessage(sender, message, nowNs);
              }
            });
    List<RawPeer> clients = new ArrayList<>();
    for (int index = 0; index <= 20; index++) {
      clients.add(RawPeer.connectAs(CLIENT, hosts.getEndpoint(C0)));
      clients.get(index).writeMessage(new Hello(1, index == 0 ? "other" : "flooding", 0));
      takeNext(coordinator.deliveries);
    }
    CompletableFuture<Void> inputWritten = new CompletableFuture<>();
    coordinator.host.execute(inputWritten::join);
    for (int index = clients.size() - 1; index >= 0; index--) {
      List<Message> queries = Collections.nCopies(50, new FeedQuery(index, 0, 0, 0, 0));
      clients
          .get(index)
          .writeBytes(
              RawPeer.encodeFrame(
                  FrameKind.MESSAGES,
                  out -> queries.forEach(query -> MessageFraming.writeMessage(query, out))));
    }
    inputWritten.complete(null);
    List<Message> firstMessages = new ArrayList<>();
    while (firstMessages.size() < 200) {
      firstMessages.add(takeNext(coordinator.deliveries).message());
    }
    assertThat(Collections.frequency(firstMessages, new FeedQuery(0, 0, 0, 0, 0))).isEqualTo(50);
    for (RawPeer client : clients) {
      client.close();
    }
  }

  private static byte[] encodeRawMessage(MessageType type, int shard, Encoder fields) {
    return RawPeer.encodeFrame(
        FrameKind.MESSAGES,
        out -> MessageFraming.writeMessage(new EncodedMessage().wrap(type, shard, fields), out));
  }

  private void assertOnlyLegitimateMessageArrives(RecordingActor receiver, Address address)
      throws InterruptedException {
    hosts.startNode(C1).sendMessage(address, new Inquiry(0, 9));
    assertThat(takeNext(receiver.deliveries)).isEqualTo(new Delivery(C1, new Inquiry(0, 9)));
    assertThat(receiver.failures).isEmpty();
  }
}
