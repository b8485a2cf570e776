package io.leglock.transport;

import static io.leglock.transport.TestHosts.C0;
import static io.leglock.transport.TestHosts.V00;

import io.leglock.protocol.actor.Actor;
import io.leglock.protocol.actor.Address;
import io.leglock.protocol.message.Message;
import io.leglock.protocol.message.client.ErrorCode;
import io.leglock.protocol.message.client.Hello;
import io.leglock.protocol.message.client.Rejection;
import io.leglock.protocol.message.commit.Inquiry;
import io.leglock.protocol.metrics.Metrics;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * One thread of TLS clients sends small requests to one gateway thread, which answers each. The
 * arguments are a directory for keys, the client count, requests a second, and seconds.
 * journal/small-writes.md has the figures.
 */
final class ManyClientsBenchmark {
  private static final String PAYLOAD = "x".repeat(120);

  private final TestHosts hosts = new TestHosts();
  private final EventThread clientThread = new EventThread("clients");
  private final List<ActorHost> clients = new ArrayList<>();
  private final AtomicInteger replyCount = new AtomicInteger();
  private final long[] roundTripsNs = new long[1 << 20];

  public static void main(String[] arguments) throws Exception {
    ManyClientsBenchmark benchmark = new ManyClientsBenchmark();
    try {
      ActorHost gateway =
          benchmark.connectClients(
              new TestAuthority(Path.of(arguments[0])), Integer.parseInt(arguments[1]));
      benchmark.measureRequests(
          gateway, Integer.parseInt(arguments[2]), Integer.parseInt(arguments[3]));
    } finally {
      benchmark.clients.forEach(ActorHost::close);
      benchmark.clientThread.close();
      benchmark.hosts.closeHosts();
    }
  }

  /** Connects all clients at once, and a venue in the midst of them. Returns the gateway. */
  private ActorHost connectClients(TestAuthority authority, int clientCount) throws Exception {
    RecordingActor gateway =
        hosts.startHost(
            HostSettings.forGateway(TestHosts.CLUSTER_ID, 0, List.of(hosts.getEndpoint(C0))),
            new RecordingActor() {
              @Override
              public void onMessage(Address sender, Message message, long nowNs) {
                long requestId = ((Hello) message).requestId();
                host.send(sender, new Rejection(requestId, ErrorCode.INVALID, PAYLOAD));
              }
            });
    RecordingActor lane = new RecordingActor();
    HostSettings laneSettings =
        hosts.createSettings(C0).withTls(authority.issueCredentials("C0", authority.caFile));
    hosts
        .createHost(laneSettings, LinkTimeouts.DEFAULT, lane)
        .setClientHosts(List.of(gateway.host));
    lane.host.start(nowNs -> lane);
    RecordingActor venue =
        hosts.startHost(
            hosts.createSettings(V00).withTls(authority.issueCredentials("V00", authority.caFile)));
    HostSettings settings = createClientSettings().withTls(TlsSettings.forClient(authority.caFile));
    Metrics metrics = new Metrics();
    long startBytes = measureHeapBytes();
    while (clients.size() < clientCount) {
      clients.add(new ActorHost(settings, metrics, Throwable::printStackTrace, clientThread));
      clients.get(clients.size() - 1).start(nowNs -> new ReplyTimer());
    }
    long startNs = ActorHost.getNowNs();
    clients.forEach(client -> client.execute(() -> sendRequest(client)));
    TestHosts.waitUntil(() -> replyCount.get() >= clientCount / 10);
    long venueStartNs = ActorHost.getNowNs();
    venue.sendMessage(C0, new Inquiry(0, 1));
    TestHosts.takeNext(lane.deliveries);
    long venueMs = (ActorHost.getNowNs() - venueStartNs) / 1_000_000;
    TestHosts.waitUntil(() -> replyCount.get() == clientCount);
    System.out.printf(
        "%d clients connected in %d ms, and a venue in %d ms; %,d bytes of heap for both ends%n",
        clientCount,
        (ActorHost.getNowNs() - startNs) / 1_000_000,
        venueMs,
        (measureHeapBytes() - startBytes) / clientCount);
    return gateway.host;
  }

  private void measureRequests(ActorHost gateway, int rate, int seconds) throws Exception {
    ActorHost driver =
        new ActorHost(
            createClientSettings(), new Metrics(), Throwable::printStackTrace, clientThread);
    driver.start(startNs -> new ArrivalDriver(rate, startNs));
    for (int second = 0; second < seconds; second += 2) {
      replyCount.set(0);
      long clientStartNs = readCpuNs(driver);
      long gatewayStartNs = readCpuNs(gateway);
      Thread.sleep(2_000);
      long[] samples = Arrays.copyOf(roundTripsNs, replyCount.get());
      long clientNs = (readCpuNs(driver) - clientStartNs) / samples.length;
      long gatewayNs = (readCpuNs(gateway) - gatewayStartNs) / samples.length;
      Arrays.sort(samples);
      System.out.printf(
          "%,d/s, CPU of clients %,d ns and gateway %,d ns, round trip p50 %d us, p99 %d us%n",
          samples.length / 2,
          clientNs,
          gatewayNs,
          samples[samples.length / 2] / 1_000,
          samples[samples.length * 99 / 100] / 1_000);
    }
    driver.close();
  }

  private HostSettings createClientSettings() {
    return HostSettings.forClient(List.of(hosts.getEndpoint(C0)));
  }

  private void sendRequest(ActorHost client) {
    client.send(
        client.getAddress(hosts.getEndpoint(C0)), new Hello(ActorHost.getNowNs(), PAYLOAD, 0));
  }

  private static long readCpuNs(ActorHost host) {
    return CompletableFuture.supplyAsync(
            ManagementFactory.getThreadMXBean()::getCurrentThreadCpuTime, host)
        .join();
  }

  private static long measureHeapBytes() {
    System.gc();
    return ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed();
  }

  private class ReplyTimer implements Actor {
    @Override
    public void onMessage(Address sender, Message message, long nowNs) {
      roundTripsNs[replyCount.getAndIncrement() % roundTripsNs.length] =
          nowNs - ((Rejection) message).requestId();
    }

    @Override
    public void onDisconnect(Address peer, long nowNs) {
      System.err.println("a client lost its connection");
    }

    @Override
    public long poll(long nowNs) {
      return NO_DEADLINE;
    }
  }

  /** Sends for random clients, with Poisson arrivals. */
  private final class ArrivalDriver extends ReplyTimer {
    private final Random random = new Random(1);
    private final int rate;
    private long nextSendNs;

    ArrivalDriver(int rate, long startNs) {
      this.rate = rate;
      nextSendNs = startNs;
    }

    @Override
    public long poll(long nowNs) {
      for (; nextSendNs <= nowNs; nextSendNs += (long) (random.nextExponential() * 1e9 / rate)) {
        sendRequest(clients.get(random.nextInt(clients.size())));
      }
      return nextSendNs;
    }
  }
}
