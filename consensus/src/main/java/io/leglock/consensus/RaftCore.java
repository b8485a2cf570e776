package io.leglock.consensus;

import io.leglock.consensus.PeerMessage.Append;
import io.leglock.consensus.PeerMessage.AppendReply;
import io.microraft.QueryPolicy;
import io.microraft.RaftConfig;
import io.microraft.RaftEndpoint;
import io.microraft.RaftNode;
import io.microraft.RaftNodeStatus;
import io.microraft.RaftRole;
import io.microraft.impl.RaftNodeImpl;
import io.microraft.impl.state.FollowerState;
import io.microraft.impl.state.RaftState;
import io.microraft.impl.task.RaftNodeStatusAwareTask;
import io.microraft.model.log.LogEntry;
import io.microraft.model.message.AppendEntriesFailureResponse;
import io.microraft.model.message.AppendEntriesRequest;
import io.microraft.model.message.AppendEntriesSuccessResponse;
import io.microraft.model.message.InstallSnapshotRequest;
import io.microraft.model.message.RaftMessage;
import io.microraft.model.persistence.RaftTermPersistentState;
import java.lang.reflect.Method;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;

/**
 * MicroRaft as a synchronous state machine: its rules for votes, log matching, commitment,
 * membership entries and ReadIndex. This is the only class that uses {@code io.microraft.impl}.
 *
 * <p>MicroRaft logs and swallows exceptions from its tasks and callbacks. So tasks run without
 * their catch block, and callbacks only queue effects, which reach the listener after the task.
 */
final class RaftCore {
  static final int MAX_UNCOMMITTED_COUNT = 1024;
  static final int MAX_APPEND_COUNT = 512;

  /**
   * How often MicroRaft trims its own log. Below 20 it keeps one entry. Keeping more would move the
   * head of a restored log back over entries that it does not hold.
   */
  private static final int TRIM_INTERVAL_ENTRIES = 19;

  private static final RaftConfig CONFIG =
      RaftConfig.newBuilder()
          .setCommitCountToTakeSnapshot(TRIM_INTERVAL_ENTRIES)
          .setMaxPendingLogEntryCount(4 * MAX_UNCOMMITTED_COUNT)
          .setAppendEntriesRequestBatchSize(1)
          .setLeaderHeartbeatPeriodSecs(1)
          .setLeaderHeartbeatTimeoutSecs(1)
          .setTransferSnapshotsFromFollowersEnabled(false)
          .build();

  private static final Method TASK_BODY = findTaskBody();

  /** Receives MicroRaft's effects in order. */
  interface Listener {
    void onTermChanged(int term, int votedNode);

    void onEntryAppended(Entry entry);

    void sendMessage(int node, PeerMessage message);

    /** Requests an append that starts at the next index of {@code node}. */
    void requestAppend(int node, long readRound, long sequence);
  }

  /** A replica's state, with the {@code membership} at the {@code committed} position. */
  record InitialState(
      int term,
      int votedNode,
      LogPosition committed,
      Membership membership,
      List<Entry> uncommittedEntries) {}

  private final int shard;
  private final int localNode;
  private final Listener listener;
  private final ArrayDeque<Runnable> steps = new ArrayDeque<>();
  private RaftNodeImpl raft;
  private RaftState state;
  private boolean isRunning;

  RaftCore(int shard, int localNode, InitialState initial, Listener listener) {
    this.shard = shard;
    this.localNode = localNode;
    this.listener = listener;
    restore(initial);
  }

  /** Replaces the whole state, and becomes a follower with no known leader. */
  void restore(InitialState initial) {
    Ports ports = new Ports();
    raft =
        (RaftNodeImpl)
            RaftNode.newBuilder()
                .setGroupId(shard)
                .setRestoredState(MicroRaftModels.toRestoredState(localNode, initial))
                .setConfig(CONFIG)
                .setExecutor(ports)
                .setStore(ports)
                .setTransport(ports)
                .setStateMachine(ports)
                .setClock(
                    MicroRaftPorts.createExpiringClock(CONFIG.getLeaderHeartbeatTimeoutSecs()))
                .build();
    state = raft.state();
    CompletableFuture<?> started = raft.start();
    steps.removeFirst().run();
    started.join();
    // The start's only effects are pre-vote requests, and Election decides when to send those.
    steps.clear();
  }

  int getTerm() {
    return state.term();
  }

  int getVotedNode() {
    return MicroRaftModels.toNode(state.votedEndpoint());
  }

  int getLeaderNode() {
    return MicroRaftModels.toNode(state.leader());
  }

