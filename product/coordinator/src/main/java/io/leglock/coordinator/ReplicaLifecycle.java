package io.leglock.coordinator;

import io.leglock.consensus.Replica;
import io.leglock.consensus.ReplicaHost;
import io.leglock.consensus.ReplicatedStateMachine;
import io.leglock.coordinator.leader.ShardLeader;
import io.leglock.coordinator.state.Command;
import io.leglock.coordinator.state.CommandBatch;
import io.leglock.coordinator.state.ShardState;
import io.leglock.coordinator.state.SnapshotCodec;
import io.leglock.coordinator.state.VenueVerification;
import io.leglock.protocol.cluster.LoggedConfig;
import io.leglock.protocol.cluster.ShardStatus;
import io.leglock.protocol.cluster.ShardStop;
import io.leglock.protocol.codec.Encoder;
import io.leglock.protocol.message.client.Halt;
import io.leglock.protocol.message.client.LeaderNotice;
import io.leglock.storage.archive.ShardArchive;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Takes a {@link ShardReplica} through its opening, its cold start, its leaderships and any stop,
 * and applies its log.
 *
 * <p>A stopped replica has no {@link ShardLeader} and answers no client or venue. It still takes
 * part in Raft and in archive transfers, through which the stop can be lifted.
 */
final class ReplicaLifecycle implements ReplicatedStateMachine {
  /** What this replica does with a Raft leadership. */
  enum Leadership {
    NONE,
    /** It has a {@link ShardLeader}, unless it is stopped or its archive is damaged. */
    LEADING,
    /** It has proposed the stop of a shard whose log is behind an archive, and does no more. */
    BEHIND_ARCHIVE
  }

  private static final long OPENING_STEP_NS = TimeUnit.MILLISECONDS.toNanos(2);
  private static final long DAMAGED_TERM_INTERVAL_NS = TimeUnit.SECONDS.toNanos(1);

  /** After this a sole voter leads with an unconfirmed placement, so that the venues' locks end. */
  private static final long PLACEMENT_TIMEOUT_NS = TimeUnit.SECONDS.toNanos(5);

  private final int index;
  private final LaneContext lane;
  private final ShardArchive archive;
  final ShardState state;
  final ArchiveTransfer archiveTransfer;
  final ArchiveSource archiveSource;

  private final OverdueGroups overdueGroups;
  private final VenueClosures venueClosures;
  private final ConfigReader configReader;
  final OutcomeOutbox outcomeOutbox;
  private final PeerArchives peerArchives = new PeerArchives();
  private final Consumer<LeaderNotice> noticeBroadcaster;
  private final ReplicaHost host;
  private final long createdNs;

  /** Null until the archive is open and has all outcomes of the stored snapshot. */
  private @Nullable Replica replica;

  private @Nullable ShardLeader leader;
  private long proposedConfigRevision;
  private boolean caughtUp;
  private Leadership leadership = Leadership.NONE;
  private long nextDamagedTermNs = Long.MIN_VALUE;
  private @Nullable ShardStop localStop;
  private @Nullable ShardStop stop;

  /** True until this replica has applied the first command of a leader that was still leading. */
  private boolean isColdStart = true;

  ReplicaLifecycle(
      int index,
      LaneContext lane,
      ReplicaHost host,
      ShardArchive archive,
      Consumer<LeaderNotice> noticeBroadcaster) {
    this.index = index;
    this.lane = lane;
    this.archive = archive;
    this.state = new ShardState(archive, lane.getRingSize(), lane.getMetrics());
    this.archiveTransfer = new ArchiveTransfer(index, lane, archive);
    this.archiveSource = new ArchiveSource(lane, archive);
    this.overdueGroups = new OverdueGroups(index, lane, state);
    this.venueClosures = new VenueClosures(lane, state);
    this.outcomeOutbox = new OutcomeOutbox(lane, archive);
    this.configReader = new ConfigReader(index, lane, state);

    this.noticeBroadcaster = noticeBroadcaster;
    this.host = host;
    this.createdNs = lane.nowNs;
    publishStopGauges();
    continueOpening();
    if (replica == null) {
      host.deferOpening(index, lane.topology.shards().get(index));
    }
  }

