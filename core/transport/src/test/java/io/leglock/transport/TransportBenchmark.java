package io.leglock.transport;

import static io.leglock.transport.TestHosts.C0;
import static io.leglock.transport.TestHosts.V00;
import static org.assertj.core.api.Assertions.assertThat;

import io.leglock.protocol.actor.Address;
import io.leglock.protocol.group.Verdict;
import io.leglock.protocol.message.Message;
import io.leglock.protocol.message.commit.Confirm;
import io.leglock.protocol.message.commit.Resolved;
import io.leglock.protocol.message.session.SessionMessage;
import io.leglock.protocol.message.session.SessionMessageView;
import java.lang.management.ManagementFactory;
import java.net.NetworkInterface;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/** Measures the transport by itself. journal/transport.md has the commands and the figures. */
final class TransportBenchmark {
  private final TestHosts hosts = new TestHosts();

  /** Counts replies. With {@code isClosedLoop}, it sends a new message for each. */
  private static class Sender extends RecordingActor {
    final AtomicLong replyCount = new AtomicLong();
    private final boolean isClosedLoop;
    private long nextSendNs;

    Sender(boolean isClosedLoop) {
      this.isClosedLoop = isClosedLoop;
    }

    @Override
    public void onMessage(Address sender, Message message, long nowNs) {
      replyCount.lazySet(replyCount.get() + 1);
      if (isClosedLoop) {
        sendConfirm();
      }
    }

    @Override
    public long poll(long nowNs) {
      if (!isClosedLoop && nowNs >= nextSendNs) {
        nextSendNs = nowNs + 5_000_000;
        sendConfirm();
      }
      return isClosedLoop ? NO_DEADLINE : nextSendNs;
    }

    void sendConfirm() {
      host.send(V00, new SessionMessage(1, 1, new Confirm(0, replyCount.get())));
    }

    long measureNextReplyMs() throws InterruptedException {
      long startNs = System.nanoTime();
      long startCount = replyCount.get();
      TestHosts.waitUntil(() -> replyCount.get() > startCount);
      return (System.nanoTime() - startNs) / 1_000_000;
    }
  }

  private static class Responder extends RecordingActor {
    @Override
    public void onMessage(Address sender, Message message, long nowNs) {
      host.send(
          sender,
          new Resolved(0, SessionMessageView.of(message).body().sequence(), Verdict.COMMIT, 1));
    }
  }

  public static void main(String[] arguments) throws Exception {
    TransportBenchmark benchmark = new TransportBenchmark();
    try {
      switch (arguments[0]) {
        case "plain" -> benchmark.measureThroughput(Integer.parseInt(arguments[1]), null);
        case "tls" ->
            benchmark.measureThroughput(
                Integer.parseInt(arguments[1]), new TestAuthority(Path.of(arguments[2])));
        case "restart" -> benchmark.measureRestarts();
        case "partition" -> benchmark.measurePartitions();
        case "clients" -> benchmark.measureIdleClients(Integer.parseInt(arguments[1]));
        default -> throw new IllegalArgumentException("unknown mode " + arguments[0]);
      }
    } finally {
      benchmark.hosts.closeHosts();
    }
  }

  private void measureThroughput(int windowSize, TestAuthority authority) throws Exception {
    hosts.startHost(createSettings(V00, "V00", authority), new Responder());
    Sender sender = hosts.startHost(createSettings(C0, "C0", authority), new Sender(true));
    sender.host.execute(
        () -> IntStream.range(0, windowSize).forEach(unused -> sender.sendConfirm()));
    Thread.sleep(2_000);
    long startCount = sender.replyCount.get();
    long cpuNs = measureLoopCpuNs(sender, 2_000);
    long count = sender.replyCount.get() - startCount;
    System.out.printf("%,d round trips/s, %,d ns of loop CPU each%n", count / 2, cpuNs / count);
  }

  private void measureRestarts() throws Exception {
    Sender sender = hosts.startHost(hosts.createSettings(C0), new Sender(false));
    for (int index = 0; index < 12; index++) {
      Responder responder = hosts.startHost(hosts.createSettings(V00), new Responder());
      System.out.printf("first reply after %d ms%n", sender.measureNextReplyMs());
      responder.host.close();
      Thread.sleep(300 + 7L * index);
    }
  }

  /** Drops every loopback packet for a while, so it runs only in a private network namespace. */
  private void measurePartitions() throws Exception {
    if (NetworkInterface.networkInterfaces().anyMatch(device -> !device.getName().equals("lo"))) {
      throw new IllegalStateException("expected only the interface lo: run under unshare --net");
    }
    hosts.startHost(hosts.createSettings(V00), LinkTimeouts.DEFAULT, new Responder());
    Sender sender =
        hosts.startHost(hosts.createSettings(C0), LinkTimeouts.DEFAULT, new Sender(false));
    for (int durationMs : new int[] {300, 650, 1_000, 1_800, 3_700, 7_000}) {
      Thread.sleep(1_000);
      runCommand("tc", "qdisc", "add", "dev", "lo", "root", "blackhole");
      Thread.sleep(durationMs);
      runCommand("tc", "qdisc", "del", "dev", "lo", "root");
      System.out.printf(
          "partition of %d ms: first reply after %d ms%n", durationMs, sender.measureNextReplyMs());
    }
  }

  private void measureIdleClients(int clientCount) throws Exception {
    RecordingActor coordinator = hosts.startNode(C0);
    long startBytes = measureHeapBytes();
    List<RawPeer> clients = new ArrayList<>();
    for (int index = 0; index < clientCount; index++) {
      clients.add(RawPeer.connectAs(Address.ofClient(0), hosts.getEndpoint(C0)));
    }
    System.out.printf(
        "%,d bytes of heap for each connection, %,d us of loop CPU a second%n",
        (measureHeapBytes() - startBytes) / clientCount,
        measureLoopCpuNs(coordinator, 5_000) / 5_000);
    for (RawPeer client : clients) {
      client.close();
    }
  }

  private HostSettings createSettings(Address self, String name, TestAuthority authority)
      throws Exception {
    return hosts
        .createSettings(self)
        .withTls(authority == null ? null : authority.issueCredentials(name, authority.caFile));
  }

  private static long measureLoopCpuNs(RecordingActor actor, long durationMs)
      throws InterruptedException {
    Supplier<Long> cpuClock = ManagementFactory.getThreadMXBean()::getCurrentThreadCpuTime;
    long startNs = CompletableFuture.supplyAsync(cpuClock, actor.host).join();
    Thread.sleep(durationMs);
    return CompletableFuture.supplyAsync(cpuClock, actor.host).join() - startNs;
  }

  private static long measureHeapBytes() {
    System.gc();
    return ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed();
  }

  private static void runCommand(String... command) throws Exception {
    assertThat(new ProcessBuilder(command).inheritIO().start().waitFor())
        .as("exit code of %s", List.of(command))
        .isZero();
  }
}
