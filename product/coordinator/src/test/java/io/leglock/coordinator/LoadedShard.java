package io.leglock.coordinator;

import com.sun.management.ThreadMXBean;
import io.leglock.protocol.actor.Address;
import io.leglock.protocol.cluster.Endpoint;
import io.leglock.protocol.cluster.ShardPlacement;
import io.leglock.protocol.cluster.Topology;
import io.leglock.protocol.codec.Decoder;
import io.leglock.protocol.codec.Encoder;
import io.leglock.protocol.group.Fill;
import io.leglock.protocol.group.IndexedLeg;
import io.leglock.protocol.group.Verdict;
import io.leglock.protocol.message.Message;
import io.leglock.protocol.message.MessageBuffer;
import io.leglock.protocol.message.MessageFraming;
import io.leglock.protocol.message.MessageReader;
import io.leglock.protocol.message.client.ForwardedRequest;
import io.leglock.protocol.message.client.Hello;
import io.leglock.protocol.message.client.Rejection;
import io.leglock.protocol.message.client.SubmitReply;
import io.leglock.protocol.message.client.TradeDateRequest;
import io.leglock.protocol.message.commit.Release;
import io.leglock.protocol.message.commit.Reserve;
import io.leglock.protocol.message.commit.Resolved;
import io.leglock.protocol.message.commit.Vote;
import io.leglock.protocol.message.session.Logon;
import io.leglock.protocol.message.session.LogonReply;
import io.leglock.protocol.message.session.SessionMessage;
import io.leglock.protocol.message.session.ShardProgress;
import io.leglock.protocol.metrics.Metrics;
import io.leglock.storage.archive.ArchiveStore;
import io.leglock.storage.disk.DiskFaults;
import io.leglock.storage.disk.FileLabel;
import io.leglock.storage.log.FileLog;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;

/**
 * Three lanes of one shard with their real logs and archives, under load in virtual time. It counts
 * what each lane allocates and computes, with its codecs and without sockets. The venues answer
 * after about 10 ms, so as many groups are open as on a real cluster.
 */
final class LoadedShard implements AutoCloseable {
  private static final int MAX_ROUND_TRIP_MS = 40;
  private static final int IDLE_START_MS = 3_000;
  private static final List<Integer> NODES = List.of(0, 1, 2);
  private static final Address GATEWAY = Address.ofClient(0);
  private static final ThreadMXBean THREADS = (ThreadMXBean) ManagementFactory.getThreadMXBean();

  /** The means for each group that was answered. */
  record Cost(
      double commitRatio,
      double leaderBytes,
      double leaderNs,
      double followerBytes,
      double followerNs) {}

  private final class Node {
    final Address address;
    final FileLog log;
    final ArchiveStore store;
    final CoordinatorLane lane;

    /** With its own thread, a lane usually has its own core and cache. */
    final ExecutorService thread = Executors.newSingleThreadExecutor();

    final MessageReader reader = new MessageReader();
    final Encoder output = new Encoder();
    final List<Address> receivers = new ArrayList<>();
    final List<MessageBuffer> inputsByMs =
        Stream.generate(MessageBuffer::new).limit(MAX_ROUND_TRIP_MS + 1).toList();
    long allocatedBytes;
    long cpuNs;

    Node(int index, Path directory, Topology topology) throws IOException {
      address = Address.ofCoordinator(index, 0);
      Files.createDirectories(directory);
      log =
          FileLog.open(directory.resolve("log"), FileLabel.NO_CLUSTER, () -> {}, new DiskFaults());
      store =
          ArchiveStore.open(directory.resolve("archive"), FileLabel.NO_CLUSTER, new DiskFaults());
      lane =
          new CoordinatorLane(
              address,
              topology,
              workload.policy,
              new ShardSettings(50),
              this::sendMessage,
              log,
              store::openArchive,
              new Random(index),
              new Metrics(),
              System::currentTimeMillis,
              getNowNs());
    }

    void sendMessage(Address receiver, Message message) {
      receivers.add(receiver);
      MessageFraming.writeMessage(message, output);
    }

    MessageBuffer getInput(int delayMs) {
      return inputsByMs.get((nowMs + delayMs) % inputsByMs.size());
    }

    void runLane() {
      MessageBuffer input = getInput(0);
      allocatedBytes -= THREADS.getCurrentThreadAllocatedBytes();
      cpuNs -= THREADS.getCurrentThreadCpuTime();
      for (int index = 0; index < input.getMessageCount(); index++) {
        lane.onMessage(input.getPeer(index), input.readMessage(index, reader), getNowNs());
      }
      lane.onInputEnd(getNowNs());
      lane.poll(getNowNs());
      cpuNs += THREADS.getCurrentThreadCpuTime();
      allocatedBytes += THREADS.getCurrentThreadAllocatedBytes();
      input.clear();
    }
  }

  private final ShardWorkload workload;
  private final MessageFraming framing = new MessageFraming();
  private final Random random = new Random(1);
  private final List<Node> nodes = new ArrayList<>();
  private final Node leader;
  private int nowMs;
  private long commitCount;
  private long answerCount;

