package io.leglock.coordinator;

import io.leglock.consensus.Replica;
import io.leglock.consensus.ReplicaHost;
import io.leglock.consensus.ReplicatedStateMachine;
import io.leglock.coordinator.leader.LeaderMetrics;
import io.leglock.coordinator.leader.ShardLeader;
import io.leglock.coordinator.state.Command;
import io.leglock.coordinator.state.CommandBatch;
import io.leglock.coordinator.state.ShardState;
import io.leglock.coordinator.state.SnapshotCodec;
import io.leglock.protocol.access.Grant;
import io.leglock.protocol.actor.Actor;
import io.leglock.protocol.actor.Address;
import io.leglock.protocol.cluster.ShardStatus;
import io.leglock.protocol.cluster.ShardStop;
import io.leglock.protocol.codec.Encoder;
import io.leglock.protocol.group.FinalGroup;
import io.leglock.protocol.group.Group;
import io.leglock.protocol.group.GroupId;
import io.leglock.protocol.group.GroupKey;
import io.leglock.protocol.group.Outcome;
import io.leglock.protocol.market.Resubmissions;
import io.leglock.protocol.message.ShardMessage;
import io.leglock.protocol.message.client.ErrorCode;
import io.leglock.protocol.message.client.FeedQuery;
import io.leglock.protocol.message.client.FeedTailQuery;
import io.leglock.protocol.message.client.Halt;
import io.leglock.protocol.message.client.HaltRequest;
import io.leglock.protocol.message.client.LeaderNotice;
import io.leglock.protocol.message.client.RecoveryRequest;
import io.leglock.protocol.message.client.Redirect;
import io.leglock.protocol.message.client.SubmitView;
import io.leglock.protocol.message.client.TradeDateRequest;
import io.leglock.protocol.message.client.WaiverRequest;
import io.leglock.protocol.message.replica.ArchivePage;
import io.leglock.protocol.message.replica.ArchiveRequest;
import io.leglock.protocol.message.replica.RatePermitReply;
import io.leglock.protocol.message.replica.RatePermitRequest;
import io.leglock.protocol.message.replica.Relay;
import io.leglock.storage.archive.ShardArchive;
import io.leglock.storage.log.CorruptLogException;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * This node's replica of one shard. Any replica that has caught up serves archived outcomes, which
 * never change. Everything else goes to the {@link ShardLeader}, here or on another node.
 *
 * <p>A stopped replica has no {@link ShardLeader} and answers no client or venue. It still takes
 * part in Raft and in archive transfers, through which the stop can be lifted.
 */
final class ShardReplica implements ReplicatedStateMachine {
  private static final long OPENING_STEP_NS = TimeUnit.MILLISECONDS.toNanos(2);
  private static final long DAMAGED_TERM_INTERVAL_NS = TimeUnit.SECONDS.toNanos(1);

  /** After this a sole voter leads without a config lease, so that the venues' locks end. */
  private static final long CONFIG_LEASE_TIMEOUT_NS = TimeUnit.SECONDS.toNanos(5);

  private final int index;
  private final LaneContext lane;
  private final ShardArchive archive;
  private final ShardState state;
  private final ArchiveTransfer archiveTransfer;
  private final ShardFeed feed;
  private final OverdueGroups overdueGroups;
  private final OutcomeOutbox outcomeOutbox;
  private final PeerArchives peerArchives = new PeerArchives();
  private final Consumer<LeaderNotice> noticeBroadcaster;
  private final ReplicaHost host;
  private final long createdNs;

  /** Null until the archive is open and has all outcomes of the stored snapshot. */
  private @Nullable Replica replica;

  private @Nullable ShardLeader leader;
  private boolean caughtUp;
  private boolean hasLeadership;
  private boolean isLeadingBehindArchive;
  private long nextDamagedTermNs = Long.MIN_VALUE;
  private @Nullable ShardStop localStop;
  private @Nullable ShardStop stop;

