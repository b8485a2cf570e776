package io.leglock.transport;

import io.leglock.participant.ledger.EntryType;
import io.leglock.participant.ledger.LedgerWriter;
import io.leglock.participant.ledger.LockTerms;
import io.leglock.participant.ledger.StoredLedger;
import io.leglock.protocol.actor.Actor;
import io.leglock.protocol.actor.Address;
import io.leglock.protocol.group.Fill;
import io.leglock.protocol.group.GroupId;
import io.leglock.protocol.group.IndexedLeg;
import io.leglock.protocol.group.Leg;
import io.leglock.protocol.group.Side;
import io.leglock.protocol.group.VenueOrder;
import io.leglock.protocol.message.Message;
import io.leglock.protocol.message.commit.Accept;
import io.leglock.protocol.message.commit.BallotReply;
import io.leglock.protocol.message.commit.GroupMessage;
import io.leglock.protocol.message.commit.Prepare;
import io.leglock.protocol.message.commit.Resolved;
import io.leglock.protocol.message.session.HistoryMark;
import io.leglock.protocol.message.session.Logon;
import io.leglock.protocol.message.session.PeerHeartbeat;
import io.leglock.protocol.message.session.ReplayPage;
import io.leglock.protocol.message.session.ReplayRequest;
import io.leglock.protocol.message.session.SessionMessage;
import io.leglock.protocol.message.session.WatermarkExceptions;
import io.leglock.protocol.metrics.Metrics;
import io.leglock.protocol.paxos.Acceptor;
import io.leglock.runtime.config.ClusterConfig;
import io.leglock.runtime.config.ClusterDirectory;
import io.leglock.runtime.config.ProcessConfig;
import io.leglock.storage.disk.DiskFaults;
import io.leglock.storage.log.FileLog;
import java.io.IOException;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BooleanSupplier;
import org.agrona.IoUtil;

/**
 * Restarts one venue with open locks, once with each shell command. This JVM stands in for every
 * other process: each redials the venue over TLS, and the leaders and peers answer its replay and
 * its ballots. Arguments: CLUSTER_DIRECTORY VENUE LEDGER_DIRECTORY COMMAND...; see
 * journal/one-core-restart.md.
 */
public final class RestartBenchmark {
  private static final long TIMEOUT_NS = 60_000_000_000L;
  private static final long SEND_INTERVAL_NS = 100_000_000;
  private static final int LOCK_COUNT = Integer.getInteger("lockCount", 20);
  private static final long SEQUENCE = 7;
  private static final Set<Integer> RESOLVED_SHARDS = ConcurrentHashMap.newKeySet();
  private static final Set<Address> ANSWERED_PEERS = ConcurrentHashMap.newKeySet();

  public static void main(String[] arguments) throws Exception {
    ClusterDirectory directory = new ClusterDirectory(Path.of(arguments[0]));
    ClusterConfig config = directory.readConfig();
    var topology = config.toTopology();
    Address venue = Address.ofVenue(config.getProcess(arguments[1]).getIndex());
    int peerCount = 0;
    for (ProcessConfig process : config.listProcesses()) {
      int index = process.getIndex();
      Address self =
          process.isCoordinator() ? Address.ofCoordinator(index, 0) : Address.ofVenue(index);
      if (!self.equals(venue)) {
        List<Logon> logons = new ArrayList<>();
        for (int shard = 0; shard < topology.shards().size(); shard++) {
          List<Integer> nodes = topology.shards().get(shard).nodes();
          if (process.isCoordinator() && nodes.contains(index)) {
            logons.add(new Logon(shard, 1, 0, 0, List.of(), List.of(), nodes, 0));
          }
        }
        HostSettings settings =
            HostSettings.forNode(config.clusterId(), self, topology)
                .withTls(directory.loadNodeTls(process.name()));
        new StandIn(settings, self, venue, logons);
        peerCount++;
      }
    }
    var endpoint = topology.findEndpoint(venue);
    int expectedPeerCount = peerCount;
    for (String command : List.of(arguments).subList(3, arguments.length)) {
      writeLedger(new StoredLedger(Path.of(arguments[2]), config.clusterId(), venue.index()), config);
      RESOLVED_SHARDS.clear();
      ANSWERED_PEERS.clear();
      long startNs = System.nanoTime();
      Process process =
          new ProcessBuilder("sh", "-c", command)
              .redirectErrorStream(true)
              .redirectOutput(directory.root().resolve("venue.log").toFile())
              .start();
      try {
        long listenMs = waitUntil(startNs, () -> isListening(endpoint.host(), endpoint.port()));
        long lockMs = waitUntil(startNs, () -> RESOLVED_SHARDS.size() == LOCK_COUNT);
        long cpuMs = process.info().totalCpuDuration().orElseThrow().toMillis();
        long peerMs = waitUntil(startNs, () -> ANSWERED_PEERS.size() == expectedPeerCount);
        System.out.printf(
            "listen_ms=%d last_lock_ms=%d cpu_ms=%d last_peer_ms=%d %s%n",
            listenMs, lockMs, cpuMs, peerMs, command);
      } finally {
        process.destroy(); // SIGTERM lets a profiler write its file.
        process.waitFor();
      }
      Thread.sleep(300);
    }
    System.exit(0);
  }

