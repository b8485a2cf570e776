package io.leglock.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import io.leglock.consensus.PeerMessage.Append;
import java.util.List;
import org.junit.jupiter.api.Test;

class SpareFollowerTest {
  private static final long SPARE_DELAY_MS =
      FollowerLink.SPARE_DELAY_NS / SimulatedCluster.NS_PER_MS;

  private final SimulatedCluster cluster = SimulatedCluster.startShard(3, 3);
  private final List<Integer> nodes = cluster.listNodesLeaderFirst();

  @Test
  void followerThatNoQuorumNeedsGetsItsEntriesLater() {
    makeFollowerSpare(nodes.get(2));
    int[] appendCounts = countAppends();

    proposeEntry();
    assertThat(appendCounts[nodes.get(1)]).isEqualTo(1);
    assertThat(appendCounts[nodes.get(2)]).isZero();

    cluster.runFor(SPARE_DELAY_MS);
    assertThat(appendCounts[nodes.get(2)]).isEqualTo(1);
  }

  @Test
  void spareFollowerReplacesAPausedOne() {
    makeFollowerSpare(nodes.get(2));
    cluster.getNode(nodes.get(1)).pause(100);

    assertThat(commitEntry()).isLessThanOrEqualTo(SPARE_DELAY_MS + 3);

    int[] appendCounts = countAppends();
    proposeEntry();
    assertThat(appendCounts[nodes.get(2)]).isEqualTo(1);
  }

  @Test
  void onlyTheFollowerThatCommitsWaitForSyncsOnItsOwnThread() {
    makeFollowerSpare(nodes.get(2));
    List<Long> initialCounts = listBlockingFlushCounts();

    commitEntry();
    cluster.runFor(2 * SPARE_DELAY_MS);
    assertThat(listBlockingFlushCounts())
        .containsExactly(initialCounts.get(0), initialCounts.get(1) + 1, initialCounts.get(2));
  }

  private List<Long> listBlockingFlushCounts() {
    return nodes.stream()
        .map(node -> cluster.getNode(node).getDisk().log().getBlockingFlushCount())
        .toList();
  }

  /** Returns just after the leader has received a late acknowledgement from {@code node}. */
  private void makeFollowerSpare(int node) {
    cluster.setLoadedShardCount(0);
    cluster.runFor(100);
    cluster.getNode(node).stallDisk(10);
    cluster.runFor(11 - commitEntry());
  }

  private int[] countAppends() {
    int[] appendCounts = new int[nodes.size()];
    cluster.setFilter(
        (sender, receiver, message) -> {
          appendCounts[receiver] += message instanceof Append ? 1 : 0;
          return false;
        });
    return appendCounts;
  }

  /** Returns the simulated milliseconds that the commit took. */
  private long commitEntry() {
    int entryCount = cluster.getHistory(0).getSize();
    proposeEntry();
    return cluster.runUntil("a commit", () -> cluster.getHistory(0).getSize() > entryCount);
  }

  private void proposeEntry() {
    SimulatedNode leader = cluster.getNode(nodes.get(0));
    leader.deliverEvent(
        host -> leader.getMember(0).machine().proposeEntry(leader.getMember(0).replica()));
  }
}