  long getCommitIndex() {
    return state.commitIndex();
  }

  boolean isLeader() {
    return state.role() == RaftRole.LEADER;
  }

  boolean isCandidate() {
    return state.role() == RaftRole.CANDIDATE;
  }

  boolean isVoter(int node) {
    return state.isVotingMember(MicroRaftModels.toEndpoint(node));
  }

  int getMajority() {
    return state.leaderElectionQuorumSize();
  }

  Membership getCommittedMembership() {
    return MicroRaftModels.toMembership(state.committedGroupMembers());
  }

  Membership getEffectiveMembership() {
    return MicroRaftModels.toMembership(state.effectiveGroupMembers());
  }

  boolean isChangingMembership() {
    return state.committedGroupMembers().getLogIndex()
        != state.effectiveGroupMembers().getLogIndex();
  }

  /** Returns false with 4, 6 or more voters, where MicroRaft commits on exactly half. */
  boolean hasMajorityQuorum() {
    return state.logReplicationQuorumSize() == getMajority();
  }

  long getMatchIndex(int node) {
    return getFollower(node).matchIndex();
  }

  long getNextIndex(int node) {
    return getFollower(node).nextIndex();
  }

  /** Continues at {@code nextIndex}, and assumes nothing about the log of {@code node}. */
  void setNextIndex(int node, long nextIndex) {
    getFollower(node).matchIndex(0);
    getFollower(node).nextIndex(nextIndex);
  }

  void becomeFollower(int term) {
    runStep(() -> state.toFollower(term));
  }

  void startPreVote() {
    becomeFollower(getTerm());
    if (getMajority() > 1) {
      runStep(raft::preCandidate);
    } else {
      // MicroRaft's own toSingletonLeader would commit the first entry before it is durable.
      runStep(state::toCandidate);
      runStep(raft::toLeader);
    }
  }

  void startElection() {
    runStep(() -> raft.toCandidate(false));
  }

  void handleMessage(int sender, PeerMessage message) {
    runStep(() -> raft.handle(MicroRaftModels.toRaftMessage(sender, message)));
  }

  /** Follows {@code leader}, and commits up to {@code committed} if the log has that entry. */
  void handleHeartbeat(int leader, int term, LogPosition committed) {
    if (term != getTerm() || leader != getLeaderNode() || committed.index() > getCommitIndex()) {
      handleMessage(leader, new Append(term, committed, List.of(), committed.index(), 0, 0, false));
    }
  }

  void handleAppendReply(int node, AppendReply reply) {
    if (!reply.isSuccess()) {
      setNextIndex(node, reply.index() + 1);
    }
    handleMessage(node, reply);
    // MicroRaft sends nothing after a reply that moves no index, even if entries are waiting.
    if (getMatchIndex(node) < state.log().lastLogOrSnapshotIndex()) {
      runStep(() -> raft.sendAppendEntriesRequest(MicroRaftModels.toEndpoint(node)));
    }
  }

  /** Gives up on the outstanding request to {@code node}, and sends one if there is a need. */
  void retransmit(int node) {
    getFollower(node).resetRequestBackoff();
    runStep(() -> raft.sendAppendEntriesRequest(MicroRaftModels.toEndpoint(node)));
  }

  /** Discards every acknowledgement, and asks the followers again. */
  void resetMatchIndexes() {
    for (RaftEndpoint member : state.remoteMembers()) {
      int node = MicroRaftModels.toNode(member);
      getFollower(node).matchIndex(0);
      retransmit(node);
    }
  }

  /**
   * Counts the leader's log, which is durable up to {@code index}, toward commitment.
   *
   * <p>Half of an even membership need not intersect a majority of the next smaller one. So there
   * the leader's copy is not counted, and acknowledgements wait for it instead, which makes a
   * majority. It does count up to the entry that commits the change into such a membership, for
   * which MicroRaft requires a majority.
   */
  void countOwnCopy(long index, long termStartIndex) {
    int voterCount = state.votingMemberCount();
    boolean isCounted =
        voterCount % 2 == 1
            || voterCount == 2
            || (isChangingMembership()
                && index <= Math.max(termStartIndex, state.effectiveGroupMembers().getLogIndex()));
    if (isCounted) {
      state.leaderState().flushedLogIndex(index);
      runStep(raft::tryAdvanceCommitIndex);
    }
  }

  void replicate(byte[] data) {
    appendOperation(data);
  }

  void changeMembership(Membership membership) {
    appendOperation(MicroRaftModels.toOperation(membership));
  }

