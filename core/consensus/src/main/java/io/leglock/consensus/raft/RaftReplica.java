package io.leglock.consensus.raft;

import io.leglock.consensus.Health;
import io.leglock.consensus.Replica;
import io.leglock.consensus.ReplicatedStateMachine;
import io.leglock.consensus.ResumeResult;
import io.leglock.consensus.Resumption;
import io.leglock.consensus.log.Entry;
import io.leglock.consensus.log.EntryBuffer;
import io.leglock.consensus.log.LogPosition;
import io.leglock.consensus.log.LogSummary;
import io.leglock.consensus.log.ShardLog;
import io.leglock.consensus.log.StoredShard;
import io.leglock.consensus.raft.PeerMessage.Append;
import io.leglock.consensus.raft.PeerMessage.AppendReply;
import io.leglock.consensus.raft.PeerMessage.Heartbeat;
import io.leglock.consensus.raft.PeerMessage.HeartbeatReply;
import io.leglock.consensus.raft.PeerMessage.Probe;
import io.leglock.consensus.raft.PeerMessage.ProbeReply;
import io.leglock.consensus.raft.PeerMessage.SnapshotTransfer;
import io.leglock.consensus.raft.PeerMessage.StopNotice;
import io.leglock.consensus.raft.PeerMessage.StopReply;
import io.leglock.consensus.raft.PeerMessage.TimeoutNow;
import io.leglock.consensus.raft.PeerMessage.VoteReply;
import io.leglock.consensus.raft.PeerMessage.VoteRequest;
import io.leglock.protocol.actor.Actor;
import io.leglock.protocol.cluster.ShardPlacement;
import io.leglock.protocol.cluster.ShardStatus;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** One shard's replica: routes messages, ticks and polls between its parts. */
final class RaftReplica implements Replica {
  private final ConsensusContext context;
  private final int shard;
  private final ShardLog log;
  private final EntryBuffer entries;
  private final ReplicatedStateMachine machine;
  private final Applier applier;
  private final ReplyFence fence;
  private final ReplicaHealth health;
  private final PeerSender sender;
  private final RestartProbe probe;
  private final RaftCore core;
  private final Election election;
  private final ProbeExchange exchange;
  private final Followership followership;
  private final ReplicaStatusReader statusReader;
  private final HeldStopRecords heldStopRecords = new HeldStopRecords();
  private List<Integer> desiredNodes;
  private @Nullable Leadership leadership;

  /** Set from a clean stop on, after which the replica takes no part in Raft. */
  private @Nullable StopExchange stopExchange;

  /** The nodes that may hold a record of this replica that no start has spent. It is logged. */
  private List<Integer> stopHolders;

  private boolean isStopped;
  private boolean isRemoved;

  RaftReplica(
      ConsensusContext context,
      int shard,
      ShardLog log,
      StoredShard stored,
      ShardPlacement placement,
      ReplicatedStateMachine machine) {
    this.context = context;
    this.shard = shard;
    this.log = log;
    this.machine = machine;
    desiredNodes = validateNodes(shard, placement.nodes());
    entries = new EntryBuffer(stored.getBase());
    stopHolders = stored.getStopHolders();

    applier =
        new Applier(machine, entries, log, stored, validateNodes(shard, placement.initialNodes()));
    fence = new ReplyFence(context.random());
    health = new ReplicaHealth(context);
    sender = new PeerSender(context, shard, log, fence, health);
    boolean isLogLost = stored.isLogLost(machine.hasJoined());
    if (isLogLost) {
      context.metrics().countEvent("raft_log_lost");
      log.writeLogLost(true);
    }
    probe =
        new RestartProbe(context.getNode(), ReplyFence.createNonce(context.random()), isLogLost);
    core =
        new RaftCore(
            context.getNode(), stored, applier.getMembership(), entries, new CoreListener());
    election = new Election(context, core, probe, entries, sender, log, health, machine);
    exchange =
        new ProbeExchange(context, core, probe, entries, sender, machine, stored.getTombstone());
    followership = new Followership(context, core, entries, sender, log, applier, election);
    statusReader =
        new ReplicaStatusReader(
            shard, context.getNode(), core, applier, probe, exchange, followership);
  }

  @Override
  public boolean propose(byte[] entry) {
    Leadership current = getLeadership();
    return current != null && current.propose(entry);
  }

  @Override
  public void readLinearizably(Runnable read) {
    Leadership current = getLeadership();
    if (current != null) {
      current.addRead(read);
    }
  }

  @Override
  public int getLeaderNode() {
    return core.getLeaderNode();
  }

