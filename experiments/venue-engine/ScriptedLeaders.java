package io.leglock.venue.book;

import io.leglock.protocol.actor.*;
import io.leglock.protocol.codec.*;
import io.leglock.protocol.group.*;
import io.leglock.protocol.message.*;
import io.leglock.protocol.message.commit.*;
import io.leglock.protocol.message.session.*;
import io.leglock.protocol.metrics.*;
import io.leglock.runtime.config.*;
import io.leglock.transport.*;
import java.nio.file.Path;
import java.util.*;
import java.util.concurrent.atomic.AtomicLongArray;
import org.agrona.collections.LongArrayQueue;

/**
 * Offers peak.yaml's messages to real venue processes over TLS, as three shard leaders that have no log. So a venue gets
 * its full rate on a few cores. Arguments: the cluster directory, the first and last venue, and groups/s for each.
 * Each second it prints the groups that each venue has executed, and for each sampled vote its time beyond the injected delay.
 */
public final class ScriptedLeaders implements Actor {
  private static final int SHARD_COUNT = 3, TEMPLATE_COUNT = 1 << 15;
  private static final long MS = 1_000_000;

  /** The wait for the other votes and for the DECISION entry. */
  private static final long DECISION_DELAY_NS = 8 * MS;

  private static final int SEQUENCE_OFFSET = SessionMessageView.BODY_OFFSET + 4, TIME_OFFSET = SessionMessageView.BODY_OFFSET + 16;
  private static final AtomicLongArray EXECUTED_COUNTS = new AtomicLongArray(1024);

  private final SplittableRandom random;
  private final DemandModel demand = new DemandModel(1_000);
  private final EncodedMessage message = new EncodedMessage();
  private final LongArrayQueue decisions = new LongArrayQueue();
  private final ArrayDeque<Long> recentSequences = new ArrayDeque<>();
  private final Map<Long, Long> sampledSendTimes = new HashMap<>();
  private final Network network;
  private final int shard, firstVenue, venueCount, configuredVenueCount;
  private final double meanGapNs;
  private final Address[] venues;
  private final byte[][][] reserves;
  private final int[] sessionCounts, nextSessions, executedCounts;
  private final byte[] confirm, release, commit;
  private long nextSequence, nextLogonNs, nextGroupNs, startNs;
  private int nextTemplate;

  ScriptedLeaders(Network network, int shard, int firstVenue, int lastVenue, int configuredVenueCount, int rate) {
    this.network = network;
    this.shard = shard;
    this.firstVenue = firstVenue;
    this.configuredVenueCount = configuredVenueCount;
    venueCount = lastVenue + 1 - firstVenue;
    random = new SplittableRandom(shard);
    meanGapNs = 1e9 * SHARD_COUNT / rate / venueCount;
    venues = new Address[lastVenue + 1];
    Arrays.setAll(venues, Address::ofVenue);
    sessionCounts = new int[lastVenue + 1];
    nextSessions = new int[lastVenue + 1];
    executedCounts = new int[lastVenue + 1];
    reserves = new byte[lastVenue + 1][TEMPLATE_COUNT / venueCount][];
    for (int venue = firstVenue; venue <= lastVenue; venue++) {
      for (int index = 0; index < reserves[venue].length; index++) {
        reserves[venue][index] = encodeBody(createReserve(venue));
      }
    }
    confirm = encodeBody(new Confirm(shard, 0));
    commit = encodeBody(new Resolved(shard, 0, Verdict.COMMIT, 1));
    release = encodeBody(new Release(shard, 0));
  }

  public static void main(String[] arguments) throws Exception {
    ClusterDirectory directory = new ClusterDirectory(Path.of(arguments[0]));
    ClusterConfig config = directory.readConfig();
    int firstVenue = Integer.parseInt(arguments[1]), lastVenue = Integer.parseInt(arguments[2]), rate = Integer.parseInt(arguments[3]);
    for (int index = 0; index < SHARD_COUNT; index++) {
      int shard = index;
      HostSettings settings = HostSettings.forNode(config.clusterId(), Address.ofCoordinator(shard, 0), config.toTopology());
      ActorHost host = new ActorHost(settings.withTls(directory.loadNodeTls("C" + shard)).withUnixSockets(), new Metrics(), Throwable::printStackTrace);
      host.start(nowNs -> new ScriptedLeaders(host, shard, firstVenue, lastVenue, config.venues().size(), rate));
    }
    while (true) {
      Thread.sleep(1_000);
      StringJoiner line = new StringJoiner(" ", System.currentTimeMillis() + " ", "");
      for (int venue = firstVenue; venue <= lastVenue; venue++) {
        line.add(Long.toString(EXECUTED_COUNTS.get(venue)));
      }
      System.out.println(line);
    }
  }

