package io.leglock.consensus.raft;

import io.leglock.consensus.ReplicatedStateMachine;
import io.leglock.consensus.log.EntryBuffer;
import io.leglock.consensus.log.LogPosition;
import io.leglock.consensus.log.ShardLog;
import io.leglock.consensus.raft.PeerMessage.HeartbeatReply;
import io.leglock.consensus.raft.PeerMessage.TimeoutNow;
import io.leglock.consensus.raft.PeerMessage.VoteReply;
import io.leglock.consensus.raft.PeerMessage.VoteRequest;
import io.leglock.protocol.actor.Actor;
import java.util.ArrayList;
import java.util.List;
import org.agrona.collections.IntHashSet;
import org.jspecify.annotations.Nullable;

/**
 * Decides when a replica gives up on its leader, when it campaigns, and which votes it considers.
 */
final class Election {
  private static final long DISCONNECT_DRAIN_NS = 5_000_000;
  private static final long RANK_DELAY_NS = 10_000_000;
  private static final long PRE_VOTE_RETRY_NS = 15_000_000;
  private static final long VOTE_TIMEOUT_NS = 60_000_000;
  private static final int PRE_VOTES_PER_DOUBLING = 8;
  private static final int MAX_PRE_VOTE_DOUBLINGS = 3;
  private static final int MAX_VOTE_DOUBLINGS = 5;

  private record PreVote(int candidate, VoteRequest request) {}

  private final ConsensusContext context;
  private final LaneClock clock;
  private final RaftCore core;
  private final RestartProbe probe;
  private final EntryBuffer entries;
  private final PeerSender sender;
  private final ReplicatedStateMachine machine;
  private final ShardLog log;
  private final ReplicaHealth health;
  private final IntHashSet preVotes = new IntHashSet();

  /** The voters of this replica's last election that were past their cold start. */
  private final IntHashSet continuousVoters = new IntHashSet();

  private long leaderContactRunningNs;
  private long campaignDeadlineNs;
  private int preVoteCount;
  private int leaderlessTermCount;
  private int lastTerm;
  private boolean isPreVoting;
  private int disconnectedNode = -1;
  private long disconnectNs;
  private long electionStartTick;
  private long voteDelayTicks;

  /** A pre-vote from a replica that lost the leader before this one did. */
  private @Nullable PreVote earlyPreVote;

  Election(
      ConsensusContext context,
      RaftCore core,
      RestartProbe probe,
      EntryBuffer entries,
      PeerSender sender,
      ShardLog log,
      ReplicaHealth health,
      ReplicatedStateMachine machine) {
    this.context = context;
    this.clock = context.clock();
    this.core = core;
    this.probe = probe;
    this.entries = entries;
    this.sender = sender;
    this.machine = machine;
    this.log = log;
    this.health = health;
  }

  void onLeaderContact() {
    leaderContactRunningNs = clock.getRunningNs();
    earlyPreVote = null;
    preVoteCount = 0;
    leaderlessTermCount = 0;
    isPreVoting = false;
  }

  void onLeaderDisconnect(List<Integer> desiredNodes) {
    context.metrics().countEvent("raft_leader_disconnected");
    disconnectedNode = core.getLeaderNode();
    disconnectNs = clock.getNowNs();
    dropLeader(desiredNodes);
  }

  /**
   * Detects a message that its sender's disconnection overtook, which would restore a dead leader.
   */
  boolean isFromDisconnectedLeader(int node) {
    return node == disconnectedNode && clock.getNowNs() - disconnectNs < DISCONNECT_DRAIN_NS;
  }

  /**
   * Forgets the leader, and schedules a campaign in the order of {@code desiredNodes}. An
   * ineligible replica, such as one that is warming up, comes last.
   */
  void dropLeader(List<Integer> desiredNodes) {
    List<Integer> successors = new ArrayList<>(desiredNodes);
    successors.remove(Integer.valueOf(core.getLeaderNode()));
    int rank = successors.indexOf(context.getNode());
    boolean isLast = rank < 0 || !health.isEligible();
    campaignDeadlineNs = clock.getNowNs() + (isLast ? successors.size() : rank) * RANK_DELAY_NS;
    core.becomeFollower(core.getTerm());
    PreVote pending = earlyPreVote;
    earlyPreVote = null;
    if (pending != null) {
      onVoteRequest(pending.candidate(), pending.request());
    }
  }

  /** Gives the election of a new term time for two syncs, and more after each one that failed. */
  void onTermChanged(int term) {
    if (term != lastTerm) {
      lastTerm = term;
      isPreVoting = false;
      postponeCampaign(VOTE_TIMEOUT_NS << Math.min(leaderlessTermCount++, MAX_VOTE_DOUBLINGS));
    }
  }

