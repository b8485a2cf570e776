package io.leglock.consensus.raft;

import io.leglock.consensus.ReplicatedStateMachine;
import io.leglock.consensus.log.EntryBuffer;
import io.leglock.consensus.log.LogPosition;
import io.leglock.consensus.log.LogSummary;
import io.leglock.consensus.raft.PeerMessage.Probe;
import io.leglock.consensus.raft.PeerMessage.ProbeReply;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Sends and answers probes. A replica probes whenever it has no leader: for {@link RestartProbe},
 * and to learn that it was removed, since a leader sends nothing to a former member.
 */
final class ProbeExchange {
  private static final int RESTART_INTERVAL_TICKS = 2;
  private static final int LEADERLESS_INTERVAL_TICKS = 8;

  private final ConsensusContext context;
  private final RaftCore core;
  private final RestartProbe probe;
  private final EntryBuffer entries;
  private final PeerSender sender;
  private final ReplicatedStateMachine machine;
  private @Nullable LogSummary tombstone;
  private long nextProbeTick;

  ProbeExchange(
      ConsensusContext context,
      RaftCore core,
      RestartProbe probe,
      EntryBuffer entries,
      PeerSender sender,
      ReplicatedStateMachine machine,
      @Nullable LogSummary tombstone) {
    this.context = context;
    this.core = core;
    this.probe = probe;
    this.entries = entries;
    this.sender = sender;
    this.machine = machine;
    this.tombstone = tombstone;
  }

  /** Returns the group's state at this node's last removal, which prevents a second bootstrap. */
  @Nullable LogSummary getTombstone() {
    return tombstone;
  }

  /** On the old disk of a former sole voter, neither the log nor the config names a successor. */
  boolean isWaitingForPlacement() {
    return probe.isProbing()
        && !machine.hasCurrentPlacement()
        && summarizeLog().listVoters().equals(Set.of(context.getNode()));
  }

  void sendProbesIfDue(List<Integer> desiredNodes) {
    long tick = context.clock().getTick();
    if (tick >= nextProbeTick) {
      nextProbeTick =
          tick + (probe.isProbing() ? RESTART_INTERVAL_TICKS : LEADERLESS_INTERVAL_TICKS);
      for (int node : probe.takeTargets(summarizeLog(), desiredNodes)) {
        sender.send(node, new Probe(probe.getNonce(), machine.encodeProgress()));
      }
    }
  }

  void answerProbe(int node, Probe request, @Nullable StopRecord stopRecord) {
    LogPosition leaderCommit = core.isLeader() ? entries.getPosition(core.getCommitIndex()) : null;
    sender.send(
        node,
        new ProbeReply(
            request.nonce(),
            summarizeLog(),
            probe.hasReachedMinLogPosition(),
            probe.isLogLost(),
            machine.isPastColdStart(),
            leaderCommit,
            LogPosition.ORIGIN,
            stopRecord,
            machine.encodeProgress()));
  }

  /**
   * Sets and returns a tombstone if both {@code desiredNodes} and a current leader's {@code reply}
   * exclude this node.
   */
  @Nullable LogSummary detectRemoval(ProbeReply reply, List<Integer> desiredNodes) {
    int node = context.getNode();
    LogSummary leader = reply.summary();
    if (reply.leaderCommit() == null
        || desiredNodes.contains(node)
        || leader.committed().contains(node)
        || leader.effective().contains(node)
        || (tombstone != null && reply.leaderCommit().isBefore(tombstone.position()))
        || leader.position().isBefore(summarizeLog().position())) {
      return null;
    }
    int term = Math.max(leader.term(), summarizeLog().term());
    tombstone = new LogSummary(term, reply.leaderCommit(), leader.committed(), leader.committed());
    return tombstone;
  }

  LogSummary summarizeLog() {
    LogPosition last = entries.getLastPosition();
    return new LogSummary(
            core.getTerm(), last, core.getCommittedMembership(), core.getEffectiveMembership())
        .includeTombstone(tombstone);
  }
}