  private void continueOpening() {
    if (archive.tryFinishOpening()) {
      byte[] snapshot = host.findStoredSnapshot(index);
      if (snapshot == null || prepareSnapshot(snapshot, -1)) {
        replica = host.openReplica(index, lane.topology.shards().get(index), this);
      }
    }
  }

  /** Takes the next step of the opening, and returns when the following one is due. */
  long pollOpening() {
    continueOpening();
    archiveTransfer.requestPageIfDue();
    return lane.nowNs + OPENING_STEP_NS;
  }

  /** Continues the copies from and to other replicas, and hands over if the archive has a gap. */
  void pollTransfers() {
    archiveSource.sendPages();
    archiveTransfer.poll();
    if (leader == null && leadership == Leadership.LEADING && replica != null && archive.hasGap()) {
      // The first call with a complete, caught-up voter starts the transfer.
      lane.topology.shards().get(index).nodes().forEach(replica::transferLeadership);
      new TreeSet<>(host.listKnownVoters(index)).forEach(replica::transferLeadership);
    }
  }

  /** Returns null while this replica opens. */
  @Nullable Replica getReplica() {
    return replica;
  }

  @Nullable ShardLeader getLeader() {
    return leader;
  }

  Leadership getLeadership() {
    return leadership;
  }

  /** Returns whether this replica may answer from its archive. */
  boolean isCaughtUp() {
    return caughtUp && !archive.hasGap();
  }

  /** Returns whether a venue may get outcomes from the applied state, with no leader. */
  boolean canAnswerVenues() {
    return caughtUp && !isColdStart && stop == null && leadership != Leadership.BEHIND_ARCHIVE;
  }

  /** Returns the stop that only this replica knows of, or null. */
  @Nullable ShardStop getLocalStop() {
    return localStop;
  }

  /** Returns the logged stop, else the local one, else null. */
  @Nullable ShardStop getStop() {
    return stop;
  }

  private void updateStop() {
    ShardStop newStop = state.getStop() != null ? state.getStop() : localStop;
    if (Objects.equals(stop, newStop)) {
      return;
    }
    stop = newStop;
    publishStopGauges();
    closeLeader();
  }

  private void publishStopGauges() {
    for (ShardStop.Cause cause : ShardStop.Cause.values()) {
      lane.getMetrics()
          .getGauge("shard_stopped", "shard", Integer.toString(index), "cause", cause.name())
          .set(stop != null && stop.cause() == cause ? 1 : 0);
    }
  }

  private void closeLeader() {
    if (leader != null) {
      leader.close();
      leader = null;
    }
  }

  /** A leader that retires because of its archive only finishes its groups. */
  @Nullable ShardLeader getServingLeader() {
    return leader == null || leader.isRetiring() ? null : leader;
  }

  int getRemoteLeaderNode() {
    int leaderNode = replica == null ? -1 : replica.getLeaderNode();
    return leaderNode == lane.getNode() ? -1 : leaderNode;
  }

  void setDesiredNodes(List<Integer> nodes) {
    if (replica != null) {
      replica.setDesiredNodes(nodes);
    }
  }

  boolean isRemoved() {
    return replica != null && replica.isRemoved();
  }