  /**
   * Drops a silent leader and starts a pre-vote if either is due, and returns the next deadline.
   */
  long poll(List<Integer> desiredNodes) {
    if (core.getLeaderNode() >= 0 && !core.isLeader()) {
      long silenceNs = clock.getRunningNs() - leaderContactRunningNs;
      long remainingNs = clock.getTimeoutTicks() * LaneClock.TICK_NS - silenceNs;
      if (remainingNs > 0) {
        return clock.getNowNs() + remainingNs;
      }
      context.metrics().countEvent("raft_leader_timeout");
      clock.recordSuspicion(core.getLeaderNode());
      dropLeader(desiredNodes);
    }
    // With a stalled disk this replica would collect votes, and never be able to count its own.
    if (core.isLeader() || !canCampaign() || !log.isDurable()) {
      return Actor.NO_DEADLINE;
    }
    if (clock.getNowNs() >= campaignDeadlineNs) {
      postponeCampaign(
          PRE_VOTE_RETRY_NS
              << Math.min(preVoteCount++ / PRE_VOTES_PER_DOUBLING, MAX_PRE_VOTE_DOUBLINGS));
      isPreVoting = true;
      core.becomeFollower(core.getTerm());
      preVotes.clear();
      requestVotes(core.getTerm() + 1, /* isPreVote= */ true);
      countPreVote(context.getNode());
    }
    return campaignDeadlineNs;
  }

  void onVoteRequest(int candidate, VoteRequest request) {
    if (request.isPreVote() && request.term() <= core.getTerm()) {
      // Otherwise the best log could keep a stale term, and never get a pre-vote.
      sender.send(candidate, new HeartbeatReply(core.getTerm(), 0, true));
      return;
    }
    if (request.isPreVote() && core.getLeaderNode() >= 0) {
      earlyPreVote = new PreVote(candidate, request);
      return;
    }
    LogPosition last = entries.getLastPosition();
    if (!probe.permitsVote(request) || !core.isUpToDate(request.last())) {
      context
          .metrics()
          .countEvent(probe.hasReachedMinLogPosition() ? "raft_vote_refused" : "raft_vote_fenced");
      if (request.isPreVote() && preVoteCount == 0 && leaderlessTermCount == 0) {
        // A replica of a better rank cannot get this vote, so there is nothing to wait for.
        campaignDeadlineNs = clock.getNowNs();
      }
      return;
    }
    if (request.isPreVote()) {
      // Of two concurrent pre-votes only one continues, which avoids a split vote.
      isPreVoting &= last.equals(request.last()) && context.getNode() < candidate;
    }
    if (request.isPreVote() || core.grantVote(candidate, request)) {
      sender.send(
          candidate, new VoteReply(request.term(), request.isPreVote(), machine.isPastColdStart()));
    }
  }

  void onVoteReply(int voter, VoteReply reply, boolean isCurrentChallenge) {
    if (reply.isPreVote() && isPreVoting && reply.term() == core.getTerm() + 1) {
      countPreVote(voter);
    } else if (!reply.isPreVote() && isCurrentChallenge) {
      if (reply.isPastColdStart() && reply.term() == core.getTerm()) {
        continuousVoters.add(voter);
      }
      if (core.isCandidate()) {
        voteDelayTicks = clock.getTick() - electionStartTick;
      }
      core.countVote(voter, reply.term());
    }
  }

  void onTimeoutNow(TimeoutNow request) {
    if (request.term() == core.getTerm()
        && request.last().equals(entries.getLastPosition())
        && canCampaign()) {
      startElection();
    }
  }

  /** Asks again for the votes received so far, since a voter may have forgotten its vote. */
  void onPeerRestart() {
    if (core.isCandidate()) {
      context.metrics().countEvent("raft_votes_discarded");
      core.forgetVotes();
      requestVotes(core.getTerm(), /* isPreVote= */ false);
    }
  }

  /** Returns how long the last counted vote took, which includes a round trip to its voter. */
  long getVoteDelayTicks() {
    return voteDelayTicks;
  }

  boolean hasContinuousMajority() {
    return core.hasQuorum(continuousVoters::contains);
  }

  private void countPreVote(int voter) {
    preVotes.add(voter);
    if (core.hasQuorum(preVotes::contains)) {
      startElection();
    }
  }

  private void startElection() {
    electionStartTick = clock.getTick();
    continuousVoters.clear();
    if (machine.isPastColdStart()) {
      continuousVoters.add(context.getNode());
    }
    core.becomeCandidate();
    int term = core.getTerm();
    requestVotes(term, /* isPreVote= */ false);
    log.runWhenDurable(() -> core.countVote(context.getNode(), term));
  }

  private void requestVotes(int term, boolean isPreVote) {
    for (int voter : core.getEffectiveMembership().voters()) {
      if (voter != context.getNode()) {
        sender.send(voter, new VoteRequest(term, entries.getLastPosition(), isPreVote));
      }
    }
  }

  private boolean canCampaign() {
    return probe.hasReachedMinLogPosition() && core.mayLead() && machine.canLead();
  }

  private void postponeCampaign(long minDelayNs) {
    campaignDeadlineNs = clock.getNowNs() + minDelayNs + context.random().nextLong(minDelayNs);
  }
}
