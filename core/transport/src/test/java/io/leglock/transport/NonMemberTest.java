package io.leglock.transport;

import static io.leglock.transport.TestHosts.C1;
import static io.leglock.transport.TestHosts.V00;
import static io.leglock.transport.TestHosts.takeNext;
import static org.assertj.core.api.Assertions.assertThat;

import io.leglock.protocol.actor.Address;
import io.leglock.protocol.message.ConfigMessage;
import io.leglock.protocol.message.commit.Confirm;
import io.leglock.transport.RecordingActor.Delivery;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** A coordinator node that is unlisted or refused exchanges only config messages. */
class NonMemberTest {
  private static final ConfigMessage POLL = new ConfigMessage(ConfigMessage.Kind.POLL, new byte[1]);

  @RegisterExtension final TestHosts hosts = new TestHosts();
  private final BlockingQueue<Address> configSenders = new LinkedBlockingQueue<>();
  private final AtomicBoolean isRefused = new AtomicBoolean();
  private RecordingActor venue;

  @BeforeEach
  void startVenue() {
    venue = hosts.startNode(V00);
    venue.host.setRefusedNodes(node -> isRefused.get());
    venue.host.setConfigReceiver((sender, message) -> configSenders.add(sender));
  }

  @Test
  void exchangesOnlyConfigMessagesWithAnUnlistedNode() throws Exception {
    Address unlisted = Address.ofCoordinator(7, 0);
    try (RawPeer peer = RawPeer.connectAs(unlisted, hosts.getEndpoint(V00))) {
      peer.writeMessage(new Confirm(0, 1));
      peer.writeMessage(POLL);
      assertThat(takeNext(configSenders)).isEqualTo(unlisted);
      assertThat(venue.deliveries).isEmpty();

      venue.sendMessage(unlisted, POLL);
      assertThat(peer.readMessage()).isInstanceOf(ConfigMessage.class);
    }
  }

  @Test
  void dropsTheMessagesOfARefusedNodeOnItsOpenConnection() throws Exception {
    try (RawPeer peer = RawPeer.connectAs(C1, hosts.getEndpoint(V00))) {
      peer.writeMessage(new Confirm(0, 1));
      assertThat(takeNext(venue.deliveries)).isEqualTo(new Delivery(C1, new Confirm(0, 1)));

      isRefused.set(true);
      peer.writeMessage(new Confirm(0, 2));
      peer.writeMessage(POLL);

      assertThat(takeNext(configSenders)).isEqualTo(C1);
      assertThat(venue.deliveries).isEmpty();
    }
  }
}
