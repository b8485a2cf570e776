package io.leglock.venue.book;

import com.sun.management.ThreadMXBean;
import io.leglock.participant.ParticipantSettings;
import io.leglock.protocol.actor.*;
import io.leglock.protocol.cluster.*;
import io.leglock.protocol.codec.*;
import io.leglock.protocol.group.*;
import io.leglock.protocol.message.*;
import io.leglock.protocol.message.commit.*;
import io.leglock.protocol.message.session.*;
import io.leglock.protocol.metrics.Metrics;
import io.leglock.runtime.config.VenueConfig;
import io.leglock.sdk.*;
import io.leglock.storage.log.CorruptLogException;
import io.leglock.storage.log.DurableLog;
import io.leglock.venue.settings.VenueSettings;
import java.lang.management.ManagementFactory;
import java.util.*;
import java.util.concurrent.*;
import java.util.function.*;

/**
 * Drives the hot venue's engine on its own thread, in virtual time, with the mix of peak.yaml.
 * Batches cross the threads as bytes, as in the product. There is no socket or disk.
 */
public final class EngineBenchmark implements Callable<long[]> {
  private static final int SHARD_COUNT = Integer.getInteger("shards", 6);
  private static final int GROUPS_PER_TICK = Integer.getInteger("rate", 150_000) / 1_000;
  private static final int SESSIONS_PER_SHARD = GROUPS_PER_TICK * 96 / 150 / SHARD_COUNT;
  private static final int GROUPS_PER_ROUND = 15_000;
  private static final int SYMBOL_COUNT = 1_000;
  private static final int TICK_NS = 1_000_000;
  private static final Address LEADER = Address.ofCoordinator(0, 0);
  private static final ThreadMXBean THREADS = (ThreadMXBean) ManagementFactory.getThreadMXBean();

  private final SplittableRandom random;
  private final int groupsPerTick, partitionCount, partition;
  private final DemandModel demand = new DemandModel(SYMBOL_COUNT);
  private final DiscardingLog log = new DiscardingLog();
  private final MessageBuffer requests = new MessageBuffer();
  private final MessageBuffer replies = new MessageBuffer();
  private final MessageReader reader = new MessageReader();
  private final List<List<GroupMessage>> scheduled = new ArrayList<>();
  private final BitSet[] votedSequences = new BitSet[SHARD_COUNT];
  private final long[] nextSequences = new long[SHARD_COUNT];
  private final ExecutorService engineThread;
  private final VenueEngine engine;
  private long nowNs = 1_000_000_000;
  long groupCount, commitCount, cpuNs, allocatedBytes;
  private int tick;

  public EngineBenchmark(ExecutorService engineThread) {
    this(engineThread, Boolean.getBoolean("noBooks") ? setup -> new UnlimitedBooks() : Market::open, GROUPS_PER_TICK, 1, 0, 1);
  }

  /** Offers {@code groupsPerTick}, of which the engine gets the legs whose symbol is in {@code partition}. */
  EngineBenchmark(ExecutorService engineThread, Venue.Factory books, int groupsPerTick, int partitionCount, int partition, int seed) {
    this.random = new SplittableRandom(seed);
    this.groupsPerTick = groupsPerTick;
    this.partitionCount = partitionCount;
    this.partition = partition;
    this.engineThread = engineThread;
    for (int index = 0; index < 64; index++) {
      scheduled.add(new ArrayList<>());
    }
    Arrays.setAll(votedSequences, unused -> new BitSet());
    Endpoint endpoint = new Endpoint("localhost", 1);
    Topology topology =
        new Topology(1, new Catalog(40, SYMBOL_COUNT, 3000), 1, List.of(endpoint),
            Collections.nCopies(40, endpoint),
            Collections.nCopies(SHARD_COUNT, new ShardPlacement(List.of(0), List.of(0))));
    VenueConfig config =
        VenueSettings.DEFAULT
            .withThrottle(new VenueConfig.Throttle(SHARD_COUNT * SESSIONS_PER_SHARD, 500, VenueConfig.Overflow.REJECT))
            .withBooks(new VenueSettings.Books(2_000, 30, GROUPS_PER_TICK * 2_400, 5, 0.1))
            .toConfig();
    engine =
        new VenueEngine(
            new VenueSetup(0, topology, config, new Random(1), new Metrics(), Runnable::run, nowNs),
            books, ParticipantSettings.DEFAULT, replies::addMessage, log, () -> nowNs / 1_000);
  }

  /** Runs one round, and returns ns and bytes per group, and commits per 10,000 groups. */
  @Override
  public long[] call() throws Exception {
    groupCount = commitCount = cpuNs = allocatedBytes = 0;
    while (groupCount < GROUPS_PER_ROUND) {
      prepareTick();
      engineThread.submit(this::runEngine).get();
    }
    return new long[] {cpuNs / groupCount, allocatedBytes / groupCount, 10_000 * commitCount / groupCount};
  }

  void prepareTick() {
    tick++;
    requests.clear();
    readReplies();
    createRequests();
    nowNs += TICK_NS;
    log.durablePosition = log.flushedPosition;
  }

  void runEngine() {
    allocatedBytes -= THREADS.getCurrentThreadAllocatedBytes();
    cpuNs -= THREADS.getCurrentThreadCpuTime();
    replies.clear();
    for (int index = 0; index < requests.getMessageCount(); index++) {
      engine.onMessage(requests.getPeer(index), requests.readMessage(index, reader), nowNs);
    }
    engine.poll(nowNs);
    cpuNs += THREADS.getCurrentThreadCpuTime();
    allocatedBytes += THREADS.getCurrentThreadAllocatedBytes();
  }

