package io.leglock.transport;

import static io.leglock.transport.TestHosts.C0;
import static io.leglock.transport.TestHosts.C1;
import static io.leglock.transport.TestHosts.V00;
import static io.leglock.transport.TestHosts.V01;
import static io.leglock.transport.TestHosts.takeNext;
import static org.assertj.core.api.Assertions.assertThat;

import io.leglock.protocol.actor.Address;
import io.leglock.protocol.message.commit.Inquiry;
import java.io.IOException;
import java.net.Socket;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Phaser;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

class ConnectionBurstTest {
  @RegisterExtension final TestHosts hosts = new TestHosts();
  private final List<Socket> sockets = new ArrayList<>();
  private final CountingActor venue =
      hosts.startHost(hosts.createSettings(V00), new CountingActor());

  @AfterEach
  void closeSockets() throws IOException {
    for (Socket socket : sockets) {
      socket.close();
    }
  }

  @Test
  void oneIterationAcceptsABatchOfQueuedConnections() throws Exception {
    Phaser barrier = new Phaser(2);
    venue.host.execute(
        () -> {
          barrier.arriveAndAwaitAdvance();
          barrier.arriveAndAwaitAdvance();
        });
    barrier.arriveAndAwaitAdvance();
    for (int index = 0; index < Sockets.MAX_ACCEPTS_PER_ITERATION; index++) {
      openSocket();
    }
    barrier.arriveAndAwaitAdvance();
    assertThat(takeNext(venue.connectionCounts)).isEqualTo(Sockets.MAX_ACCEPTS_PER_ITERATION);
  }

  @Test
  void anUnidentifiedConnectionPacesDialsButBlocksNone() throws Exception {
    List<Address> addresses = List.of(C0, C1, V01);
    List<RecordingActor> peers = addresses.stream().map(hosts::startNode).toList();
    openSocket();
    assertThat(takeNext(venue.connectionCounts)).isEqualTo(1);
    Inquiry inquiry = new Inquiry(0, 1);
    venue.host.execute(() -> addresses.forEach(address -> venue.host.send(address, inquiry)));
    assertThat(takeNext(venue.connectionCounts)).isEqualTo(2);
    for (RecordingActor peer : peers) {
      assertThat(takeNext(peer.deliveries).message()).isEqualTo(inquiry);
    }
  }

  private void openSocket() throws IOException {
    sockets.add(new Socket(hosts.getEndpoint(V00).host(), hosts.getEndpoint(V00).port()));
  }

  /** Records each change of the connection count that a poll observes. */
  private static final class CountingActor extends RecordingActor {
    final BlockingQueue<Long> connectionCounts = new LinkedBlockingQueue<>();
    private long lastCount;

    @Override
    public long poll(long nowNs) {
      if (getConnectionCount() != lastCount) {
        lastCount = getConnectionCount();
        connectionCounts.add(lastCount);
      }
      return NO_DEADLINE;
    }
  }
}