  ShardStatus runMaintenance(boolean isWarmingUp) {
    state.getControls().timestampLastHalt(lane.getNowNs());
    configReader.publishRevision();
    lane.getPaths().runMaintenance(index);
    updateColdStart();
    ShardStatus status =
        replica == null ? ShardStatus.ofOpening(index, lane.getNode()) : replica.getStatus();
    status =
        status.withHaltedAccounts(
            state.getControls().listHalts().stream().map(Halt::account).toList());
    status = status.withHaltChanges(state.getControls().getHaltHistory()::findLastChange);
    status = status.withOverdueGroups(overdueGroups.describeGroups(leader));
    status = status.withVenueClosures(venueClosures.listClosures());
    caughtUp |= status.waitReason() == null;
    if (status.appliedIndex() > Replica.EMPTY_LOG_INDEX) {
      archive.markJoined();
    }
    archiveTransfer.setSourceNodes(
        lane.topology.shards().get(index).nodes(),
        host.listKnownVoters(index),
        getRemoteLeaderNode());
    archiveTransfer.requestPageIfDue();
    localStop = status.stop() != null ? status.stop() : archiveTransfer.findStop();
    if (hasDivergedArchive()) {
      localStop = ShardStop.LOG_BEHIND_ARCHIVE;
    }
    updateStop();
    boolean isIntact = archive.isIntact();
    if (!isIntact && leader != null) {
      leader.retire();
    }
    if (replica != null) {
      maintainLeadership(replica, isWarmingUp, isIntact);
    }
    if (stop != null) {
      return status.withStop(stop);
    }
    return isIntact && replica != null && !archiveTransfer.isWaitingForDisk()
        ? status.withUnverifiedVenues(
            listUnverifiedVenues(),
            state.getVerifications().listVenues(VenueVerification.State.AWAITED))
        : status.withWaitReason(archiveTransfer.describeRepair());
  }

  private boolean hasDivergedArchive() {
    return state.getGroups().hasDivergedArchive() || archive.hasSkippedAbsentId();
  }

  /**
   * A current leader has applied every committed entry, so an archive with more outcomes proves
   * that all logs were rolled back. A deposed leader can be behind too, but cannot commit the stop.
   */
  private void proposeStopIfBehindArchive(Replica openReplica) {
    if (leadership == Leadership.LEADING
        && (state.isArchiveAhead() || peerArchives.isAnyAheadOf(state))) {
      onLeadershipLost();
      leadership = Leadership.BEHIND_ARCHIVE;
      if (!tryProposeAlone(openReplica, new Command.SetStop(ShardStop.LOG_BEHIND_ARCHIVE))) {
        openReplica.resignLeadership();
      }
    }
  }

  /**
   * Does nothing unless this replica leads. The caller repeats it until a read has the revision.
   */
  void proposeConfig(LoggedConfig config) {
    if (leader != null) {
      // Repetitions would queue up while the log is full.
      if (config.revision() > proposedConfigRevision) {
        proposedConfigRevision = config.revision();
        leader.proposeConfig(config);
      }
    } else if (replica != null && leadership != Leadership.NONE) {
      tryProposeAlone(replica, new Command.SetConfigVersion(config));
    }
  }

  /** Only for a term without a {@link ShardLeader}, which takes each applied entry as its own. */
  private boolean tryProposeAlone(Replica openReplica, Command command) {
    CommandBatch batch =
        new CommandBatch(openReplica.getStatus().term(), lane.getUnixTimeMs(), List.of(command));
    return openReplica.propose(new Encoder().write(batch).toByteArray());
  }

  private List<Integer> listUnverifiedVenues() {
    return isColdStart
        ? IntStream.range(0, lane.topology.catalog().venueCount()).boxed().toList()
        : state.getVerifications().listBlockingVenues(lane.getVenueHours()::isClosed);
  }

  /** A current leader has either logged the venues' bounds or is itself past the cold start. */
  private void updateColdStart() {
    if (isColdStart && replica != null && replica.hasLiveLeader()) {
      isColdStart = state.getVerifications().getLastTerm() != replica.getStatus().term();
    }
  }