  /** True until this replica has applied the first command of a leader that was still leading. */
  private boolean isColdStart = true;

  ShardReplica(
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
    this.overdueGroups = new OverdueGroups(index, lane, state);
    this.outcomeOutbox = new OutcomeOutbox(lane, archive);
    this.feed =
        new ShardFeed(index, lane, state, archive, outcomeOutbox, this::getLeaderOrRedirect);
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

  void submitGroup(Requester requester, SubmitView submit) {
    GroupKey id = submit.getGroup().id();
    FinalGroup archived = findArchived(id);
    ShardLeader localLeader = getServingLeader();
    if (archived == null && localLeader != null) {
      localLeader.submitGroup(requester, submit);
    } else if (archived == null) {
      boolean hasOutcome = !caughtUp && hasOutcome(id);
      requester.sendReply(
          new Redirect(requester.requestId(), index, getRemoteLeaderNode(), hasOutcome));
      if (getRemoteLeaderNode() < 0) {
        // The client retries, and reports NO_QUORUM at its timeout.
        LeaderMetrics.countNoQuorum(lane.getMetrics());
      }
    } else {
      answerResubmission(requester, archived, submit.getGroup().toGroup());
    }
  }

  private void answerResubmission(Requester requester, FinalGroup archived, Group submitted) {
    Outcome outcome = Resubmissions.findOutcome(lane.policy.markets(), archived, submitted);
    if (outcome != null) {
      outcomeOutbox.wrapRequester(requester).sendOutcome(outcome);
    } else {
      requester.sendConflict(submitted.id());
    }
  }

  void readStatus(Requester requester, GroupId id) {
    FinalGroup archived = findArchived(id);
    if (archived != null) {
      outcomeOutbox.wrapRequester(requester).sendStatus(archived.group(), archived.outcome());
      return;
    }
    ShardLeader localLeader = getLeaderOrRedirect(requester);
    if (localLeader != null) {
      localLeader.readStatus(requester, id);
    }
  }

  void readFeed(Requester requester, Grant grant, FeedQuery query) {
    feed.readPage(requester, grant, query, caughtUp);
  }

  void readFeedTail(Requester requester, FeedTailQuery query) {
    feed.readTail(requester, query);
  }

  void setHalted(Requester requester, HaltRequest request) {
    ShardLeader localLeader = getLeaderOrRedirect(requester);
    if (localLeader != null) {
      localLeader.setHalted(requester, request);
    }
  }

  void changeTradeDate(Requester requester, TradeDateRequest request) {
    ShardLeader localLeader = getLeaderOrRedirect(requester);
    if (localLeader != null) {
      localLeader.changeTradeDate(requester, request);
    }
  }

  void waiveVenues(Requester requester, WaiverRequest request) {
    ShardLeader localLeader = getLeaderOrRedirect(requester);
    if (localLeader != null) {
      localLeader.waiveVenues(requester, request);
    }
  }

  void onRecoveryRequest(Requester requester, RecoveryRequest request) {
    if (localStop != null) {
      requester.sendError(ErrorCode.SHARD_STOPPED, localStop.describeShard(index));
    } else if (isLeadingBehindArchive && replica != null) {
      String detail = ShardStop.LOG_BEHIND_ARCHIVE.describeShard(index);
      replica.readLinearizably(() -> requester.sendError(ErrorCode.SHARD_STOPPED, detail));
    } else if (hasLeadership && replica != null) {
      RecoveryService service =
          new RecoveryService(
              new ShardContext(index, lane, replica, state, archive, outcomeOutbox));
      if (leader != null && !request.stopsShard() && request.change() == null) {
        // This waits for a venue, without which the shard may be about to stop.
        leader.readLinearizably(requester, () -> service.onRequest(requester, request));
      } else {
        service.onRequest(requester, request);
      }
    } else {
      if (request.stopsShard() && replica != null) {
        // Empty replicas otherwise wait for an initial node that has been replaced.
        replica.bootstrapOnDesiredNodes();
      }
      requester.sendReply(new Redirect(requester.requestId(), index, getRemoteLeaderNode()));
    }
  }

  /** Searches the archive even before this replica has caught up. A damaged record counts. */
  boolean hasOutcome(GroupKey id) {
    try {
      return replica != null && archive.find(id) != null;
    } catch (CorruptLogException e) {
      return true;
    }
  }

  private @Nullable FinalGroup findArchived(GroupKey id) {
    FinalGroup archived = leader != null || caughtUp ? archive.find(id) : null;
    return archived == null ? null : state.getCompletedGroups().resolveGroup(archived);
  }

  private @Nullable ShardLeader getLeaderOrRedirect(Requester requester) {
    ShardLeader localLeader = getServingLeader();
    if (localLeader == null) {
      requester.sendReply(new Redirect(requester.requestId(), index, getRemoteLeaderNode()));
    }
    return localLeader;
  }

  /** A leader that retires because of its archive only finishes its groups. */
  private @Nullable ShardLeader getServingLeader() {
    return leader == null || leader.isRetiring() ? null : leader;
  }

  private int getRemoteLeaderNode() {
    int leaderNode = replica == null ? -1 : replica.getLeaderNode();
    return leaderNode == lane.getNode() ? -1 : leaderNode;
  }

  void onNodeMessage(Address sender, ShardMessage message) {
    if (sender.role() == Address.Role.VENUE) {
      onVenueMessage(sender, message);
    } else if (message instanceof Relay relay) {
      if (relay.toVenue()) {
        lane.getNetwork().send(Address.ofVenue(relay.venue()), relay.body());
      } else if (leader != null) {
        leader.onVenueMessage(relay.venue(), sender, relay.body());
      }
    } else if (message instanceof RatePermitRequest request && leader != null) {
      leader.onRatePermitRequest(sender, request);
    } else if (message instanceof RatePermitReply reply && leader != null) {
      leader.onRatePermitReply(reply);
    } else if (message instanceof ArchiveRequest request) {
      archiveTransfer.onRequest(sender, request);
    } else if (message instanceof ArchivePage page) {
      archiveTransfer.onPage(sender, page);
    }
  }

  private void onVenueMessage(Address venue, ShardMessage message) {
    if (leader != null) {
      leader.onVenueMessage(venue.index(), venue, message);
      return;
    }
    boolean canAnswer = caughtUp && !isColdStart && stop == null && !isLeadingBehindArchive;
    boolean isAnswered =
        canAnswer && new FollowerResponder(index, lane, state).trySendOutcome(venue, message);
    if (!isAnswered && getRemoteLeaderNode() >= 0) {
      lane.getMetrics().countEvent("venue_message_relayed");
      Address leaderAddress = lane.topology.getReplicaAddress(index, getRemoteLeaderNode());
      lane.getNetwork().send(leaderAddress, new Relay(venue.index(), false, message));
    }
  }

  void onVenueDisconnect(int venue) {
    if (leader != null) {
      leader.onVenueDisconnect(venue);
    }
  }

  void sendLeaderNotice(Address client) {
    if (leader != null) {
      lane.getNetwork().send(client, new LeaderNotice(index, leader.getTerm()));
    }
  }

  void setDesiredNodes(List<Integer> nodes) {
    if (replica != null) {
      replica.setDesiredNodes(nodes);
    }
  }

  boolean isRemoved() {
    return replica != null && replica.isRemoved();
  }

  void markArchiveRemoved() {
    archive.markRemoved();
  }

  void proposeCommands() {
    if (leader != null) {
      leader.proposeCommands();
    }
  }

  long poll() {
    if (replica == null) {
      continueOpening();
      archiveTransfer.requestPageIfDue();
      return lane.nowNs + OPENING_STEP_NS;
    }
    long deadlineNs = leader == null ? Actor.NO_DEADLINE : leader.poll();
    outcomeOutbox.poll();
    deadlineNs = Math.min(deadlineNs, feed.poll(getServingLeader()));
    // A page that the feed has just read waits for a sync.
    outcomeOutbox.poll();
    return deadlineNs;
  }

  long getOutcomeCount() {
    return archive.getSize();
  }

  ShardStatus runMaintenance(boolean isWarmingUp) {
    state.getControls().timestampLastHalt(lane.getNowNs());
    updateColdStart();
    ShardStatus status =
        replica == null ? ShardStatus.ofOpening(index, lane.getNode()) : replica.getStatus();
    status =
        status.withHaltedAccounts(
            state.getControls().listHalts().stream().map(Halt::account).toList());
    status = status.withHaltChanges(state.getControls().getHaltHistory()::findLastChange);
    status = status.withOverdueGroups(overdueGroups.describeGroups(leader != null));
    caughtUp |= status.waitReason() == null;
    if (status.appliedIndex() > Replica.EMPTY_LOG_INDEX) {
      archive.markJoined();
    }
    archiveTransfer.setSourceNodes(
        lane.topology.shards().get(index).nodes(), host.listKnownVoters(index));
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
            listUnverifiedVenues(), state.getVenueBounds().listAwaitedVenues())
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
    if (hasLeadership && (state.isArchiveAhead() || peerArchives.isAnyAheadOf(state))) {
      onLeadershipLost();
      isLeadingBehindArchive = true;
      CommandBatch batch =
          new CommandBatch(
              openReplica.getStatus().term(),
              lane.getUnixTimeMs(),
              List.of(new Command.SetStop(ShardStop.LOG_BEHIND_ARCHIVE)));
      if (!openReplica.propose(new Encoder().write(batch).toByteArray())) {
        openReplica.resignLeadership();
      }
    }
  }