  private void readReplies() {
    for (int index = 0; index < replies.getMessageCount(); index++) {
      Message reply = replies.readMessage(index, MessageReader.RECORDS);
      if (reply instanceof Vote vote && !votedSequences[vote.shard()].get((int) vote.sequence())) {
        votedSequences[vote.shard()].set((int) vote.sequence());
        // The round trip, the other votes and the log take 6 to 22 ms. 0.2% of groups abort elsewhere.
        boolean isAborted = vote.refusal() != null || random.nextInt(500) == 0;
        scheduleMessage(6 + random.nextInt(17),
            isAborted ? new Release(vote.shard(), vote.sequence()) : new Confirm(vote.shard(), vote.sequence()));
      } else if (reply instanceof Resolved resolved && resolved.verdict() == Verdict.COMMIT) {
        commitCount++;
      } else if (reply instanceof ReplayRequest request) {
        requests.addMessage(LEADER, new ReplayPage(request.shard(), request.incarnation(), -1, 0, 0, 0, 1, List.of(), List.of()));
      }
    }
  }

  private void createRequests() {
    for (int shard = 0; shard < SHARD_COUNT && tick % 50 == 1; shard++) {
      long watermark = Math.max(0, nextSequences[shard] - 200L * groupsPerTick / SHARD_COUNT);
      requests.addMessage(LEADER, new Logon(shard, 1, 1, watermark, List.of(), List.of(), List.of(0), 0));
    }
    for (int index = 0; index < groupsPerTick && tick > 300; index++) {
      Reserve reserve = createReserve(random.nextInt(SHARD_COUNT));
      if (reserve == null) {
        continue;
      }
      groupCount++;
      // The injected delay reorders the RESERVEs.
      scheduleMessage(1 + random.nextInt(4), reserve);
    }
    List<GroupMessage> due = scheduled.get(tick % 64);
    Collections.shuffle(due, new Random(tick));
    for (GroupMessage body : due) {
      requests.addMessage(LEADER, new SessionMessage(1, random.nextInt(SESSIONS_PER_SHARD), body));
    }
    due.clear();
  }

  private void scheduleMessage(int delayTicks, GroupMessage message) {
    scheduled.get((tick + delayTicks) % 64).add(message);
  }

  /** Every group has a leg here, and the mean is 2.4. */
  private Reserve createReserve(int shard) {
    List<IndexedLeg> legs = new ArrayList<>();
    TreeSet<Integer> venues = new TreeSet<>(List.of(0, 1 + random.nextInt(39)));
    while (legs.isEmpty()) {
      for (int index = 1, count = 2 + random.nextInt(5); index < count; index++) {
        if (random.nextInt(4) == 0) {
          venues.add(1 + random.nextInt(39));
          continue;
        }
        Side side = random.nextBoolean() ? Side.BUY : Side.SELL;
        legs.add(new IndexedLeg(index, new Leg(0, demand.sampleSymbol(random), side, DemandModel.sampleLots(random), side == Side.BUY ? 10_025 : 9_975)));
      }
    }
    legs.removeIf(leg -> leg.leg().symbol() % partitionCount != partition);
    if (legs.isEmpty()) {
      return null;
    }
    GroupId id = new GroupId(random.nextInt(3000), new UUID(random.nextLong(), random.nextLong()).toString());
    return new Reserve(shard, nextSequences[shard]++, new VenueOrder(id, legs), 50, nowNs, 49, List.copyOf(venues));
  }

  /** Fills every leg at its limit, which leaves the cost of the SDK and the participant. */
  private static final class UnlimitedBooks implements Venue {
    private record FixedHold(List<Fill> fills) implements Hold {}

    public LockResult lock(VenueOrder order, long nowNs) {
      List<Fill> fills = new ArrayList<>(order.legs().size());
      for (IndexedLeg leg : order.legs()) {
        fills.add(new Fill(leg.index(), leg.leg().quantity(), leg.leg().limitTicks()));
      }
      return new FixedHold(fills);
    }

    public Hold restore(VenueOrder order, List<Fill> fills, long nowNs) { return new FixedHold(fills); }
    public void execute(Hold hold, long nowNs) {}
    public void release(Hold hold, long nowNs) {}
  }

  /** Copies each record twice, as the file log does, and syncs after one tick. */
  private static final class DiscardingLog implements DurableLog {
    private final Encoder recordBuffer = new Encoder(), writeBuffer = new Encoder();
    private long appendedPosition, flushedPosition, durablePosition, segmentBytes;

    public long append(Encodable record) {
      int byteCount = recordBuffer.clear().write(record).getLength();
      writeBuffer.writeInt(byteCount).writeRaw(recordBuffer.getBuffer(), 0, byteCount);
      segmentBytes += byteCount;
      return ++appendedPosition;
    }

    public void flush() { writeBuffer.clear(); flushedPosition = appendedPosition; }
    public long getAppendedPosition() { return appendedPosition; }
    public long getDurablePosition() { return durablePosition; }
    public List<Long> listSegments() { return List.of(); }
    public void readSegment(long segment, Consumer<Decoder> consumer) {}
    public CorruptLogException createCorruptionError(long segment, String problem) { return new CorruptLogException("log", 0, problem); }
    public long getSegmentBytes() { return segmentBytes; }
    public long startSegment() { segmentBytes = 0; return 0; }
    public void deleteSegmentsBefore(long segment) {}
    public boolean hasDamagedSegment() { return false; }
    public boolean hasSpaceForNewWork() { return true; }
    public void close() {}
  }
}
