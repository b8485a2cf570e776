package io.leglock.consensus.raft;

import static org.assertj.core.api.Assertions.assertThat;

import io.leglock.consensus.ResumeResult;
import io.leglock.consensus.Resumption;
import io.leglock.consensus.log.LogPosition;
import io.leglock.consensus.log.LogSummary;
import io.leglock.consensus.log.Membership;
import io.leglock.consensus.raft.PeerMessage.Probe;
import io.leglock.consensus.raft.PeerMessage.StopNotice;
import io.leglock.consensus.raft.PeerMessage.VoteRequest;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A restart while a minority of the voters is dead. */
class CleanStopTest {
  private static final int STOP_MS = 160;

  enum DiskState {
    CURRENT,
    OLD,
    EMPTY
  }

  private SimulatedCluster cluster;
  private List<Integer> nodes;

  @ParameterizedTest
  @CsvSource({
    "3,0,CURRENT",
    "3,0,OLD",
    "3,0,EMPTY",
    "3,1,CURRENT",
    "3,1,OLD",
    "3,1,EMPTY",
    "5,0,CURRENT",
    "5,0,OLD",
    "5,1,CURRENT",
    "5,1,EMPTY"
  })
  void resumesAfterEachCleanStop(int replicaCount, int rank, DiskState diskState) {
    startShard(replicaCount, replicaCount);
    nodes.subList(replicaCount / 2 + 1, replicaCount).forEach(node -> cluster.getNode(node).kill());
    SimulatedNode.Disk oldDisk = getNode(rank).getDisk().copy();
    for (int round = 0; round < 3; round++) {
      cluster.runFor(300);
      getNode(rank).stopCleanly(STOP_MS);
      cluster.runFor(500);
      if (diskState == DiskState.OLD) {
        getNode(rank).replaceDisk(oldDisk);
      } else if (diskState == DiskState.EMPTY) {
        getNode(rank).eraseDisk();
      }
      getNode(rank).start();

      assertThat(awaitCommits()).isLessThan(1_000);
    }
  }

  @Test
  void oldDiskWaitsForTheEntriesThatOnlyTheDeadNodeHas() {
    startShard(3, 3);
    SimulatedNode.Disk oldDisk = getNode(1).getDisk().copy();
    cluster.isolateNodes(List.of(nodes.get(2)));
    awaitCommits();
    getNode(0).kill();
    cluster.setFilter((sender, receiver, message) -> message instanceof VoteRequest);
    getNode(1).stopCleanly(STOP_MS);
    cluster.healPartition();
    getNode(1).replaceDisk(oldDisk);
    getNode(1).start();

    assertThat(cluster.getEventCount("raft_stop_record_held")).isPositive();
    cluster.assertNoProgress();
    cluster.startAll();
    cluster.awaitConvergence();
  }

  @ParameterizedTest
  @CsvSource({"3,2", "5,2", "5,3"})
  void copyOfTheStoppedDiskCannotUseTheRecordAgain(int replicaCount, int missedRank) {
    startShard(replicaCount, replicaCount);
    separateHolders();
    getNode(1).stopCleanly(STOP_MS);
    SimulatedNode.Disk stoppedDisk = getNode(1).getDisk().copy();
    if (replicaCount == 5) {
      // Of five voters, a start can miss one.
      cluster.isolateNodes(List.of(nodes.get(missedRank)));
    }
    getNode(1).start();
    cluster.runFor(300);

    assertThatDiskCannotStart(stoppedDisk, nodes.get(missedRank));
  }