  private List<Integer> listUnverifiedVenues() {
    return isColdStart
        ? IntStream.range(0, lane.topology.catalog().venueCount()).boxed().toList()
        : state.getVenueBounds().listVenues();
  }

  /** A current leader has either logged the venues' bounds or is itself past the cold start. */
  private void updateColdStart() {
    if (isColdStart && replica != null && replica.hasLiveLeader()) {
      isColdStart = state.getVenueBounds().getLastTerm() != replica.getStatus().term();
    }
  }

  private void maintainLeadership(Replica openReplica, boolean isWarmingUp, boolean isIntact) {
    openReplica.setFitToLead(
        !isWarmingUp && isIntact && lane.hasDiskSpace() && !outcomeOutbox.isStalled());
    proposeStopIfBehindArchive(openReplica);
    if (leader != null) {
      leader.runMaintenance();
    } else if (hasLeadership && (stop == null || !isIntact)) {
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
    return lane.nowNs < lane.policyExpiryNs || lane.nowNs - createdNs >= CONFIG_LEASE_TIMEOUT_NS;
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
   * commit.
   */
  @Override
  public boolean canLead() {
    return archive.isIntact()
        || (archiveTransfer.isRecordUnavailable() && lane.nowNs >= nextDamagedTermNs);
  }

  @Override
  public void onLeadershipAcquired(int term) {
    hasLeadership = true;
    if (!archive.isIntact()) {
      nextDamagedTermNs = lane.nowNs + DAMAGED_TERM_INTERVAL_NS;
      return;
    }
    proposeStopIfBehindArchive(Objects.requireNonNull(replica));
    if (stop != null || isLeadingBehindArchive) {
      return;
    }
    Runnable announcer = () -> noticeBroadcaster.accept(new LeaderNotice(index, term));
    leader =
        new ShardLeader(
            new ShardContext(
                index, lane, Objects.requireNonNull(replica), state, archive, outcomeOutbox),
            term,
            isColdStart,
            announcer);
    announcer.run();
  }

  @Override
  public void onLeadershipLost() {
    hasLeadership = false;
    isLeadingBehindArchive = false;
    closeLeader();
  }
}
