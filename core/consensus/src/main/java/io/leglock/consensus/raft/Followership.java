package io.leglock.consensus.raft;

import io.leglock.consensus.log.EntryBuffer;
import io.leglock.consensus.log.LogPosition;
import io.leglock.consensus.log.LogSummary;
import io.leglock.consensus.log.Membership;
import io.leglock.consensus.log.ShardLog;
import io.leglock.consensus.raft.PeerMessage.Append;
import io.leglock.consensus.raft.PeerMessage.AppendReply;
import io.leglock.consensus.raft.PeerMessage.Heartbeat;
import io.leglock.consensus.raft.PeerMessage.HeartbeatReply;
import io.leglock.consensus.raft.PeerMessage.SnapshotTransfer;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Handles a leader's entries, heartbeats and snapshots at a replica, in every term. */
final class Followership {
  private final ConsensusContext context;
  private final RaftCore core;
  private final EntryBuffer entries;
  private final PeerSender sender;
  private final ShardLog log;
  private final Applier applier;
  private final Election election;
  private @Nullable SnapshotTransfer incomingSnapshot;

  /** That of the last snapshot received, which outlasts the sender's leadership. */
  private @Nullable Membership offeredMembership;

  private @Nullable String leaderConflict;

  Followership(
      ConsensusContext context,
      RaftCore core,
      EntryBuffer entries,
      PeerSender sender,
      ShardLog log,
      Applier applier,
      Election election) {
    this.context = context;
    this.core = core;
    this.entries = entries;
    this.sender = sender;
    this.log = log;
    this.applier = applier;
    this.election = election;
  }

  /** Describes a leader that only a rollback allows. The replica is silent until a restart. */
  @Nullable String getLeaderConflict() {
    return leaderConflict;
  }

  boolean isInstallingSnapshot() {
    return incomingSnapshot != null;
  }

  /** Returns the voters of {@code own}, or those of a later snapshot that a leader has sent. */
  Set<Integer> listKnownVoters(LogSummary own) {
    return offeredMembership != null && offeredMembership.index() > own.effective().index()
        ? Set.copyOf(offeredMembership.voters())
        : own.listVoters();
  }

  void onAppend(int node, Append append) {
    if (!followLeader(node, append.term())
        || log.isBacklogged()
        || (incomingSnapshot != null && incomingSnapshot.term() == append.term())) {
      return;
    }
    if (core.contradictsCommit(append)) {
      recordLeaderConflict(WaitReasons.describeLostCommit(node, append.term()));
      return;
    }
    boolean isAccepted = core.acceptEntries(append);
    long index = isAccepted ? append.getLastIndex() : findRetryIndex(append.previous());
    sender.send(node, new AppendReply(core.getTerm(), isAccepted, index, append.sequence()));
  }

  void onHeartbeat(int node, Heartbeat heartbeat) {
    if (followLeader(node, heartbeat.term())) {
      core.acceptCommit(heartbeat.committed());
      boolean isBusy = incomingSnapshot != null || log.hasDeferredActions();
      sender.send(node, new HeartbeatReply(core.getTerm(), heartbeat.sequence(), isBusy));
    }
  }

  void onSnapshot(int node, SnapshotTransfer transfer) {
    if (followLeader(node, transfer.term())) {
      // If the log has the snapshot's last entry, this commits it and no install is needed.
      core.acceptCommit(transfer.image().position());
      incomingSnapshot = transfer;
      offeredMembership = transfer.image().membership();
    }
  }

  /** Returns true if it has installed the incoming snapshot. It discards an outdated one. */
  boolean tryInstallSnapshot() {
    SnapshotTransfer transfer = incomingSnapshot;
    if (transfer == null) {
      return false;
    }
    int leaderNode = core.getLeaderNode();
    LogPosition position = transfer.image().position();
    if (transfer.term() != core.getTerm()
        || leaderNode < 0
        || position.index() <= core.getCommitIndex()) {
      incomingSnapshot = null;
    } else if (applier.tryInstallSnapshot(transfer.image(), leaderNode)) {
      incomingSnapshot = null;
      core.onSnapshotInstalled(transfer.image());
      context.metrics().countEvent("raft_snapshot_installed");
      return true;
    }
    return false;
  }

  void discardSnapshot() {
    incomingSnapshot = null;
  }

  /**
   * Returns the index after which the leader should continue, as the log lacks {@code previous}.
   */
  private long findRetryIndex(LogPosition previous) {
    return previous.index() > entries.getLastIndex()
        ? entries.getLastIndex()
        : core.getCommitIndex();
  }

  /** Follows {@code node}, or returns false if {@code term} has ended or has another leader. */
  private boolean followLeader(int node, int term) {
    if (core.hasOtherLeader(node, term)) {
      recordLeaderConflict(WaitReasons.describeTwoLeaders(core.getLeaderNode(), node, term));
      return false;
    }
    if (!core.followLeader(node, term)) {
      sender.send(node, new HeartbeatReply(core.getTerm(), 0, true));
      return false;
    }
    election.onLeaderContact();
    return true;
  }

  private void recordLeaderConflict(String description) {
    leaderConflict = description;
    context.metrics().countEvent("raft_leader_conflict");
    core.becomeFollower(core.getTerm());
  }
}
