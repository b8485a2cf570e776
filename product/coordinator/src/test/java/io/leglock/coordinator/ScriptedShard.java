package io.leglock.coordinator;

import io.leglock.consensus.ConsensusSettings;
import io.leglock.consensus.Health;
import io.leglock.consensus.Replica;
import io.leglock.consensus.ReplicaHost;
import io.leglock.consensus.ReplicatedStateMachine;
import io.leglock.protocol.access.AccessPolicy;
import io.leglock.protocol.access.AccountLimits;
import io.leglock.protocol.access.Grant;
import io.leglock.protocol.access.Role;
import io.leglock.protocol.actor.Address;
import io.leglock.protocol.cluster.ShardPlacement;
import io.leglock.protocol.cluster.ShardStatus;
import io.leglock.protocol.cluster.ShardStop;
import io.leglock.protocol.cluster.Topology;
import io.leglock.protocol.cluster.TradeDateChange;
import io.leglock.protocol.codec.Decoder;
import io.leglock.protocol.codec.Encoder;
import io.leglock.protocol.group.Catalog;
import io.leglock.protocol.group.Fill;
import io.leglock.protocol.group.Group;
import io.leglock.protocol.group.GroupId;
import io.leglock.protocol.group.Leg;
import io.leglock.protocol.group.Provenance;
import io.leglock.protocol.group.Side;
import io.leglock.protocol.group.Submitter;
import io.leglock.protocol.message.Message;
import io.leglock.protocol.message.MessageReader;
import io.leglock.protocol.message.MessageType;
import io.leglock.protocol.message.ShardMessage;
import io.leglock.protocol.message.client.ErrorCode;
import io.leglock.protocol.message.client.Rejection;
import io.leglock.protocol.message.client.Submit;
import io.leglock.protocol.message.client.SubmitView;
import io.leglock.protocol.message.client.TradeDateRequest;
import io.leglock.protocol.message.commit.LeaseTerms;
import io.leglock.protocol.message.commit.Vote;
import io.leglock.protocol.message.session.Logon;
import io.leglock.protocol.message.session.LogonReply;
import io.leglock.protocol.message.session.SessionMessage;
import io.leglock.protocol.message.session.ShardProgress;
import io.leglock.protocol.message.session.TermStart;
import io.leglock.protocol.metrics.Metrics;
import io.leglock.storage.archive.ArchiveStore;
import io.leglock.storage.archive.ShardArchive;
import io.leglock.storage.disk.DiskFaults;
import io.leglock.storage.log.MemoryLog;
import io.leglock.storage.memory.MemoryDisk;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.Set;

/** One shard whose log commits, whose clock advances and whose venues answer only when told to. */
final class ScriptedShard implements ReplicaHost, Replica {
  static final int VENUE_COUNT = 3;
  static final Address CLIENT = Address.ofClient(0);
  static final long MILLISECOND_NS = 1_000_000;
  static final Grant ADMIN = new Grant("admin", List.of(), Role.ADMIN);
  static final Submitter SUBMITTER = new Submitter("desk", 7);
  static final Provenance PROVENANCE = new Provenance(1_800_000_000_000L, SUBMITTER);

  private final Map<Address, List<Message>> messagesByReceiver = new HashMap<>();
  private final ArrayDeque<byte[]> proposedEntries = new ArrayDeque<>();
  private final ArrayDeque<Runnable> pendingReads = new ArrayDeque<>();
  final Map<Integer, Logon> lastLogonByVenue = new HashMap<>();
  final List<byte[]> committedEntries = new ArrayList<>();
  final DiskFaults diskFaults = new DiskFaults();
  final MemoryLog log = new MemoryLog(new MemoryDisk(), "log", diskFaults);
  final LaneContext lane;
  final ShardReplica shard;
  private ShardStop replicaStop;
  long unixTimeMs = PROVENANCE.decidedAtMs();
  int term;
  boolean hasResigned;
  boolean hasLiveLeader = true;
  boolean hasContinuousMajority = true;
  boolean hasContinuousVoter;
  List<Integer> caughtUpNodes = List.of();
  boolean isLeaderEligible = true;
  final Health[] healthByNode = {Health.BEST, Health.BEST, Health.BEST};
  final List<Integer> transferTargets = new ArrayList<>();
  int windowLimit = 500;
  TermStart assigningTerm = TermStart.NONE;
  LeaseTerms leaseTerms = LeaseTerms.DEFAULT;

