package io.leglock.checker.remote;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class HostGroupTest {
  private interface HostTask<T> {
    T run(HostGroup group, int index) throws InterruptedException;
  }

  @Test
  void sharesValuesInHostOrderAmongThreeHundredHosts() throws Exception {
    assertThat(
            runHosts(
                300,
                (group, index) -> {
                  group.expectExits();
                  return group.shareValues("last", index % 100 == 99 ? index : null, Integer.class);
                }))
        .hasSize(300)
        .containsOnly(List.of(99, 199, 299));
  }

  @Test
  void collectsLargeValuesOnTheFirstHostOnly() throws Exception {
    assertThat(
            runHosts(
                2,
                (group, index) -> {
                  group.expectExits();
                  return group
                      .collectValues("last", "x".repeat(3_000_000 + index), String.class)
                      .stream()
                      .map(String::length)
                      .toList();
                }))
        .containsExactly(List.of(3_000_000, 3_000_001), List.of());
  }

  @Test
  void interruptsEveryHostWithTheFirstFailure() throws Exception {
    CountDownLatch connected = new CountDownLatch(2);
    assertThat(
            runHosts(
                3,
                (group, index) -> {
                  if (index == 2) {
                    connected.await();
                  } else {
                    connected.countDown();
                    assertThatThrownBy(() -> Thread.sleep(120_000))
                        .isInstanceOf(InterruptedException.class);
                  }
                  return group.reportFailure("host " + index + " failed");
                }))
        .containsOnly("host 2 failed");
  }

  private static <T> List<T> runHosts(int hostCount, HostTask<T> task) throws Exception {
    InetSocketAddress address;
    try (ServerSocket unusedPort = new ServerSocket(0, 1, InetAddress.getByName("127.0.0.2"))) {
      address = (InetSocketAddress) unusedPort.getLocalSocketAddress();
    }
    List<String> names = IntStream.range(0, hostCount).mapToObj(index -> "host-" + index).toList();
    ExecutorService executor = Executors.newCachedThreadPool();
    try {
      List<Future<T>> futures =
          IntStream.range(0, hostCount)
              .mapToObj(
                  index ->
                      executor.submit(
                          () -> {
                            try (HostGroup group = new HostGroup(names, index)) {
                              group.connectHosts(
                                  address, new Credentials("token", null), Duration.ofMinutes(2));
                              return task.run(group, index);
                            }
                          }))
              .toList();
      List<T> results = new ArrayList<>();
      for (Future<T> future : futures) {
        results.add(future.get());
      }
      return results;
    } finally {
      executor.shutdownNow();
    }
  }
}
