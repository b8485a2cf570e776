package io.leglock.transport;

import static io.leglock.transport.TestHosts.C0;
import static io.leglock.transport.TestHosts.V00;
import static io.leglock.transport.TestHosts.takeNext;
import static org.assertj.core.api.Assertions.assertThat;

import io.leglock.protocol.actor.Address;
import io.leglock.protocol.codec.Encoder;
import io.leglock.protocol.message.EncodedMessage;
import io.leglock.protocol.message.Message;
import io.leglock.protocol.message.MessageType;
import io.leglock.protocol.message.commit.Confirm;
import io.leglock.protocol.message.commit.Inquiry;
import io.leglock.protocol.metrics.Metrics;
import io.leglock.transport.RecordingActor.Delivery;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

class OffloadTest {
  private static final int MESSAGE_COUNT = 5_000;

  @RegisterExtension final TestHosts hosts = new TestHosts();

  private final RecordingActor coordinator =
      new RecordingActor() {
        @Override
        public void onMessage(Address sender, Message message, long nowNs) {
          assertThat(host.isHostThread()).isTrue();
          super.onMessage(sender, message, nowNs);
        }
      };
  private RecordingActor venue;

  @BeforeEach
  void startHosts() {
    coordinator.host =
        new ActorHost(hosts.createSettings(C0), coordinator.metrics, coordinator.failures::add);
    new VenueSockets(List.of(coordinator.host), List.of()).start();
    coordinator.host.start(nowNs -> coordinator);
    venue = hosts.startNode(V00);
  }

  @AfterEach
  void closeCoordinator() {
    coordinator.host.close();
  }

  @Test
  void deliversInOrderInBothDirectionsAndThenTheDisconnect() throws Exception {
    coordinator.host.execute(
        () ->
            IntStream.range(0, MESSAGE_COUNT)
                .forEach(index -> coordinator.host.send(V00, new Confirm(0, index))));
    for (int index = 0; index < MESSAGE_COUNT; index++) {
      assertThat(takeNext(venue.deliveries)).isEqualTo(new Delivery(C0, new Confirm(0, index)));
      venue.sendMessage(C0, new Inquiry(0, index));
    }
    for (int index = 0; index < MESSAGE_COUNT; index++) {
      assertThat(takeNext(coordinator.deliveries))
          .isEqualTo(new Delivery(V00, new Inquiry(0, index)));
    }
    venue.host.close();

    assertThat(takeNext(coordinator.disconnects)).isEqualTo(V00);
  }

  @Test
  void lanesShareOneConnectionAndGetTheMessagesOfTheirShards() throws Exception {
    TestHosts twoLanes = new TestHosts(2);
    Address secondLane = Address.ofCoordinator(0, 1);
    List<RecordingActor> lanes = List.of(new RecordingActor(), new RecordingActor());
    try (ActorHost first =
            new ActorHost(twoLanes.createSettings(C0), new Metrics(), coordinator.failures::add);
        ActorHost second = first.createSibling("second")) {
      RecordingActor sharedVenue = twoLanes.startNode(V00);
      lanes.get(0).host = first;
      lanes.get(1).host = second;
      new VenueSockets(List.of(first, second), List.of()).start();
      lanes.forEach(lane -> lane.host.start(nowNs -> lane));

      for (int shard = 0; shard < 4; shard++) {
        Address lane = shard % 2 == 0 ? C0 : secondLane;
        lanes.get(lane.lane()).sendMessage(V00, new Confirm(shard, 7));
        assertThat(takeNext(sharedVenue.deliveries))
            .isEqualTo(new Delivery(lane, new Confirm(shard, 7)));
        sharedVenue.sendMessage(lane, new Inquiry(shard, 7));
        assertThat(takeNext(lanes.get(lane.lane()).deliveries))
            .isEqualTo(new Delivery(V00, new Inquiry(shard, 7)));
      }
      assertThat(sharedVenue.getConnectionCount()).isOne();

      second.close();
      assertThat(List.of(takeNext(sharedVenue.disconnects), takeNext(sharedVenue.disconnects)))
          .containsExactly(C0, secondLane);
    } finally {
      twoLanes.closeHosts();
    }
  }

  @Test
  void answersAPeerThatDialedFirst() throws Exception {
    venue.sendMessage(C0, new Inquiry(0, 1));
    assertThat(takeNext(coordinator.deliveries)).isEqualTo(new Delivery(V00, new Inquiry(0, 1)));
    coordinator.sendMessage(V00, new Confirm(0, 1));

    assertThat(takeNext(venue.deliveries)).isEqualTo(new Delivery(C0, new Confirm(0, 1)));
  }

  @Test
  void aForwardedMessageThatDoesNotDecodeIsDroppedAndStopsNoLane() throws Exception {
    Encoder truncatedFields = new Encoder().writeInt(0);
    venue.sendMessage(C0, new EncodedMessage().wrap(MessageType.INQUIRY, 0, truncatedFields));
    venue.sendMessage(C0, new Inquiry(0, 2));

    assertThat(takeNext(coordinator.deliveries)).isEqualTo(new Delivery(V00, new Inquiry(0, 2)));
    coordinator.waitForError(LinkError.MALFORMED_FRAME);
    assertThat(coordinator.failures).isEmpty();
  }

  @Test
  void anActorFailureClosesTheOffloadedSockets() throws Exception {
    coordinator.sendMessage(V00, new Confirm(0, 1));
    takeNext(venue.deliveries);
    coordinator.host.execute(
        () -> {
          throw new IllegalStateException("broken invariant");
        });

    assertThat(takeNext(coordinator.failures)).hasMessage("broken invariant");
    assertThat(takeNext(venue.disconnects)).isEqualTo(C0);
  }
}