  @Override
  public boolean hasLiveLeader() {
    return core.getLeaderNode() >= 0
        && probe.hasReachedMinLogPosition()
        && probe.hasLedSinceStart(core.getLeaderNode(), core.getTerm());
  }

  @Override
  public boolean hasContinuousMajority() {
    return election.hasContinuousMajority();
  }

  @Override
  public boolean hasContinuousVoter() {
    return machine.isPastColdStart() || probe.hasContinuousVoter(exchange.summarizeLog());
  }

  @Override
  public boolean canTransferLeadership(int node) {
    Leadership current = getLeadership();
    return current != null && current.canTransfer(node);
  }

  @Override
  public void setLeaderEligible(boolean isEligible) {
    health.setEligible(isEligible);
  }

  @Override
  public Health getHealth(int node) {
    if (node == context.getNode()) {
      return health.isComplete() ? health.getReportedHealth() : Health.INELIGIBLE;
    }
    FollowerLink link = findLink(node);
    return link == null ? Health.INELIGIBLE : link.getHealth();
  }

  @Override
  public void transferLeadership(int node) {
    Leadership current = getLeadership();
    if (current != null) {
      current.startTransfer(node);
    }
  }

  @Override
  public boolean isTransferringLeadership() {
    Leadership current = getLeadership();
    return current != null && current.isTransferring();
  }

  @Override
  public void resignLeadership() {
    if (core.isLeader()) {
      election.dropLeader(desiredNodes);
    }
  }

  @Override
  public void setDesiredNodes(List<Integer> nodes) {
    desiredNodes = validateNodes(shard, nodes);
  }

  @Override
  public void bootstrapOnDesiredNodes() {
    if (stopExchange == null
        && core.getLeaderNode() < 0
        && probe.permitsBootstrap(exchange.summarizeLog(), desiredNodes)) {
      core.bootstrap(desiredNodes, probe.getLatestReplyPosition());
      context.metrics().countEvent("raft_bootstrapped");
    }
  }

  @Override
  public boolean isRemoved() {
    return isRemoved;
  }

  @Override
  public ShardStatus getStatus() {
    return statusReader.readStatus(desiredNodes);
  }

  /** Sends the new entries, and the replies whose records are now durable. */
  void sendOutput() {
    log.runDurableActions();
    Leadership current = getLeadership();
    if (current != null) {
      current.sendEntries();
    }
  }

  Set<Integer> listKnownVoters() {
    return followership.listKnownVoters(exchange.summarizeLog());
  }

  int getShard() {
    return shard;
  }

  /** Returns what remains on disk of a replica that {@link #isRemoved}. */
  StoredShard getRemovedState() {
    return StoredShard.createRemoved(Objects.requireNonNull(exchange.getTombstone()));
  }

  void beginStop() {
    if (stopExchange == null) {
      core.becomeFollower(core.getTerm());
      followership.discardSnapshot();
      stopExchange =
          new StopExchange(
              context.getNode(),
              sender,
              this::writeStopHolders,
              probe.getNonce(),
              exchange.summarizeLog(),
              hasCurrentLog());
      stopExchange.sendNotices();
    }
  }

  boolean isStopComplete() {
    return stopExchange == null || stopExchange.isComplete();
  }

  ResumeResult resumeWithout(Resumption resumption) {
    ResumeResult result =
        probe.skipNodes(resumption, stopHolders, exchange.summarizeLog(), desiredNodes);
    if (result == ResumeResult.RESUMED) {
      context.metrics().countEvent("raft_resumed_by_operator");
    }
    return result;
  }

  void onEnvelope(int node, Envelope envelope) {
    if (envelope.message() instanceof StopNotice notice) {
      onStopNotice(node, notice);
      return;
    }
    if (envelope.message() instanceof StopReply reply && stopExchange != null) {
      stopExchange.onReply(node, reply, envelope.restartToken());
    }
    if (isSilent()) {
      return;
    }
    if (fence.detectRestart(node, envelope)) {
      election.onPeerRestart();
      Leadership current = getLeadership();
      if (current != null) {
        current.verifyMatches();
      }
    }
    sender.setRequestChallenge(envelope.challenge());
    if (envelope.message() instanceof Probe request) {
      StopRecord record =
          heldStopRecords.findRecord(node, request.nonce(), exchange.summarizeLog());
      if (acceptPeerProgress(request.progress())) {
        exchange.answerProbe(node, request, record);
      }
    } else if (envelope.message() instanceof ProbeReply reply) {
      onProbeReply(node, reply);
    } else if (probe.isProbing()) {
      probe.addTarget(node);
    } else if (!election.isFromDisconnectedLeader(node)) {
      onRaftMessage(node, envelope.message(), envelope.challenge());
      recordHealth(node, envelope.health());
    }
  }