  private void maintainLeadership(Replica openReplica, boolean isWarmingUp, boolean isIntact) {
    openReplica.setLeaderEligible(
        !isWarmingUp && isIntact && lane.hasDiskSpace() && !outcomeOutbox.isStalled());
    proposeStopIfBehindArchive(openReplica);
    if (leadership != Leadership.NONE) {
      configReader.startReadIfDue(openReplica);
    }
    if (leader != null) {
      leader.runMaintenance();
    } else if (leadership == Leadership.LEADING
        && (stop == null || !isIntact)
        && !archive.hasGap()) {
      // A term has at most one ShardLeader, so after damage or a stop only a new term can serve.
      openReplica.resignLeadership();
    }
  }

  @Override
  public void apply(byte[] entry) {
    state.applyEntry(entry);
    updateColdStart();
    updateStop();
    if (leader != null) {
      leader.onBatchApplied();
    }
  }

  @Override
  public Snapshot takeSnapshot() {
    byte[] data = state.encodeSnapshot();
    Map<Integer, Long> partitionSizes = SnapshotCodec.readPartitionSizes(data);
    archive.flush();
    // Without a snapshot, a restart finds a divergence again.
    return new Snapshot(data, () -> !hasDivergedArchive() && archive.isDurable(partitionSizes));
  }

  @Override
  public boolean prepareSnapshot(byte[] data, int sourceNode) {
    return archiveTransfer.fetchOutcomes(SnapshotCodec.readPartitionSizes(data), sourceNode);
  }

  @Override
  public void deferSnapshotFiles(byte[] data) {
    archive.skipRecords(SnapshotCodec.readPartitionEnds(data));
  }

  @Override
  public boolean isComplete() {
    return archive.isIntact();
  }

  @Override
  public void installSnapshot(byte[] data) {
    state.restoreSnapshot(data);
    updateStop();
  }

  @Override
  public boolean hasJoined() {
    return archive.hasJoined();
  }

  @Override
  public boolean isPastColdStart() {
    return !isColdStart;
  }

  @Override
  public boolean hasCurrentPlacement() {
    return lane.isPlacementConfirmed
        || lane.nowNs < lane.policyExpiryNs
        || lane.nowNs - createdNs >= PLACEMENT_TIMEOUT_NS;
  }

  @Override
  public boolean performsHandover() {
    return leader != null;
  }

  @Override
  public byte[] encodeProgress() {
    return PeerArchives.encodeProgress(archive, state);
  }

  @Override
  public boolean onPeerProgress(byte[] progress) {
    boolean isSameHistory = peerArchives.tryAddProgress(archive, state, progress);
    if (!isSameHistory) {
      lane.getMetrics().countEvent("peer_archive_differs");
    }
    return isSameHistory;
  }

  /**
   * A damaged replica leads briefly, without serving, if no other has the record. Its log may be
   * the only one that can win, and the others archive the record only once they learn of its
   * commit. One with a gap campaigns last, and leads without serving until a complete replica has
   * its log.
   */
  @Override
  public boolean canLead() {
    return archive.isIntact()
        || archive.hasGap()
        || (archiveTransfer.isRecordUnavailable() && lane.nowNs >= nextDamagedTermNs);
  }

  @Override
  public void onLeadershipAcquired(int term) {
    leadership = Leadership.LEADING;
    proposedConfigRevision = 0;
    configReader.startRead(Objects.requireNonNull(replica));
    if (!archive.isIntact()) {
      nextDamagedTermNs = lane.nowNs + DAMAGED_TERM_INTERVAL_NS;
      return;
    }
    proposeStopIfBehindArchive(Objects.requireNonNull(replica));
    if (stop != null || leadership == Leadership.BEHIND_ARCHIVE) {
      return;
    }
    Runnable announcer = () -> noticeBroadcaster.accept(new LeaderNotice(index, term));
    leader =
        new ShardLeader(
            new ShardContext(
                index, lane, Objects.requireNonNull(replica), state, archive, outcomeOutbox),
            term,
            isColdStart || !replica.hasContinuousMajority(),
            announcer);
    announcer.run();
  }

  @Override
  public void onLeadershipLost() {
    leadership = Leadership.NONE;
    closeLeader();
  }
}
