package io.leglock.transport;

import io.leglock.protocol.actor.Actor;
import io.leglock.protocol.actor.Address;
import io.leglock.protocol.message.Message;
import io.leglock.protocol.message.commit.Confirm;
import io.leglock.protocol.message.session.PeerHeartbeat;
import io.leglock.protocol.metrics.Metrics;
import io.leglock.runtime.config.ClusterConfig;
import io.leglock.runtime.config.ClusterDirectory;
import io.leglock.runtime.config.ProcessConfig;
import java.io.IOException;
import java.net.Socket;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/**
 * Starts one venue with each given shell command, while every other process of the cluster redials
 * it from this JVM. Arguments: CLUSTER_DIRECTORY VENUE_INDEX COMMAND...; see journal/handshakes.md.
 */
public final class ReconnectBenchmark {
  private static final long TIMEOUT_NS = 20_000_000_000L;
  private static final long SEND_INTERVAL_NS = Long.getLong("sendIntervalMs", 100) * 1_000_000;

  /** If set, only the first node of each shard dials, and the other processes only listen. */
  private static final boolean LEADERS_ONLY = Boolean.getBoolean("leadersOnly");

  public static void main(String[] arguments) throws Exception {
    ClusterDirectory directory = new ClusterDirectory(Path.of(arguments[0]));
    ClusterConfig config = directory.readConfig();
    var topology = config.toTopology();
    Address venue = Address.ofVenue(Integer.parseInt(arguments[1]));
    List<Dialer> dialers = new ArrayList<>();
    for (ProcessConfig process : config.listProcesses()) {
      int index = process.getIndex();
      Address self =
          process.isCoordinator() ? Address.ofCoordinator(index, 0) : Address.ofVenue(index);
      if (!self.equals(venue)) {
        HostSettings settings =
            HostSettings.forNode(config.clusterId(), self, topology)
                .withTls(directory.loadNodeTls(process.name()));
        Message message =
            process.isCoordinator() ? new Confirm(0, 1) : new PeerHeartbeat(0, false, 500);
        boolean isLeader =
            process.isCoordinator()
                && topology.shards().stream().anyMatch(shard -> shard.nodes().get(0) == index);
        dialers.add(new Dialer(settings, venue, LEADERS_ONLY && !isLeader ? null : message));
      }
    }
    var endpoint = topology.findEndpoint(venue);
    for (String command : List.of(arguments).subList(2, arguments.length)) {
      Process process =
          new ProcessBuilder("sh", "-c", "exec " + command)
              .redirectErrorStream(true)
              .redirectOutput(directory.root().resolve("venue.log").toFile())
              .start();
      try {
        while (process.isAlive() && !isListening(endpoint.host(), endpoint.port())) {
          Thread.sleep(5);
        }
        System.out.println(measureReconnection(process, dialers) + " " + command);
      } finally {
        process.destroyForcibly().waitFor();
      }
    }
    System.exit(0);
  }

  private static String measureReconnection(Process process, List<Dialer> dialers)
      throws InterruptedException {
    long startNs = System.nanoTime();
    long startCpuMs = process.info().totalCpuDuration().orElseThrow().toMillis();
    Thread.sleep(50); // Dials that were refused before the listener opened are not counted.
    int startDisconnectCount = dialers.stream().mapToInt(dialer -> dialer.disconnectCount).sum();
    while (process.isAlive()
        && System.nanoTime() - startNs < TIMEOUT_NS
        && !dialers.stream().allMatch(dialer -> dialer.isAnswered || dialer.message == null)) {
      Thread.sleep(5);
    }
    return "answered_ms=%d cpu_ms=%d connections=%d failed_connections=%d"
        .formatted(
            (System.nanoTime() - startNs) / 1_000_000,
            process.info().totalCpuDuration().orElseThrow().toMillis() - startCpuMs,
            dialers.stream()
                .mapToLong(dialer -> dialer.metrics.getGauge("link_connections").get())
                .sum(),
            dialers.stream().mapToInt(dialer -> dialer.disconnectCount).sum()
                - startDisconnectCount);
  }

  private static boolean isListening(String host, int port) {
    try (Socket socket = new Socket(host, port)) {
      return true;
    } catch (IOException e) {
      return false;
    }
  }

  private static final class Dialer implements Actor {
    private final Metrics metrics = new Metrics();
    private final ActorHost host;
    private final Address venue;
    private final Message message;
    private long nextSendNs;
    private volatile boolean isAnswered;
    private volatile int disconnectCount;

    Dialer(HostSettings settings, Address venue, Message message) {
      this.venue = venue;
      this.message = message;
      host = new ActorHost(settings, metrics, Throwable::printStackTrace);
      host.start(nowNs -> this);
    }

    @Override
    public void onMessage(Address sender, Message received, long nowNs) {
      isAnswered = true;
    }

    @Override
    public void onDisconnect(Address peer, long nowNs) {
      isAnswered = false;
      disconnectCount++;
    }

    @Override
    public long poll(long nowNs) {
      if (message == null) {
        return NO_DEADLINE;
      }
      if (nowNs >= nextSendNs) {
        nextSendNs = nowNs + SEND_INTERVAL_NS;
        host.send(venue, message);
      }
      return nextSendNs;
    }
  }
}