  @Override
  public void onMessage(Address sender, Message received, long nowNs) {
    if (received instanceof VoteView vote) {
      decisions.addLong(nowNs + DECISION_DELAY_NS);
      decisions.addLong(vote.sequence() << 11 | sender.index() << 1 | (vote.isYes() ? 1 : 0));
    } else if (received instanceof VenueTiming timing) {
      Long sentNs = sampledSendTimes.remove(timing.sequence());
      if (sentNs != null) {
        System.out.println("excess " + sender.index() + " " + (nowNs - sentNs - timing.injectedNs()));
      }
    } else if (received instanceof ResolvedView resolved) {
      executedCounts[sender.index()] += resolved.getVerdict() == Verdict.COMMIT ? 1 : 0;
    } else if (received instanceof Inquiry || received instanceof BallotReply) {
      sendBody(sender.index(), commit, received.asGroupMessage().sequence());
    } else if (received instanceof LogonReply reply) {
      sessionCounts[sender.index()] = reply.accepting() ? reply.sessionCount() : 0;
    } else if (received instanceof ReplayRequest request && request.shard() == shard) {
      network.send(sender, new ReplayPage(shard, request.incarnation(), request.position(), 0, 0, 0, 1, List.of(), List.of()));
    }
  }

  @Override
  public void onDisconnect(Address peer, long nowNs) {}

  @Override
  public long poll(long nowNs) {
    if (nowNs >= nextLogonNs) {
      nextLogonNs = nowNs + 50 * MS;
      recentSequences.add(nextSequence);
      long watermark = recentSequences.size() > 8 ? recentSequences.remove() : 0;
      for (int venue = firstVenue; venue < venues.length; venue++) {
        network.send(venues[venue], new Logon(shard, 1, 1, watermark, List.of(), List.of(), List.of(shard), nowNs));
        EXECUTED_COUNTS.addAndGet(venue, executedCounts[venue]);
        executedCounts[venue] = 0;
      }
    }
    while (!decisions.isEmpty() && decisions.peekLong() <= nowNs) {
      decisions.pollLong();
      long decision = decisions.pollLong();
      sendBody((int) (decision >> 1) & 1023, (decision & 1) == 1 ? confirm : release, decision >> 11);
    }
    boolean isStarted = nextGroupNs > 0 || Path.of(System.getProperty("startFile")).toFile().exists();
    // The rate rises over 5 s, while this JVM compiles.
    startNs = isStarted ? startNs : nowNs;
    double rateShare = Math.min(1, 0.02 + (nowNs - startNs) / 5e9);
    for (nextGroupNs = isStarted ? Math.max(nextGroupNs, nowNs - 20 * MS) : 0; isStarted && nextGroupNs <= nowNs; nextGroupNs += (long) (random.nextExponential() * meanGapNs / rateShare)) {
      int venue = firstVenue + random.nextInt(venueCount);
      byte[] reserve = reserves[venue][nextTemplate++ % reserves[venue].length];
      LittleEndian.putLong(reserve, TIME_OFFSET, nowNs);
      // A quiet venue sees one group in 25.
      sendBody(venue, reserve, nextSequence += venue == 0 ? 1 : 1 + random.nextInt(50 / venueCount));
      if (Stage.isSampled(nextSequence)) {
        sampledSendTimes.put(nextSequence, nowNs);
      }
    }
    return nowNs + MS;
  }

  private void sendBody(int venue, byte[] envelope, long sequence) {
    if (sessionCounts[venue] > 0) {
      nextSessions[venue] = (nextSessions[venue] + 1) % sessionCounts[venue];
      LittleEndian.putInt(envelope, Integer.BYTES, nextSessions[venue]);
      LittleEndian.putLong(envelope, SEQUENCE_OFFSET, sequence);
      network.send(venues[venue], message.wrap(MessageType.SESSION_MESSAGE, shard, envelope, 0, envelope.length));
    }
  }

  private static byte[] encodeBody(GroupMessage body) {
    return new Encoder().write(new SessionMessage(1, 0, body)).toByteArray();
  }

  /** A group has a mean of 2.5 legs at the hot venue, and one at a quiet venue. */
  private Reserve createReserve(int venue) {
    List<IndexedLeg> legs = new ArrayList<>();
    TreeSet<Integer> participants = new TreeSet<>(List.of(0, venue == 0 ? random.nextInt(1, configuredVenueCount) : venue));
    while (legs.isEmpty()) {
      for (int index = 1, count = random.nextInt(2, 7); index < count; index++) {
        if (random.nextInt(5) == 0) {
          participants.add(random.nextInt(1, configuredVenueCount));
        } else if (venue == 0 || legs.isEmpty()) {
          Side side = random.nextBoolean() ? Side.BUY : Side.SELL;
          legs.add(new IndexedLeg(index, new Leg(venue, demand.sampleSymbol(random), side, DemandModel.sampleLots(random), side == Side.BUY ? 10_025 : 9_975)));
        }
      }
    }
    GroupId id = new GroupId(random.nextInt(3_000), new UUID(random.nextLong(), random.nextLong()).toString());
    return new Reserve(shard, 0, new VenueOrder(id, legs), 50, 0, 49, List.copyOf(participants));
  }
}
