package io.leglock.operations.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import io.leglock.client.RequestFailedException;
import io.leglock.coordinator.CoordinatorLane;
import io.leglock.coordinator.ShardSettings;
import io.leglock.participant.ledger.EntryType;
import io.leglock.participant.ledger.LedgerWriter;
import io.leglock.participant.ledger.LockTerms;
import io.leglock.participant.ledger.StoredLedger;
import io.leglock.protocol.access.AccessPolicy;
import io.leglock.protocol.access.AccountRange;
import io.leglock.protocol.access.Grant;
import io.leglock.protocol.actor.Address;
import io.leglock.protocol.actor.WireDelivery;
import io.leglock.protocol.cluster.Endpoint;
import io.leglock.protocol.cluster.ShardPlacement;
import io.leglock.protocol.cluster.Topology;
import io.leglock.protocol.cluster.TradeDateChange;
import io.leglock.protocol.codec.Encoder;
import io.leglock.protocol.group.Catalog;
import io.leglock.protocol.group.Fill;
import io.leglock.protocol.group.FinalGroup;
import io.leglock.protocol.group.Group;
import io.leglock.protocol.group.GroupId;
import io.leglock.protocol.group.Leg;
import io.leglock.protocol.group.Side;
import io.leglock.protocol.group.Submitter;
import io.leglock.protocol.group.Verdict;
import io.leglock.protocol.market.Markets;
import io.leglock.protocol.message.Message;
import io.leglock.protocol.message.client.ClientReply;
import io.leglock.protocol.message.client.ClientRequest;
import io.leglock.protocol.message.client.Hello;
import io.leglock.protocol.message.client.RecoveryChange;
import io.leglock.protocol.message.client.RecoveryReply;
import io.leglock.protocol.message.client.RecoveryRequest;
import io.leglock.protocol.message.client.Rejection;
import io.leglock.protocol.message.client.Submit;
import io.leglock.protocol.message.client.TradeDateRequest;
import io.leglock.protocol.message.commit.Resolved;
import io.leglock.protocol.message.commit.Vote;
import io.leglock.protocol.message.session.Logon;
import io.leglock.protocol.message.session.LogonReply;
import io.leglock.protocol.message.session.ShardProgress;
import io.leglock.protocol.metrics.Metrics;
import io.leglock.runtime.config.replication.RecordFile;
import io.leglock.storage.archive.ArchiveStore;
import io.leglock.storage.disk.FileLabel;
import io.leglock.storage.log.MemoryLog;
import io.leglock.storage.log.SegmentRewriter;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.LocalDate;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongFunction;
import java.util.stream.IntStream;

/** A real coordinator lane in memory, and the ledger files of three scripted venues. */
final class RecoveryFixture {
  static final String CLUSTER_ID = "test";
  static final int VENUE_COUNT = 3;
  static final Submitter SUBMITTER = new Submitter("admin", 7);
  private static final int SHARD_COUNT = 2;
  private static final int MAX_REQUEST_BYTES = 32 << 10;
  private static final long STEP_NS = 1_000_000;
  private static final Address NODE = Address.ofCoordinator(0, 0);
  private static final Address CLIENT = Address.ofClient(0);
  private static final Catalog CATALOG = new Catalog(VENUE_COUNT, 10, 100_000);

  final Markets markets = Markets.of(CATALOG, Map.of());
  final List<ShardClient> shards =
      IntStream.range(0, SHARD_COUNT)
          .mapToObj(index -> new ShardClient(this::sendRecoveryRequest, index))
          .toList();
  final List<String> findings = new ArrayList<>();
  final List<String> progressLines = new ArrayList<>();
  private final Path root;
  private final MemoryLog log = new MemoryLog();
  private final CoordinatorLane lane;
  private final Map<Integer, MemoryLog> ledgerLogs = new HashMap<>();
  private final Map<Integer, LedgerWriter> ledgerWriters = new HashMap<>();
  private final ArrayDeque<ClientReply> replies = new ArrayDeque<>();
  private final ArrayDeque<Runnable> logonReplies = new ArrayDeque<>();
  private long epoch;
  private long nowNs = STEP_NS;

  RecoveryFixture(Path root) {
    this(root, 1);
  }

  /** {@code seed} determines the history IDs. */
  RecoveryFixture(Path root, long seed) {
    this.root = root;
    Topology topology =
        new Topology(
            1,
            CATALOG,
            1,
            List.of(new Endpoint("", 0)),
            Collections.nCopies(VENUE_COUNT, new Endpoint("", 0)),
            Collections.nCopies(SHARD_COUNT, new ShardPlacement(List.of(0), List.of(0))));
    Grant grant = new Grant(SUBMITTER.tokenName(), List.of(AccountRange.ALL), true);
    lane =
        new CoordinatorLane(
            NODE,
            topology,
            new AccessPolicy(Map.of(AccessPolicy.hashToken("secret"), grant), List.of()),
            new ShardSettings(10_000),
            this::onMessage,
            log,
            ArchiveStore.createInMemory()::openArchive,
            new Random(seed),
            new Metrics(),
            () -> 1_800_000_000_000L,
            nowNs);
    runElection();
    sendRequest(new Hello(-1, "secret", 1));
    for (int venue = 0; venue < VENUE_COUNT; venue++) {
      emptyLedger(venue);
    }
  }

