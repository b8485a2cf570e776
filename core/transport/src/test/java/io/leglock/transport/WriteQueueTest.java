package io.leglock.transport;

import static org.assertj.core.api.Assertions.assertThat;

import io.leglock.protocol.actor.Actor;
import io.leglock.protocol.actor.Address;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class WriteQueueTest {
  private static final long MILLISECOND_NS = 1_000_000;
  private static final long START_NS = 1_000 * MILLISECOND_NS;

  @ParameterizedTest
  @CsvSource({"1, 1", "12, 2", "50, 5"})
  void spacesWritesEvenlyWithinTheMaximumDelay(int peerCount, int expectedWritesPerMs) {
    WriteQueue queue = new WriteQueue(2_000, 10 * MILLISECOND_NS);
    List<Peer> peers =
        IntStream.range(0, peerCount)
            .mapToObj(node -> new Peer(TestHosts.V00, Address.ofCoordinator(node, 0)))
            .toList();
    peers.forEach(queue::addPeer);

    Queue<Peer> duePeers = new ArrayDeque<>();
    for (long nowNs = START_NS; nowNs != Actor.NO_DEADLINE; ) {
      int tickCount = (int) ((nowNs - START_NS) / MILLISECOND_NS) + 1;
      nowNs = queue.releaseDuePeers(nowNs, duePeers);
      assertThat(duePeers).hasSize(tickCount * expectedWritesPerMs);
    }

    assertThat(duePeers).containsExactlyElementsOf(peers);
  }
}
