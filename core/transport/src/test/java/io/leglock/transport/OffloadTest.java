package io.leglock.transport;

import static io.leglock.transport.TestHosts.C0;
import static io.leglock.transport.TestHosts.V00;
import static io.leglock.transport.TestHosts.takeNext;
import static org.assertj.core.api.Assertions.assertThat;

import io.leglock.protocol.actor.Address;
import io.leglock.protocol.message.Message;
import io.leglock.protocol.message.commit.Confirm;
import io.leglock.protocol.message.commit.Inquiry;
import io.leglock.transport.RecordingActor.Delivery;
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
    coordinator.host.offloadPeers(Address.Role.VENUE);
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
  void answersAPeerThatDialedFirst() throws Exception {
    venue.sendMessage(C0, new Inquiry(0, 1));
    assertThat(takeNext(coordinator.deliveries)).isEqualTo(new Delivery(V00, new Inquiry(0, 1)));
    coordinator.sendMessage(V00, new Confirm(0, 1));

    assertThat(takeNext(venue.deliveries)).isEqualTo(new Delivery(C0, new Confirm(0, 1)));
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
