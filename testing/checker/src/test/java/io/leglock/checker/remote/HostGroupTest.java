package io.leglock.checker.remote;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class HostGroupTest {
  private static final Credentials CREDENTIALS = new Credentials("token", null);
  private static final Duration LONG_TIMEOUT = Duration.ofMinutes(2);
  private static final Duration SHORT_TIMEOUT = Duration.ofSeconds(2);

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
                  return group.reportFailure("error " + index);
                }))
        .containsOnly("host-2 failed in phase \"setup\": error 2");
  }

  /** The phase lasts three host timeouts, so this also needs the heartbeats. */
  @Test
  void namesTheConnectedHostThatExceedsThePhaseTimeout() throws Exception {
    assertThat(
            runHosts(
                3,
                SHORT_TIMEOUT,
                (group, index) -> {
                  group.beginPhase("load", Duration.ZERO);
                  if (index != 1) {
                    assertThatThrownBy(() -> group.beginPhase("audit", Duration.ZERO))
                        .isInstanceOf(UncheckedIOException.class);
                  }
                  return group.getFirstFailure().join();
                }))
        .containsOnly(
            "host-1 failed in phase \"load\": did not reach the barrier \"end of load\" within 6 s");
  }

  @Test
  void namesThePausedHostThatAcceptsNoMoreBytes() throws Exception {
    InetSocketAddress address = findFreeAddress();
    try (SocketGroup sockets = new SocketGroup(LONG_TIMEOUT);
        HostGroup group = new HostGroup(listNames(2), 0, SHORT_TIMEOUT)) {
      group.expectExits();
      FutureTask<Link> pausedHost =
          new FutureTask<>(
              () -> {
                Link link = Link.connectSender(address, CREDENTIALS, "host-1", "", sockets);
                for (String key : List.of("end of join", "large value")) {
                  link.sendMessage(
                      PartialResult.MAPPER.writeValueAsBytes(
                          Map.of("key", key, "shared", true, "values", List.of())));
                }
                return link;
              });
      new Thread(pausedHost).start();
      group.connectHosts(address, CREDENTIALS, LONG_TIMEOUT);
      pausedHost.get();

      group.shareValues("large value", "x".repeat(16 << 20), String.class);

      assertThat(group.getFirstFailure().get())
          .isEqualTo("host-1 failed in phase \"setup\": it sent no heartbeat for 2 s");
    }
  }

  @Test
  void namesTheHostThatNeverJoins() throws IOException {
    for (int index = 0; index < 2; index++) {
      try (HostGroup group = new HostGroup(listNames(2), index, LONG_TIMEOUT)) {
        group.expectExits();
        assertThatThrownBy(
                () -> group.connectHosts(findFreeAddress(), CREDENTIALS, Duration.ofMillis(100)))
            .isInstanceOfAny(IOException.class, UncheckedIOException.class);
        assertThat(group.reportFailure("a later error"))
            .startsWith("host-" + (1 - index) + " failed in phase \"join\"");
      }
    }
  }

  private static InetSocketAddress findFreeAddress() throws IOException {
    try (ServerSocket unusedPort = new ServerSocket(0, 1, InetAddress.getByName("127.0.0.2"))) {
      return (InetSocketAddress) unusedPort.getLocalSocketAddress();
    }
  }

  private static List<String> listNames(int hostCount) {
    return IntStream.range(0, hostCount).mapToObj(index -> "host-" + index).toList();
  }

  private static <T> List<T> runHosts(int hostCount, HostTask<T> task) throws Exception {
    return runHosts(hostCount, LONG_TIMEOUT, task);
  }

  private static <T> List<T> runHosts(int hostCount, Duration hostTimeout, HostTask<T> task)
      throws Exception {
    InetSocketAddress address = findFreeAddress();
    List<String> names = listNames(hostCount);
    ExecutorService executor = Executors.newCachedThreadPool();
    try {
      List<Future<T>> futures =
          IntStream.range(0, hostCount)
              .mapToObj(
                  index ->
                      executor.submit(
                          () -> {
                            try (HostGroup group = new HostGroup(names, index, hostTimeout)) {
                              group.connectHosts(address, CREDENTIALS, LONG_TIMEOUT);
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
