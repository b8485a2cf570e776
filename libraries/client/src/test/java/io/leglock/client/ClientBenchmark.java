package io.leglock.client;

import io.leglock.protocol.group.Group;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;

/** Measures one thread that submits through one client to a node that answers at once. */
final class ClientBenchmark {
  private static final int GROUPS_PER_ROUND = 1_000_000;

  private ClientBenchmark() {}

  @SuppressWarnings("FutureReturnValueIgnored") // The latch waits for every future.
  public static void main(String[] arguments) throws Exception {
    List<Group> groups =
        IntStream.range(0, 10_000)
            .mapToObj(unused -> ClientFixture.createGroup(UUID.randomUUID().toString()))
            .toList();
    try (FakeCoordinator coordinator = new FakeCoordinator();
        LeglockClient client =
            LeglockClient.connect(coordinator.topology.coordinators(), FakeCoordinator.TOKEN)) {
      client.getTopology().get();
      for (int round = 0; round < 4; round++) {
        CountDownLatch finished = new CountDownLatch(GROUPS_PER_ROUND);
        AtomicLong commitCount = new AtomicLong();
        long startNs = System.nanoTime();
        for (int index = 0; index < GROUPS_PER_ROUND; index++) {
          client
              .submit(groups.get(index % groups.size()))
              .thenAccept(
                  result -> {
                    commitCount.addAndGet(result.status() == GroupStatus.COMMITTED ? 1 : 0);
                    finished.countDown();
                  });
        }
        finished.await();
        System.out.printf(
            "%,d committed, %,.0f a second%n",
            commitCount.get(), commitCount.get() * 1e9 / (System.nanoTime() - startNs));
      }
    }
  }
}