  LoadedShard(Path directory, ShardWorkload workload) throws IOException {
    this.workload = workload;
    Endpoint endpoint = new Endpoint("", 0);
    Topology topology =
        new Topology(
            1,
            workload.catalog,
            1,
            Collections.nCopies(NODES.size(), endpoint),
            Collections.nCopies(ShardWorkload.VENUE_COUNT, endpoint),
            List.of(new ShardPlacement(NODES, NODES)));
    for (int index : NODES) {
      nodes.add(new Node(index, directory.resolve("C" + index), topology));
    }
    while (nowMs < IDLE_START_MS) {
      runStep();
    }
    leader = nodes.get(nodes.get(0).lane.getShardStatuses().get(0).leaderNode());
    leader.getInput(0).addMessage(GATEWAY, new Hello(0, ShardWorkload.GATEWAY_TOKEN, 0));
    for (int index = 0; index < ShardWorkload.ACCOUNT_COUNT; index++) {
      leader
          .getInput(0)
          .addMessage(
              GATEWAY, new ForwardedRequest("token-" + index, new TradeDateRequest(0, 0, null, 0)));
    }
  }

  Cost runLoad(int groupsPerMs, int durationMs) {
    commitCount = 0;
    answerCount = 0;
    for (Node node : nodes) {
      node.allocatedBytes = 0;
      node.cpuNs = 0;
    }
    for (int step = 0; step < durationMs; step++) {
      for (int count = 0; count < groupsPerMs; count++) {
        long deadlineNs = getNowNs() + TimeUnit.SECONDS.toNanos(1);
        leader.getInput(0).addMessage(GATEWAY, workload.drawSubmit(deadlineNs));
      }
      runStep();
    }
    Node follower = nodes.get((leader.address.index() + 1) % NODES.size());
    return new Cost(
        (double) commitCount / groupsPerMs / durationMs,
        (double) leader.allocatedBytes / answerCount,
        (double) leader.cpuNs / answerCount,
        (double) follower.allocatedBytes / answerCount,
        (double) follower.cpuNs / answerCount);
  }

  private void runStep() {
    nodes.stream()
        .map(node -> CompletableFuture.runAsync(node::runLane, node.thread))
        .toList()
        .forEach(CompletableFuture::join);
    for (Node node : nodes) {
      Decoder in = node.output.toEncoded().createDecoder();
      node.receivers.forEach(
          receiver -> routeMessage(node, receiver, framing.readEncodedMessage(in)));
      node.receivers.clear();
      node.output.clear();
      // In virtual time, every sync takes one step.
      while (node.log.getDurablePosition() < node.log.getAppendedPosition()) {
        LockSupport.parkNanos(50_000);
      }
      node.store.registerThreads(
          (name, prober) -> {
            if (name.endsWith("writer")) {
              CompletableFuture.runAsync(() -> {}, prober).join();
            }
          });
    }
    nowMs++;
  }

  private void routeMessage(Node sender, Address receiver, Message message) {
    if (receiver.role() == Address.Role.COORDINATOR) {
      nodes.get(receiver.index()).getInput(1).addMessage(sender.address, message);
      return;
    }
    Message record = message.toRecord();
    if (record instanceof SubmitReply reply) {
      answerCount++;
      commitCount += reply.outcome().isCommitted() ? 1 : 0;
    } else if (record instanceof Rejection) {
      answerCount++;
    } else if (record instanceof Logon logon) {
      sender
          .getInput(1)
          .addMessage(
              receiver,
              new LogonReply(
                  0, logon.term(), logon.sentNs(), true, 200, 500, 0, ShardProgress.NONE));
    } else if (record instanceof SessionMessage envelope) {
      double roundTripMs = 3 + 6 * Math.exp(0.55 * random.nextGaussian());
      sender
          .getInput((int) Math.min(roundTripMs, MAX_ROUND_TRIP_MS))
          .addMessage(receiver, createAnswer(envelope));
    }
  }

  private static Message createAnswer(SessionMessage envelope) {
    if (envelope.body() instanceof Reserve reserve) {
      List<Fill> fills = new ArrayList<>();
      for (IndexedLeg leg : reserve.order().legs()) {
        fills.add(new Fill(leg.index(), leg.leg().quantity(), leg.leg().limitTicks()));
      }
      return new Vote(0, reserve.sequence(), null, fills);
    }
    Verdict verdict = envelope.body() instanceof Release ? Verdict.ABORT : Verdict.COMMIT;
    return new Resolved(0, envelope.body().sequence(), verdict, (long) envelope.term() << 32);
  }

  private long getNowNs() {
    return TimeUnit.HOURS.toNanos(1) + TimeUnit.MILLISECONDS.toNanos(nowMs);
  }

  @Override
  public void close() {
    for (Node node : nodes) {
      node.thread.shutdown();
      node.log.close();
      node.store.close();
    }
  }
}
