import io.leglock.coordinator.CoordinatorLane;
import io.leglock.coordinator.ShardSettings;
import io.leglock.protocol.access.*;
import io.leglock.protocol.actor.Address;
import io.leglock.protocol.cluster.*;
import io.leglock.protocol.codec.*;
import io.leglock.protocol.group.*;
import io.leglock.protocol.message.*;
import io.leglock.protocol.message.client.*;
import io.leglock.protocol.message.commit.*;
import io.leglock.protocol.message.session.*;
import io.leglock.protocol.metrics.Metrics;
import io.leglock.storage.archive.ArchiveStore;
import io.leglock.storage.log.MemoryLog;
import java.util.*;
import java.util.function.DoubleSupplier;

/**
 * Measures the nanoseconds per group of one leader and its codecs at 50,000 groups/s, in virtual
 * time. Venues answer after about 10 ms, so as many groups are open as on a real cluster.
 */
public final class LeaderBenchmark implements DoubleSupplier {
  private static final int VENUE_COUNT = 40;
  private static final int GROUPS_PER_MS = 50;
  private static final int DURATION_MS = 1_000;
  private static final int LOAD_START_MS = 1_000;
  private static final int MAX_ROUND_TRIP_MS = 40;
  private static final Address CLIENT = Address.ofClient(0);

  private record Batch(List<Address> peers, Encoder bytes) {
    Batch() {
      this(new ArrayList<>(), new Encoder());
    }

    void addMessage(Address peer, Message message) {
      peers.add(peer);
      MessageType.encodeMessage(message, bytes);
    }

    List<Message> decodeMessages() {
      Decoder in = new Decoder(bytes.getBuffer(), 0, bytes.getLength());
      List<Message> messages = new ArrayList<>(peers.size());
      while (in.hasRemaining()) {
        messages.add(MessageType.decodeMessage(in));
      }
      return messages;
    }

    void clear() {
      peers.clear();
      bytes.clear();
    }
  }

  private final SplittableRandom random = new SplittableRandom(1);
  private final Batch[] inputsByMs = new Batch[MAX_ROUND_TRIP_MS + 1];
  private final Batch output = new Batch();
  private int nowMs;
  private int commitCount;

  @Override
  public double getAsDouble() {
    Arrays.setAll(inputsByMs, unused -> new Batch());
    MemoryLog log = new MemoryLog();
    CoordinatorLane lane = createLane(log);
    getInput(1).addMessage(CLIENT, new Hello(0, "token", 0));
    long elapsedNs = 0;
    for (; nowMs < LOAD_START_MS + DURATION_MS; nowMs++) {
      Batch input = getInput(0);
      for (int count = 0; nowMs >= LOAD_START_MS && count < GROUPS_PER_MS; count++) {
        input.addMessage(
            CLIENT, new Submit(1, drawGroup(), Long.MAX_VALUE, false, new Submitter("", 1 << 27)));
      }
      long startNs = System.nanoTime();
      List<Message> messages = input.decodeMessages();
      //PREFETCH
      for (int index = 0; index < messages.size(); index++) {
        lane.onMessage(input.peers().get(index), messages.get(index), getNowNs());
      }
      lane.onInputEnd(getNowNs());
      lane.poll(getNowNs());
      // The limit excludes the time for which the thread was preempted.
      elapsedNs += nowMs < LOAD_START_MS ? 0 : Math.min(System.nanoTime() - startNs, 1_500_000);
      input.clear();
      log.completeSync();
      answerOutput();
    }
    if (commitCount < 0.9 * GROUPS_PER_MS * DURATION_MS) {
      throw new IllegalStateException("only " + commitCount + " groups committed");
    }
    return (double) elapsedNs / commitCount;
  }

  private CoordinatorLane createLane(MemoryLog log) {
    Endpoint endpoint = new Endpoint("", 0);
    Grant grant = new Grant("admin", List.of(AccountRange.ALL), /* admin= */ true);
    return new CoordinatorLane(
        Address.ofCoordinator(0, 0),
        new Topology(
            1,
            new Catalog(VENUE_COUNT, 1_000, 3_000),
            1,
            List.of(endpoint),
            Collections.nCopies(VENUE_COUNT, endpoint),
            List.of(new ShardPlacement(List.of(0), List.of(0)))),
        new AccessPolicy(Map.of(AccessPolicy.hashToken("token"), grant), List.of()),
        new ShardSettings(50),
        output::addMessage,
        log,
        ArchiveStore.createInMemory()::openArchive,
        new Random(1),
        new Metrics(),
        System::currentTimeMillis,
        getNowNs());
  }

  private void answerOutput() {
    List<Message> messages = output.decodeMessages();
    for (int index = 0; index < messages.size(); index++) {
      Message reply = createReply(messages.get(index));
      if (reply != null) {
        double roundTripMs = 3 + 8 * Math.exp(0.55 * random.nextGaussian());
        getInput((int) Math.min(roundTripMs, MAX_ROUND_TRIP_MS))
            .addMessage(output.peers().get(index), reply);
      }
    }
    output.clear();
  }

  private Message createReply(Message message) {
    if (message instanceof SubmitReply reply && reply.outcome().isCommitted()) {
      commitCount++;
    } else if (message instanceof Logon logon) {
      return new LogonReply(0, logon.term(), logon.sentNs(), true, 32, 500, 0, ShardProgress.NONE);
    } else if (message instanceof SessionMessage envelope) {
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
    return null;
  }

  private Group drawGroup() {
    List<Leg> legs = new ArrayList<>();
    for (int count = random.nextInt(2, 7); count > 0; count--) {
      int venue = count > 1 && random.nextDouble() < 0.8 ? 0 : random.nextInt(1, VENUE_COUNT);
      Side side = random.nextBoolean() ? Side.BUY : Side.SELL;
      legs.add(new Leg(venue, random.nextInt(1_000), side, random.nextInt(10, 40), 10_000));
    }
    Collections.rotate(legs, random.nextInt(6));
    String id = new UUID(random.nextLong(), random.nextLong()).toString();
    return new Group(new GroupId(random.nextInt(3_000), id), legs);
  }

  private Batch getInput(int delayMs) {
    return inputsByMs[(nowMs + delayMs) % inputsByMs.length];
  }

  private long getNowNs() {
    return (3_600_000L + nowMs) * 1_000_000;
  }
}