  ScriptedShard(AccountLimits... limits) {
    this(ArchiveStore.createInMemory().openArchive(0), limits);
  }

  ScriptedShard(ShardArchive archive, AccountLimits... limits) {
    this(archive, 50, limits);
  }

  ScriptedShard(ShardArchive archive, int lockTtlMs, AccountLimits... limits) {
    this(archive, lockTtlMs, 0, 1, limits);
  }

  /** Creates shard {@code index} of {@code shardCount}. */
  ScriptedShard(
      ShardArchive archive, int lockTtlMs, int index, int shardCount, AccountLimits... limits) {
    List<Integer> nodes = List.of(0, 1, 2);
    Topology topology =
        new Topology(
            1,
            new Catalog(VENUE_COUNT, 10, 10),
            1,
            List.of(),
            List.of(),
            Collections.nCopies(shardCount, new ShardPlacement(nodes, nodes)));
    lane =
        new LaneContext(
            Address.ofCoordinator(0, 0),
            topology,
            new AccessPolicy(Map.of(), List.of(limits)),
            new ShardSettings(lockTtlMs, 4, ConsensusSettings.DEFAULT),
            this::recordMessage,
            log,
            new Random(1),
            new Metrics(),
            () -> unixTimeMs);
    lane.nowNs = 1_000 * MILLISECOND_NS;
    shard = new ShardReplica(index, lane, this, archive, notice -> {});
  }

  static Group createGroup(int account, String id) {
    return new Group(
        new GroupId(account, id),
        List.of(new Leg(0, 1, Side.BUY, 10, 10_025), new Leg(1, 2, Side.SELL, 20, 9_975)));
  }

  static Fill createFill(int venue) {
    return new Fill(venue, 10L * (venue + 1), 10_000);
  }

  /** Starts a new term, in which entries that were proposed and not committed are lost. */
  ScriptedShard electLeader() {
    startNextTerm();
    answerLogons();
    return this;
  }

  void startNextTerm() {
    if (term > 0) {
      shard.lifecycle.onLeadershipLost();
    }
    proposedEntries.clear();
    pendingReads.clear();
    shard.lifecycle.onLeadershipAcquired(++term);
  }

  void answerLogons() {
    for (int venue = 0; venue < VENUE_COUNT; venue++) {
      answerLogon(venue, term, ShardProgress.NONE);
    }
  }

  void answerLogon(int venue, int venueTerm, ShardProgress progress) {
    receiveFrom(
        venue,
        new LogonReply(
            0,
            venueTerm,
            lane.nowNs,
            true,
            1,
            windowLimit,
            0,
            progress,
            leaseTerms,
            assigningTerm));
  }

  Requester createRequester() {
    return new Requester(lane.getNetwork(), CLIENT, 1);
  }

  void submitGroup(Group group) {
    shard.submitGroup(
        createRequester(),
        SubmitView.of(new Submit(1, group, lane.nowNs + 1_000 * MILLISECOND_NS, false, SUBMITTER)));
    while (!lane.localMessages.isEmpty()) {
      shard.onNodeMessage(lane.getSelf(), lane.localMessages.remove());
    }
  }

  /** Sends a change that follows every earlier one. */
  void changeTradeDate(TradeDateChange change) {
    shard.changeTradeDate(createRequester(), new TradeDateRequest(1, 0, change, Long.MAX_VALUE));
  }

  void receiveFrom(int venue, ShardMessage message) {
    shard.onNodeMessage(Address.ofVenue(venue), toReceivedForm(message));
    shard.handleAnswers();
  }

  /** Returns {@code message} as a socket delivers it. */
  private static ShardMessage toReceivedForm(ShardMessage message) {
    Encoder bytes = new Encoder();
    MessageType.encodeMessage(message, bytes);
    return (ShardMessage) new MessageReader().readMessage(new Decoder(bytes.toByteArray()));
  }

  void receiveYesVote(int venue, long sequence) {
    receiveFrom(venue, new Vote(0, sequence, null, List.of(createFill(venue))));
  }