  /** Returns a group of shard 0, with one leg at each of {@code venues}. */
  static Group createGroup(String id, int... venues) {
    return createGroup(id, null, venues);
  }

  static Group createGroup(String id, LocalDate tradeDate, int... venues) {
    GroupId groupId =
        IntStream.range(0, 100)
            .mapToObj(account -> new GroupId(account, id).withTradeDate(tradeDate))
            .filter(candidate -> candidate.computeShard(SHARD_COUNT) == 0)
            .findFirst()
            .orElseThrow();
    return new Group(
        groupId,
        IntStream.of(venues).mapToObj(venue -> new Leg(venue, 1, Side.BUY, 1, 10_025)).toList(),
        new BigDecimal(500));
  }

  static List<Fill> listFills(Group group, int venue) {
    return group.toVenueOrder(venue).legs().stream()
        .map(leg -> new Fill(leg.index(), 1, 10_000))
        .toList();
  }

  void beginGroup(Group group) {
    deliverMessage(CLIENT, new Submit(1, group, nowNs + 1_000 * STEP_NS, false, SUBMITTER));
  }

  void decideCommit(long sequence, Group group) {
    beginGroup(group);
    if (group.listVenues().size() == 1) {
      // A second venue stores the marker that follows the group.
      int secondVenue = (group.listVenues().get(0) + 1) % VENUE_COUNT;
      deliverMessage(Address.ofVenue(secondVenue), new Resolved(0, sequence + 1, Verdict.ABORT, 0));
    }
    for (int venue : group.listVenues()) {
      deliverMessage(Address.ofVenue(venue), new Vote(0, sequence, null, listFills(group, venue)));
    }
  }

  /** Closes a committed group, whose date can then be dropped. */
  void acknowledgeGroup(long sequence, Group group) {
    for (int venue : group.listVenues()) {
      deliverMessage(Address.ofVenue(venue), new Resolved(0, sequence, Verdict.COMMIT, epoch));
    }
  }

  void changeTradeDate(TradeDateChange change) {
    deliverMessage(CLIENT, new TradeDateRequest(3, 0, change, Long.MAX_VALUE));
  }

  /** Commits {@code group} at its shard, and executes it in the ledgers. */
  void commitGroup(long sequence, Group group) {
    decideCommit(sequence, group);
    deliverMessage(Address.ofVenue(0), new Resolved(0, sequence, Verdict.COMMIT, 0));
    group.listVenues().forEach(venue -> appendLock(venue, sequence, group, EntryType.EXECUTED));
  }

  /** Appends RESERVED and then {@code laterEntries} to the ledger of {@code venue}. */
  void appendLock(int venue, long sequence, Group group, EntryType... laterEntries) {
    getLedger(venue).appendTerms(EntryType.RESERVED, 0, sequence, createTerms(group, venue));
    for (EntryType type : laterEntries) {
      getLedger(venue).appendKey(type, 0, sequence);
    }
    getLedger(venue).recordTime(0);
  }

  static LockTerms createTerms(Group group, int venue) {
    return new LockTerms(group.toVenueOrder(venue), listFills(group, venue), group.listVenues());
  }

  LedgerWriter getLedger(int venue) {
    return ledgerWriters.get(venue);
  }

  void emptyLedger(int venue) {
    ledgerLogs.put(venue, new MemoryLog());
    LedgerWriter writer = new LedgerWriter(venue, ledgerLogs.get(venue), () -> 5_000, () -> 5_000);
    writer.appendCheckpoint(() -> {});
    writer.recordTime(0);
    ledgerWriters.put(venue, writer);
  }

  /** Adds a link to the chain in {@code backup}. */
  Backup saveBackup() throws IOException {
    return saveBackup(root.resolve("backup"), shards);
  }

  static Backup saveBackup(Path directory, List<ShardClient> shards) throws IOException {
    new BackupWriter(directory, CLUSTER_ID, shards, RecoveryFixture::exportConfig, line -> {})
        .writeLink();
    return Backup.openVerified(directory, CLUSTER_ID, SHARD_COUNT);
  }