  /** Gives the venue one lock in each of the last shards, with a different peer for each. */
  private static void writeLedger(StoredLedger ledger, ClusterConfig config) throws Exception {
    try (var files = Files.newDirectoryStream(ledger.directory(), "*.log")) {
      files.forEach(file -> IoUtil.delete(file.toFile(), false));
    }
    int venue = ledger.venue();
    int shardCount = config.shards().size();
    try (FileLog log =
        FileLog.open(ledger.directory(), ledger.getLabel(), () -> {}, new DiskFaults())) {
      LedgerWriter writer = new LedgerWriter(venue, log, () -> 0, () -> 0);
      writer.appendCheckpoint(() -> {});
      for (int shard = 0; shard < shardCount; shard++) {
        writer.appendWatermark(shard, HistoryMark.NONE, WatermarkExceptions.NONE);
        if (shard >= shardCount - LOCK_COUNT) {
          Leg leg = new Leg(venue, shard, Side.BUY, 1, 10_000);
          VenueOrder order =
              new VenueOrder(new GroupId(0, "group-" + shard), List.of(new IndexedLeg(1, leg)));
          writer.appendTerms(
              EntryType.RESERVED,
              shard,
              SEQUENCE,
              new LockTerms(order, List.of(new Fill(1, 1, 10_000)), List.of(shard, venue)));
        }
      }
      writer.flush();
      while (writer.getDurablePosition() < writer.getAppendedPosition()) {
        Thread.sleep(5);
      }
    }
  }

  /** Returns the milliseconds since {@code startNs}. */
  private static long waitUntil(long startNs, BooleanSupplier condition)
      throws InterruptedException {
    while (!condition.getAsBoolean() && System.nanoTime() - startNs < TIMEOUT_NS) {
      Thread.sleep(10);
    }
    return (System.nanoTime() - startNs) / 1_000_000;
  }

  private static boolean isListening(String host, int port) {
    try (Socket socket = new Socket(host, port)) {
      return true;
    } catch (IOException e) {
      return false;
    }
  }

  /** Every group has a COMMIT decision and no outcome, so each lock needs a whole ballot. */
  private static final class StandIn implements Actor {
    private final ActorHost host;
    private final Address self;
    private final Address venue;
    private final List<Logon> logons;
    private long nextSendNs;

    StandIn(HostSettings settings, Address self, Address venue, List<Logon> logons) {
      this.self = self;
      this.venue = venue;
      this.logons = logons;
      host = new ActorHost(settings, new Metrics(), Throwable::printStackTrace);
      host.start(nowNs -> this);
    }

    @Override
    public void onMessage(Address sender, Message received, long nowNs) {
      ANSWERED_PEERS.add(self);
      Message message = received.toRecord();
      Acceptor acceptor = logons.isEmpty() ? Acceptor.INITIAL : Acceptor.COMMIT_DECIDED;
      if (message instanceof ReplayRequest request) {
        host.send(
            venue,
            new ReplayPage(
                request.shard(), request.incarnation(), -1, 0, 0, SEQUENCE + 1, 0, List.of(), List.of()));
      } else if (message instanceof Prepare prepare) {
        sendReply(prepare, acceptor.joinBallot(prepare.ballot(), null));
      } else if (message instanceof Accept accept) {
        sendReply(accept, acceptor.joinBallot(accept.ballot(), accept.value()));
      } else if (message instanceof Resolved resolved) {
        RESOLVED_SHARDS.add(resolved.shard());
      } else if (message instanceof PeerHeartbeat heartbeat && !heartbeat.isReply()) {
        host.send(venue, new PeerHeartbeat(heartbeat.sentNs(), true, 500));
      }
    }

    private void sendReply(GroupMessage request, Acceptor acceptor) {
      BallotReply reply = new BallotReply(request.shard(), request.sequence(), acceptor, false);
      host.send(venue, logons.isEmpty() ? reply : new SessionMessage(1, 0, reply));
    }

    @Override
    public void onDisconnect(Address peer, long nowNs) {}

    @Override
    public long poll(long nowNs) {
      if (nowNs >= nextSendNs) {
        nextSendNs = nowNs + SEND_INTERVAL_NS;
        logons.forEach(logon -> host.send(venue, logon));
        if (logons.isEmpty()) {
          host.send(venue, new PeerHeartbeat(0, false, 500));
        }
      }
      return nextSendNs;
    }
  }
}