  /** Starts a ReadIndex round, and returns a test of whether a quorum has confirmed it. */
  BooleanSupplier startReadRound() {
    CompletableFuture<?> result =
        raft.query(
            MicroRaftModels.NO_OPERATION,
            QueryPolicy.LINEARIZABLE,
            Optional.empty(),
            Optional.empty());
    runRequest(result);
    return () -> result.isDone() && !result.isCompletedExceptionally();
  }

  private void appendOperation(Object operation) {
    runRequest(raft.replicate(operation));
  }

  /** Runs a queued request whose preconditions the caller checked, so a refusal throws. */
  private void runRequest(CompletableFuture<?> result) {
    runStep(
        () -> {
          if (result.isCompletedExceptionally()) {
            result.join();
          }
        });
  }

  private FollowerState getFollower(int node) {
    return state.leaderState().getFollowerState(MicroRaftModels.toEndpoint(node));
  }

  private void runStep(Runnable step) {
    steps.add(step);
    if (isRunning) {
      return;
    }
    isRunning = true;
    while (!steps.isEmpty()) {
      steps.removeFirst().run();
    }
    isRunning = false;
    if (raft.getStatus() == RaftNodeStatus.TERMINATED) {
      throw new IllegalStateException("MicroRaft terminated the replica of shard " + shard);
    }
  }

  private void runTask(Runnable task) {
    if (!(task instanceof RaftNodeStatusAwareTask)) {
      task.run();
      return;
    }
    try {
      TASK_BODY.invoke(task);
    } catch (ReflectiveOperationException e) {
      throw new IllegalStateException(
          task.getClass().getSimpleName() + " failed in shard " + shard, e);
    }
  }

  private static Method findTaskBody() {
    try {
      Method method = RaftNodeStatusAwareTask.class.getDeclaredMethod("doRun");
      method.setAccessible(true);
      return method;
    } catch (NoSuchMethodException e) {
      throw new LinkageError("expected RaftNodeStatusAwareTask.doRun, as in MicroRaft 0.9", e);
    }
  }

  private void forwardMessage(int node, RaftMessage message) {
    if (message instanceof AppendEntriesRequest request) {
      forwardRequest(
          node, request.getQuerySequenceNumber(), request.getFlowControlSequenceNumber());
    } else if (message instanceof InstallSnapshotRequest request) {
      // MicroRaft has trimmed these entries, but the EntryBuffer usually still has them.
      forwardRequest(
          node, request.getQuerySequenceNumber(), request.getFlowControlSequenceNumber());
    } else if (message instanceof AppendEntriesSuccessResponse reply) {
      forwardReply(
          node,
          new AppendReply(
              reply.getTerm(),
              true,
              reply.getLastLogIndex(),
              reply.getQuerySequenceNumber(),
              reply.getFlowControlSequenceNumber()));
    } else if (message instanceof AppendEntriesFailureResponse reply) {
      long lastIndex = state.log().lastLogOrSnapshotIndex();
      long index = reply.getExpectedNextIndex() - 1 > lastIndex ? lastIndex : getCommitIndex();
      forwardReply(
          node,
          new AppendReply(
              reply.getTerm(),
              false,
              index,
              reply.getQuerySequenceNumber(),
              reply.getFlowControlSequenceNumber()));
    } else {
      listener.sendMessage(node, MicroRaftModels.toElectionMessage(message));
    }
  }

  /** Drops a request with {@code sequence} 0, which carries only the commit index. */
  private void forwardRequest(int node, long readRound, long sequence) {
    if (sequence != 0) {
      listener.requestAppend(node, readRound, sequence);
    }
  }

  private void forwardReply(int node, AppendReply reply) {
    if (reply.sequence() != 0) {
      listener.sendMessage(node, reply);
    }
  }

  private final class Ports extends MicroRaftPorts {
    @Override
    public void execute(Runnable task) {
      steps.add(() -> runTask(task));
    }

    @Override
    public void send(RaftEndpoint target, RaftMessage message) {
      steps.add(() -> forwardMessage(MicroRaftModels.toNode(target), message));
    }

    @Override
    public void persistAndFlushTerm(RaftTermPersistentState term) {
      steps.add(
          () -> listener.onTermChanged(term.getTerm(), MicroRaftModels.toNode(term.getVotedFor())));
    }

    @Override
    public void persistLogEntries(List<LogEntry> logEntries) {
      for (LogEntry entry : logEntries) {
        steps.add(() -> listener.onEntryAppended(MicroRaftModels.toEntry(entry)));
      }
    }
  }
}
