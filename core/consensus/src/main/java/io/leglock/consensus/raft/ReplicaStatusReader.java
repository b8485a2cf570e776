package io.leglock.consensus.raft;

import io.leglock.protocol.cluster.ShardStatus;
import io.leglock.protocol.cluster.ShardStop;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Describes a replica to operators: its position, why it waits, and any loss of data. */
record ReplicaStatusReader(
    int shard,
    int node,
    RaftCore core,
    Applier applier,
    RestartProbe probe,
    ProbeExchange exchange,
    Followership followership) {
  ShardStatus readStatus(List<Integer> desiredNodes) {
    ShardStatus status =
        new ShardStatus(
                shard,
                node,
                core.getLeaderNode(),
                core.getTerm(),
                applier.getAppliedIndex(),
                core.getCommittedMembership().voters(),
                findWaitReason(desiredNodes),
                /* unverifiedVenues= */ List.of(),
                /* stop= */ null,
                List.of())
            .withLatestMembers(core.getEffectiveMembership().listMembers());
    String dataLoss = findDataLoss(desiredNodes);
    return dataLoss == null
        ? status
        : status.withStop(new ShardStop(ShardStop.Cause.DATA_LOST, dataLoss));
  }

  private @Nullable String findDataLoss(List<Integer> desiredNodes) {
    String leaderConflict = followership.getLeaderConflict();
    if (leaderConflict != null || probe.hasReachedMinLogPosition() || core.getLeaderNode() >= 0) {
      return leaderConflict;
    }
    // A reply can show the loss after earlier replies, from old disks, have given a minimum
    // position.
    Set<Integer> lostNodes = probe.findUnrecoverableNodes(exchange.summarizeLog(), desiredNodes);
    return lostNodes.isEmpty() ? null : WaitReasons.describeLostLogs(lostNodes);
  }

  private @Nullable String findWaitReason(List<Integer> desiredNodes) {
    if (exchange.isWaitingForPlacement()) {
      return WaitReasons.CONFIRMING_PLACEMENT;
    }
    if (probe.hasEmptiedMajority(exchange.summarizeLog())) {
      return WaitReasons.EMPTIED_MAJORITY;
    }
    if (probe.isProbing()) {
      return WaitReasons.describeProbe(
          probe.findMissingNodes(exchange.summarizeLog(), desiredNodes));
    } else if (!core.isVoter(node)) {
      return WaitReasons.NOT_A_VOTER;
    } else if (core.getLeaderNode() < 0) {
      return WaitReasons.describeNoLeader(core.getEffectiveMembership());
    }
    return probe.hasReachedMinLogPosition() && !followership.isInstallingSnapshot()
        ? null
        : WaitReasons.CATCHING_UP;
  }
}