  void onDisconnect(int node) {
    FollowerLink link = findLink(node);
    if (stopExchange != null) {
      stopExchange.removeNode(node);
    } else if (link != null) {
      link.onDisconnect();
    } else if (node == core.getLeaderNode()) {
      election.onLeaderDisconnect(desiredNodes);
    }
  }

  void onTick(long maxRetainedBytes) {
    if (stopExchange != null) {
      stopExchange.onTick();
    }
    if (isSilent()) {
      return;
    }
    updateCompleteness();
    Leadership current = getLeadership();
    long appliedIndex = applier.getAppliedIndex();
    long unneededIndex = current == null ? appliedIndex : current.findUnneededIndex();
    entries.trim(
        unneededIndex - context.settings().retainedEntryCount(), appliedIndex, maxRetainedBytes);
    if (current != null && current.hasQuorumContact(election.getVoteDelayTicks())) {
      election.onLeaderContact();
      current.onTick(desiredNodes, machine.performsHandover());
    } else if (current != null) {
      context.metrics().countEvent("raft_quorum_lost");
      election.dropLeader(desiredNodes);
    } else if (core.getLeaderNode() < 0) {
      if (probe.isProbing()) {
        // The first tick precedes the first poll, and its probe must describe the stored log.
        applier.applyEntries(core.getCommitIndex(), /* leaderTerm= */ 0);
      }
      exchange.sendProbesIfDue(desiredNodes);
      evaluateProbe();
    }
  }

  /** Applies entries, snapshots and leadership changes, and returns the next deadline. */
  long poll() {
    log.runDurableActions();
    if (isStopped) {
      return Actor.NO_DEADLINE;
    }
    applier.applyEntries(core.getCommitIndex(), core.isLeader() ? core.getTerm() : 0);
    if (followership.tryInstallSnapshot()) {
      updateCompleteness();
    }
    if (!probe.hasReachedMinLogPosition()) {
      boolean wasLogLost = probe.isLogLost();
      probe.onLogAdvanced(entries.getLastPosition());
      if (wasLogLost && probe.hasReachedMinLogPosition()) {
        log.writeLogLost(false);
      }
    }
    Leadership current = getLeadership();
    if (current != null) {
      current.poll();
    }
    return isSilent() ? Actor.NO_DEADLINE : election.poll(desiredNodes);
  }

  void beginCheckpoint() {
    LogSummary tombstone = exchange.getTombstone();
    if (tombstone != null) {
      log.writeTombstone(tombstone);
    }
    if (!isStopped) {
      log.writeLogLost(probe.isLogLost());
      writeStopHolders(stopHolders);
      log.writeTerm(core.getTerm(), core.getVotedNode());
      applier.beginCheckpoint();
    }
  }

  boolean tryFinishCheckpoint() {
    return isStopped || applier.tryFinishCheckpoint();
  }

  /** An empty replica is incomplete, so no report from before an install can hide its gap. */
  private void updateCompleteness() {
    health.setComplete(
        !entries.getLastPosition().equals(LogPosition.ORIGIN) && machine.isComplete());
  }

  private boolean isSilent() {
    return isStopped || followership.getLeaderConflict() != null || stopExchange != null;
  }

  /** Returns whether this replica takes part in Raft, and its log covers all its promises. */
  private boolean hasCurrentLog() {
    return !isSilent() && probe.hasReachedMinLogPosition();
  }

  private void writeStopHolders(List<Integer> holders) {
    if (!holders.isEmpty() || !stopHolders.isEmpty()) {
      stopHolders = holders;
      log.writeStopHolders(holders);
    }
  }

  private void onStopNotice(int node, StopNotice notice) {
    boolean canHold = hasCurrentLog();
    boolean isHeld =
        canHold
            && heldStopRecords.tryHoldRecord(
                node, notice, fence.getRestartToken(), exchange.summarizeLog());
    if (isHeld) {
      context.metrics().countEvent("raft_stop_record_held");
    }
    sender.send(node, new StopReply(notice.nonce(), canHold, isHeld));
  }