  private static void exportConfig(Path link) {
    try {
      Files.writeString(RecordFile.ofDirectory(link).path(), "config");
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Returns the shards, which run {@code action} before each request for a page. */
  List<ShardClient> interceptPages(Runnable action) {
    ShardClient.Sender sender =
        (shard, requestFactory) -> {
          synchronized (this) {
            if (requestFactory.apply(2).position() != Long.MAX_VALUE) {
              action.run();
            }
            return sendRecoveryRequest(shard, requestFactory);
          }
        };
    return shards.stream().map(shard -> new ShardClient(sender, shard.index())).toList();
  }

  /** Stops {@code shard}, applies {@code change} and resumes it. */
  void applyChange(int shard, RecoveryChange change) {
    shards.get(shard).stopShard();
    shards
        .get(shard)
        .applyChange(
            new RecoveryChange(change.controls(), change.groups(), List.of(), List.of(0L)));
    runElection();
  }

  private void runElection() {
    for (int step = 0; step < 3_000; step++) {
      runStep();
    }
  }

  void recoverShards(Backup backup, Integer... incompleteVenues) {
    findings.clear();
    ClusterRecovery recovery =
        new ClusterRecovery(
            shards,
            markets,
            backup,
            storeLedgers(incompleteVenues),
            this::addFinding,
            groups -> groups.forEach(group -> addFinding(group.group().id(), "dropped")),
            progressLines::add);
    recovery.resumeShards(recovery.loadShards(() -> {}));
    runElection();
  }

  List<String> listDifferences() {
    return listDifferences(() -> {});
  }

  List<String> listDifferences(Runnable actionBetweenPasses) {
    findings.clear();
    try (Reconciler reconciler = new Reconciler(shards, storeLedgers())) {
      reconciler.scanRanges();
      actionBetweenPasses.run();
      long differenceCount = reconciler.reportDifferences(markets, this::addFinding);
      assertThat(differenceCount).isEqualTo(findings.size());
    }
    return findings;
  }

  List<FinalGroup> listOutcomes() {
    List<FinalGroup> groups = new ArrayList<>();
    shards.get(0).readOutcomes(groups::addAll);
    return groups;
  }

  void deliverMessage(Address sender, Message message) {
    new WireDelivery().deliverMessage(lane, sender, message, nowNs);
    for (int step = 0; step < 20; step++) {
      runStep();
    }
  }

  ClientReply sendRequest(ClientRequest request) {
    assertThat(new Encoder().write(request).getLength())
        .as("request bytes")
        .isLessThan(MAX_REQUEST_BYTES);
    replies.clear();
    deliverMessage(CLIENT, request);
    return replies.stream()
        .filter(reply -> reply.requestId() == request.requestId())
        .findFirst()
        .orElseThrow();
  }

  private synchronized CompletableFuture<RecoveryReply> sendRecoveryRequest(
      int unusedShard, LongFunction<RecoveryRequest> requestFactory) {
    ClientReply reply = sendRequest(requestFactory.apply(2));

    if (reply instanceof Rejection rejection) {
      return CompletableFuture.failedFuture(
          new RequestFailedException(rejection.code(), rejection.detail()));
    }
    assertThat(reply).isInstanceOf(RecoveryReply.class);
    return CompletableFuture.completedFuture((RecoveryReply) reply);
  }

  private synchronized void addFinding(GroupId id, String finding) {
    findings.add(id.text() + ": " + finding);
  }

  LedgerSet storeLedgers(Integer... incompleteVenues) {
    List<Path> directories = new ArrayList<>();
    try {
      for (int venue = 0; venue < VENUE_COUNT; venue++) {
        Path directory = Files.createDirectories(root.resolve(venue + "/ledger"));
        directories.add(directory);
        MemoryLog ledgerLog = ledgerLogs.get(venue);
        getLedger(venue).flush();
        ledgerLog.completeSync();
        MemoryLog storedLog = ledgerLog.copy();
        FileLabel label = new StoredLedger(directory, CLUSTER_ID, venue).getLabel();
        for (long segment : storedLog.listSegments()) {
          SegmentRewriter file = new SegmentRewriter(directory, label, segment);
          storedLog.readSegment(segment, entry -> file.addRecord(entry.readRemainingBytes()));
          file.replaceSegment();
        }
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return new LedgerSet(directories, CLUSTER_ID, Set.of(incompleteVenues));
  }

  private void onMessage(Address receiver, Message message) {
    if (message instanceof Logon logon) {
      epoch = logon.shard() == 0 ? logon.epoch() : epoch;
      LogonReply reply =
          new LogonReply(logon.shard(), logon.term(), nowNs, true, 1, 500, 0, ShardProgress.NONE);
      logonReplies.add(() -> lane.onMessage(receiver, reply, nowNs));
    } else if (receiver.equals(CLIENT) && message.toRecord() instanceof ClientReply reply) {
      replies.add(reply);
    }
  }

  private void runStep() {
    nowNs += STEP_NS;
    lane.onInputEnd(nowNs);
    lane.poll(nowNs);
    log.completeSync();
    while (!logonReplies.isEmpty()) {
      logonReplies.remove().run();
    }
  }
}