  @Test
  void noRecordIsLeftWhileEveryVoterRuns() {
    startShard(3, 3);
    getNode(1).stopCleanly(STOP_MS);

    assertThat(cluster.getEventCount("raft_stop_record_held")).isZero();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 2})
  void oldDiskCannotStartWithThePartitionedNodeThatAResumeSkipped(int skippedRank) {
    startShard(3, 3);
    getNode(1).stopCleanly(STOP_MS);
    SimulatedNode.Disk stoppedDisk = getNode(1).getDisk().copy();
    cluster.isolateNodes(List.of(nodes.get(skippedRank)));
    getNode(1).start();
    cluster.runFor(300);

    assertThat(getNode(1).resumeWithout(Set.of(nodes.get(skippedRank)), false))
        .isEqualTo(ResumeResult.RESUMED);
    assertThatDiskCannotStart(stoppedDisk, nodes.get(skippedRank));
  }

  @Test
  void resumeWithoutTheHolderNeedsItsExitConfirmed() {
    stopAndStartWithoutHolder();
    // The holders outlast a start that has not reached them, and its checkpoints.
    cluster.runFor(1_000);
    getNode(1).kill();
    getNode(1).start();
    cluster.runFor(300);

    assertThat(getNode(1).resumeWithout(Set.of(nodes.get(2)), false))
        .isEqualTo(ResumeResult.STOP_RECORD_HELD);
    cluster.assertNoProgress();
    getNode(2).kill();
    resumeWithConfirmedExit();
  }

  @Test
  void spentRecordNeedsNoConfirmation() {
    stopAndStartWithoutHolder();
    cluster.healPartition();
    cluster.awaitConvergence();
    getNode(2).kill();
    getNode(1).kill();
    getNode(1).start();
    cluster.runFor(300);

    assertThat(getNode(1).resumeWithout(Set.of(nodes.get(2)), false))
        .isEqualTo(ResumeResult.RESUMED);
  }

  @Test
  void holderThatReconnectsAfterAFalseConfirmationDropsTheRecord() {
    SimulatedNode.Disk stoppedDisk = stopAndStartWithoutHolder();
    resumeWithConfirmedExit();
    cluster.healPartition();
    cluster.awaitConvergence();

    assertThatDiskCannotStart(stoppedDisk, nodes.get(2));
  }

  /** Node 2 gets node 1's record and is then partitioned. Returns node 1's disk at its stop. */
  private SimulatedNode.Disk stopAndStartWithoutHolder() {
    startShard(3, 3);
    cluster.isolateNodes(List.of(nodes.get(0)));
    getNode(1).stopCleanly(STOP_MS);
    assertThat(cluster.getEventCount("raft_stop_record_held")).isOne();
    SimulatedNode.Disk stoppedDisk = getNode(1).getDisk().copy();
    cluster.healPartition();
    cluster.isolateNodes(List.of(nodes.get(2)));
    getNode(1).start();
    cluster.runFor(300);
    return stoppedDisk;
  }

  private void resumeWithConfirmedExit() {
    assertThat(getNode(1).resumeWithout(new Resumption(Set.of(nodes.get(2)), false, true)))
        .isEqualTo(ResumeResult.RESUMED);
    awaitCommits();
  }

  @Test
  void holderRejectsARecordThatTheNextStartHasOvertaken() {
    startShard(3, 3);
    separateHolders();
    cluster.holdMessages(
        (sender, receiver, message) ->
            message instanceof StopNotice notice && notice.record() != null);
    getNode(1).stopCleanly(STOP_MS);
    SimulatedNode.Disk stoppedDisk = getNode(1).getDisk().copy();
    getNode(1).start();
    awaitCommits();
    cluster.releaseMessages();

    assertThatDiskCannotStart(stoppedDisk, nodes.get(2));
  }

  @Test
  void stoppedReplicaAcknowledgesNothing() {
    startShard(3, 3);
    getNode(2).kill();
    getNode(1).deliverEvent(RaftReplicaHost::beginStop);
    cluster.runFor(STOP_MS);

    cluster.assertNoProgress();
  }

  @Test
  void replicaThatHasNotCaughtUpLeavesNoRecord() {
    startShard(3, 3);
    getNode(2).kill();
    getNode(1).kill();
    getNode(1).start();
    cluster.runFor(300);
    getNode(1).stopCleanly(STOP_MS);
    getNode(1).start();

    cluster.assertNoProgress();
  }

  @Test
  void holderDropsTheRecordAtAMembershipEntry() {
    Membership membership = Membership.createInitial(List.of(0, 1, 2, 3));
    LogSummary stopped = new LogSummary(1, LogPosition.ORIGIN, membership, membership);
    // The two holders alone can commit the stopped node's removal.
    LogSummary changed =
        new LogSummary(
            1, LogPosition.ORIGIN, membership, Membership.createInitial(List.of(0, 2, 3)));
    HeldStopRecords records = new HeldStopRecords();
    StopNotice notice = new StopNotice(7, 9, new StopRecord(7, stopped, List.of(0, 2)));

    assertThat(records.tryHoldRecord(1, notice, 9, stopped)).isTrue();
    assertThat(records.findRecord(1, 8, changed)).isNull();
  }

  @Test
  void operatorEndsTheStallAfterACrash() {
    startShard(3, 3);
    getNode(2).kill();
    getNode(1).kill();
    getNode(1).start();
    cluster.assertNoProgress();

    assertThat(getNode(0).resumeWithout(Set.of(nodes.get(2)), false))
        .isEqualTo(ResumeResult.NOT_WAITING);
    assertThat(getNode(1).resumeWithout(Set.of(nodes.get(0)), false))
        .isEqualTo(ResumeResult.WAITS_FOR_OTHER_NODES);
    cluster.assertNoProgress();
    assertThat(getNode(1).resumeWithout(Set.of(nodes.get(2)), false))
        .isEqualTo(ResumeResult.RESUMED);
    awaitCommits();
    cluster.startAll();
    cluster.awaitConvergence();
  }

  @Test
  void operatorCannotStartAMinority() {
    startShard(3, 3);
    cluster.getNodes().forEach(SimulatedNode::kill);
    getNode(1).start();
    cluster.runFor(300);

    assertThat(getNode(1).resumeWithout(Set.of(nodes.get(0), nodes.get(2)), true))
        .isEqualTo(ResumeResult.NO_MAJORITY);
  }

  @Test
  void operatorMustAcceptAnEmptyDiskExplicitly() {
    startShard(3, 3);
    getNode(2).kill();
    getNode(1).kill();
    getNode(1).eraseDisk();
    getNode(1).start();
    cluster.runFor(300);

    assertThat(getNode(1).resumeWithout(Set.of(nodes.get(2)), false))
        .isEqualTo(ResumeResult.LOG_LOST);
    cluster.assertNoProgress();
    assertThat(getNode(1).resumeWithout(Set.of(nodes.get(2)), true))
        .isEqualTo(ResumeResult.RESUMED);
    awaitCommits();
  }

  /**
   * Commits entries on a majority that includes node 1 and not {@code laggingNode}, kills that
   * majority, and restarts node 1 on {@code disk}.
   */
  private void assertThatDiskCannotStart(SimulatedNode.Disk disk, int laggingNode) {
    List<Integer> laggingNodes =
        Stream.concat(Stream.of(laggingNode), nodes.subList(2, nodes.size()).stream())
            .distinct()
            .limit(nodes.size() / 2)
            .toList();
    cluster.isolateNodes(laggingNodes);
    awaitCommits();
    nodes.stream()
        .filter(node -> !laggingNodes.contains(node))
        .forEach(node -> cluster.getNode(node).kill());
    cluster.runFor(5);
    cluster.healPartition();
    getNode(1).replaceDisk(disk);
    getNode(1).start();

    cluster.assertNoProgress();
    cluster.startAll();
    cluster.awaitConvergence();
  }

  /**
   * Followers get node 1's record, and then only probes, as if they were partitioned in between.
   */
  private void separateHolders() {
    List<Integer> holders = nodes.subList(2, 2 + nodes.size() / 2);
    cluster.setFilter(
        (sender, receiver, message) ->
            message instanceof StopNotice
                ? !holders.contains(receiver)
                : holders.contains(receiver) && !(message instanceof Probe));
  }

  private long awaitCommits() {
    int size = cluster.getHistory(0).getSize();
    return cluster.runUntil("commits", () -> cluster.getHistory(0).getSize() > size + 10);
  }

  private void startShard(int nodeCount, int replicaCount) {
    cluster = SimulatedCluster.startShard(nodeCount, replicaCount);
    nodes = cluster.listNodesLeaderFirst();
  }

  /** The first leader has {@code rank} 0. */
  private SimulatedNode getNode(int rank) {
    return cluster.getNode(nodes.get(rank));
  }
}