  long getFirstEpoch() {
    return (long) term << Integer.SIZE;
  }

  void advanceTime(long durationMs) {
    lane.nowNs += durationMs * MILLISECOND_NS;
    shard.poll();
  }

  int getProposedEntryCount() {
    return proposedEntries.size();
  }

  void commitLog() {
    for (shard.poll(); !proposedEntries.isEmpty(); shard.poll()) {
      committedEntries.add(proposedEntries.element());
      shard.lifecycle.apply(proposedEntries.remove());
    }
    confirmLeadership();
  }

  private void confirmLeadership() {
    while (!pendingReads.isEmpty()) {
      pendingReads.remove().run();
    }
  }

  List<Message> takeMessages(Address receiver) {
    return Objects.requireNonNullElse(messagesByReceiver.remove(receiver), List.of());
  }

  List<Message> takeVenueMessages(int venue) {
    return takeMessages(Address.ofVenue(venue));
  }

  /** Lets a quorum confirm the leadership, which refusals wait for, and commits no entry. */
  List<Message> takeConfirmedReplies() {
    confirmLeadership();
    return takeMessages(CLIENT);
  }

  List<ErrorCode> takeErrorCodes() {
    return takeConfirmedReplies().stream().map(reply -> ((Rejection) reply).code()).toList();
  }

  void discardMessages() {
    confirmLeadership();
    messagesByReceiver.clear();
  }

  private void recordMessage(Address receiver, Message message) {
    if (message instanceof Logon logon) {
      lastLogonByVenue.put(receiver.index(), logon);
    } else {
      messagesByReceiver
          .computeIfAbsent(receiver, unused -> new ArrayList<>())
          .add(
              message.toRecord() instanceof SessionMessage envelope
                  ? envelope.body()
                  : message.toRecord());
    }
  }

  @Override
  public boolean propose(byte[] entry) {
    return proposedEntries.add(entry);
  }

  @Override
  public void readLinearizably(Runnable read) {
    pendingReads.add(read);
  }

  @Override
  public int getLeaderNode() {
    return term > 0 ? 0 : 1;
  }

  @Override
  public boolean hasLiveLeader() {
    return hasLiveLeader;
  }

  @Override
  public boolean hasContinuousMajority() {
    return hasContinuousMajority;
  }

  @Override
  public boolean hasContinuousVoter() {
    return hasContinuousVoter;
  }

  @Override
  public boolean canTransferLeadership(int node) {
    return caughtUpNodes.contains(node);
  }

  @Override
  public void setLeaderEligible(boolean isEligible) {
    isLeaderEligible = isEligible;
  }

  @Override
  public Health getHealth(int node) {
    return node < 0 || (node == 0 && !isLeaderEligible) ? Health.INELIGIBLE : healthByNode[node];
  }

  @Override
  public void transferLeadership(int node) {
    transferTargets.add(node);
  }

  @Override
  public void resignLeadership() {
    hasResigned = true;
  }

  @Override
  public void setDesiredNodes(List<Integer> nodes) {}

  @Override
  public boolean isRemoved() {
    return false;
  }

  @Override
  public ShardStatus getStatus() {
    return new ShardStatus(
        0, 0, getLeaderNode(), term, 0, List.of(0, 1, 2), null, List.of(), replicaStop, List.of());
  }

  void setReplicaStop(ShardStop stop) {
    replicaStop = stop;
    shard.lifecycle.runMaintenance(false);
  }

  @Override
  public List<Integer> listStoredShards() {
    return List.of();
  }

  @Override
  public boolean isRemovedFrom(int shard) {
    return false;
  }

  @Override
  public byte[] findStoredSnapshot(int shard) {
    return null;
  }

  @Override
  public Set<Integer> listKnownVoters(int shard) {
    return Set.of(0, 1, 2);
  }

  @Override
  public void deferOpening(int shard, ShardPlacement placement) {}

  @Override
  public Replica openReplica(int index, ShardPlacement placement, ReplicatedStateMachine machine) {
    return this;
  }

  @Override
  public void onMessage(Address sender, Message message, long nowNs) {}

  @Override
  public void onDisconnect(Address peer, long nowNs) {}

  @Override
  public long poll(long nowNs) {
    return NO_DEADLINE;
  }
}
