package io.leglock.venue.book;

import com.sun.management.ThreadMXBean;
import io.leglock.protocol.actor.Address;
import io.leglock.protocol.cluster.Endpoint;
import io.leglock.protocol.cluster.ShardPlacement;
import io.leglock.protocol.cluster.Topology;
import io.leglock.protocol.codec.Decoder;
import io.leglock.protocol.codec.Encoder;
import io.leglock.protocol.group.Catalog;
import io.leglock.protocol.group.GroupId;
import io.leglock.protocol.group.IndexedLeg;
import io.leglock.protocol.group.Leg;
import io.leglock.protocol.group.Side;
import io.leglock.protocol.group.VenueOrder;
import io.leglock.protocol.message.Message;
import io.leglock.protocol.message.MessageType;
import io.leglock.protocol.message.commit.Confirm;
import io.leglock.protocol.message.commit.GroupMessage;
import io.leglock.protocol.message.commit.Reserve;
import io.leglock.protocol.message.commit.Resolved;
import io.leglock.protocol.message.commit.Vote;
import io.leglock.protocol.message.session.Logon;
import io.leglock.protocol.message.session.ReplayPage;
import io.leglock.protocol.message.session.ReplayRequest;
import io.leglock.protocol.message.session.SessionMessage;
import io.leglock.protocol.metrics.Metrics;
import io.leglock.runtime.config.VenueConfig;
import io.leglock.storage.log.MemoryLog;
import io.leglock.venue.SimulatedVenue;
import io.leglock.venue.settings.VenueSettings;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.UUID;

/**
 * Measures the thread CPU time and allocation of a venue, decoding and encoding included, in
 * virtual time. journal/venue-simulator.md has the command.
 */
final class SimulatorBenchmark {
  private static final int SHARD_COUNT = 12;
  private static final int SYMBOL_COUNT = 1_000;
  private static final int TICKS_PER_SECOND = (int) (1_000_000_000 / SimulatedVenue.TICK_NS);
  private static final Address LEADER = Address.ofCoordinator(0, 0);

  private final ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
  private final SplittableRandom random = new SplittableRandom(1);
  private final DemandModel demand = new DemandModel(SYMBOL_COUNT);
  private final MemoryLog log = new MemoryLog();
  private final Encoder requests = new Encoder();
  private final Encoder replies = new Encoder();
  private final long[] evictionBuffer;
  private final boolean isHot;
  private final int groupsPerTick;
  private final int sessionsPerShard;
  private final SimulatedVenue venue;
  private long nowNs;
  private long groupCount;
  private long commitCount;

  private SimulatorBenchmark(boolean isHot, int groupsPerSecond) {
    this.isHot = isHot;
    groupsPerTick = groupsPerSecond / TICKS_PER_SECOND;
    sessionsPerShard = 1 + groupsPerSecond / 18_000;
    evictionBuffer = new long[isHot ? 0 : 1 << 19];
    Endpoint endpoint = new Endpoint("localhost", 1);
    Topology topology =
        new Topology(
            1,
            new Catalog(2, SYMBOL_COUNT, 1),
            1,
            List.of(endpoint),
            List.of(endpoint, endpoint),
            Collections.nCopies(SHARD_COUNT, new ShardPlacement(List.of(0), List.of(0))));
    VenueSettings settings =
        VenueSettings.DEFAULT
            .withThrottle(
                new VenueConfig.Throttle(
                    SHARD_COUNT * sessionsPerShard, 500, VenueConfig.Overflow.REJECT))
            .withBooks(
                new VenueSettings.Books(2_000, 30, groupsPerSecond * (isHot ? 2.5 : 1), 5, 0.1));
    venue =
        new SimulatedVenue(
            0,
            topology,
            settings,
            (receiver, message) -> MessageType.encodeMessage(message, replies),
            log,
            new Random(1),
            new Metrics(),
            () -> nowNs / 1_000,
            0);
  }

  /** Takes {@code hot} or {@code cold}, and the groups per second at this venue. */
  public static void main(String[] arguments) {
    SimulatorBenchmark benchmark =
        new SimulatorBenchmark(arguments[0].equals("hot"), Integer.parseInt(arguments[1]));
    for (int round = 0; round < 5; round++) {
      benchmark.measureRound();
    }
  }

  private void measureRound() {
    long firstGroup = groupCount;
    long cpuNs = 0;
    long allocatedBytes = 0;
    commitCount = 0;
    while (groupCount - firstGroup < (isHot ? 150_000 : 25_000)) {
      createRequests();
      for (int index = 0; index < evictionBuffer.length; index += 8) {
        evictionBuffer[index]++;
      }
      allocatedBytes -= threads.getCurrentThreadAllocatedBytes();
      cpuNs -= threads.getCurrentThreadCpuTime();
      runTick();
      cpuNs += threads.getCurrentThreadCpuTime();
      allocatedBytes += threads.getCurrentThreadAllocatedBytes();
    }
    long count = groupCount - firstGroup;
    System.out.printf(
        "%d ns and %d bytes per group, %.2f%% committed%n",
        cpuNs / count, allocatedBytes / count, 100.0 * commitCount / count);
  }

  private void runTick() {
    Decoder in = new Decoder(requests.getBuffer(), 0, requests.getLength());
    while (in.hasRemaining()) {
      venue.onMessage(LEADER, MessageType.decodeMessage(in), nowNs);
    }
    requests.clear();
    nowNs += SimulatedVenue.TICK_NS;
    venue.poll(nowNs);
    log.completeSync();
    venue.poll(nowNs);
  }

  private void createRequests() {
    Decoder in = new Decoder(replies.getBuffer(), 0, replies.getLength());
    while (in.hasRemaining()) {
      Message reply = MessageType.decodeMessage(in);
      if (reply instanceof Vote vote && vote.refusal() == null) {
        sendInstruction(new Confirm(vote.shard(), vote.sequence()));
      } else if (reply instanceof Resolved) {
        commitCount++;
      } else if (reply instanceof ReplayRequest request) {
        int shard = request.shard();
        MessageType.encodeMessage(
            new ReplayPage(shard, request.incarnation(), -1, 0, 0, 0, 1, List.of(), List.of()),
            requests);
        MessageType.encodeMessage(
            new Logon(shard, 1, 1, 0, List.of(), List.of(), List.of(0), 0), requests);
      }
    }
    replies.clear();
    // The replays complete within the first second.
    for (int index = 0; index < groupsPerTick && nowNs > 1_000_000_000; index++, groupCount++) {
      sendInstruction(
          new Reserve(
              (int) (groupCount % SHARD_COUNT),
              groupCount / SHARD_COUNT,
              createOrder(),
              50,
              nowNs,
              49,
              List.of(0, 1)));
    }
  }

  private void sendInstruction(GroupMessage body) {
    MessageType.encodeMessage(
        new SessionMessage(1, (int) (body.sequence() % sessionsPerShard), body), requests);
  }

  private VenueOrder createOrder() {
    List<IndexedLeg> legs = new ArrayList<>(4);
    for (int index = isHot ? random.nextInt(4) : 3; index < 4; index++) {
      Side side = random.nextBoolean() ? Side.BUY : Side.SELL;
      long limitTicks = side == Side.BUY ? 10_025 : 9_975;
      long lots = DemandModel.sampleLots(random);
      legs.add(
          new IndexedLeg(index, new Leg(0, demand.sampleSymbol(random), side, lots, limitTicks)));
    }
    return new VenueOrder(
        new GroupId(0, new UUID(random.nextLong(), random.nextLong()).toString()), legs);
  }
}