  private void onRaftMessage(int node, PeerMessage message, long challenge) {
    if (!(message instanceof VoteRequest || message instanceof StopReply)) {
      // A voter that receives nothing sends vote requests, and cannot answer the next start.
      heldStopRecords.onRaftMessage(node);
    }
    if (message instanceof Append append) {
      followership.onAppend(node, append);
    } else if (message instanceof AppendReply reply) {
      FollowerLink link = acceptReply(node, reply.term());
      if (link != null) {
        link.onAppendReply(reply);
      }
    } else if (message instanceof Heartbeat heartbeat) {
      followership.onHeartbeat(node, heartbeat);
    } else if (message instanceof HeartbeatReply reply) {
      FollowerLink link = acceptReply(node, reply.term());
      if (link != null) {
        link.onHeartbeatReply(reply);
      }
    } else if (message instanceof VoteRequest request) {
      if (node == core.getLeaderNode() && request.term() > core.getTerm()) {
        // The leader has stepped down.
        election.dropLeader(desiredNodes);
      }
      election.onVoteRequest(node, request);
    } else if (message instanceof VoteReply reply) {
      election.onVoteReply(node, reply, challenge == fence.getChallenge());
    } else if (message instanceof TimeoutNow request) {
      election.onTimeoutNow(request);
    } else if (message instanceof SnapshotTransfer transfer) {
      followership.onSnapshot(node, transfer);
    }
  }

  private void recordHealth(int node, Health reported) {
    FollowerLink link = findLink(node);
    if (link != null) {
      link.setHealth(reported);
    } else if (node == core.getLeaderNode()) {
      health.onLeaderHealth(reported);
    }
  }

  /**
   * Adopts a higher {@code term}, and returns the link to {@code node} if this replica leads it.
   */
  private @Nullable FollowerLink acceptReply(int node, int term) {
    if (term > core.getTerm()) {
      core.becomeFollower(term);
    }
    return term == core.getTerm() ? findLink(node) : null;
  }

  private void onProbeReply(int node, ProbeReply reply) {
    if (reply.nonce() != probe.getNonce() || !acceptPeerProgress(reply.progress())) {
      return;
    }
    probe.addReply(node, reply);
    evaluateProbe();
    if (core.getLeaderNode() >= 0 || applier.getAnnouncedTerm() != 0) {
      return;
    }
    // The sender may have the only log that can win, and need what these entries produce to open.
    core.acceptStoredCommit(reply.summary().term(), reply.storedCommit());
    LogSummary tombstone = exchange.detectRemoval(reply, desiredNodes);
    if (tombstone != null) {
      isStopped = true;
      log.writeTombstone(tombstone);
      log.writeReset();
      log.runWhenDurable(() -> isRemoved = true);
      context.metrics().countEvent("raft_replica_removed");
    }
  }

  private boolean acceptPeerProgress(byte[] progress) {
    return progress.length == 0 || machine.onPeerProgress(progress);
  }

  private void evaluateProbe() {
    if (exchange.isWaitingForPlacement()) {
      return;
    }
    boolean wasProbing = probe.isProbing();
    probe.evaluateReplies(exchange.summarizeLog(), desiredNodes);
    if (wasProbing && !probe.isProbing()) {
      writeStopHolders(List.of());
      core.becomeFollower(Math.max(core.getTerm(), probe.getSeenTerm()));
      if (probe.hasLeaderOfRestartedMajority(exchange.summarizeLog())) {
        // It would continue without the checks of a cold start, so end its term.
        context.metrics().countEvent("raft_leader_of_restarted_majority");
        core.becomeFollower(core.getTerm() + 1);
      }
      LogSummary tombstone = exchange.getTombstone();
      if (tombstone != null && probe.getLatestReplyPosition().isBefore(tombstone.position())) {
        // The log has restarted in a recovery, so only an entry of a later term reaches the minimum
        // position.
        core.becomeFollower(tombstone.position().term() + 1);
      }
      election.dropLeader(desiredNodes);
    }
  }

  private @Nullable Leadership getLeadership() {
    if (leadership != null && !leadership.isCurrent()) {
      leadership = null;
    }
    return leadership;
  }

  private @Nullable FollowerLink findLink(int node) {
    Leadership current = getLeadership();
    return current == null ? null : current.findLink(node);
  }

  private static List<Integer> validateNodes(int shard, List<Integer> nodes) {
    if (nodes.isEmpty() || Set.copyOf(nodes).size() != nodes.size()) {
      throw new IllegalArgumentException(
          "nodes " + nodes + " of shard " + shard + " must be distinct and not empty");
    }
    return List.copyOf(nodes);
  }

  private final class CoreListener implements RaftCore.Listener {
    @Override
    public void onTermChanged(int term, int votedNode) {
      log.writeTerm(term, votedNode);
      election.onTermChanged(term);
    }

    @Override
    public void onEntryAppended(Entry entry) {
      log.writeEntry(entry, core.getCommitIndex());
      if (core.isLeader()) {
        Leadership current = getLeadership();
        if (current == null) {
          current = new Leadership(context, core, entries, sender, log, applier, health);
          leadership = current;
        }
        current.onEntryWritten(entry);
      }
    }
  }
}
