package io.leglock.coordinator.leader;

import static org.assertj.core.api.Assertions.assertThat;

import io.leglock.coordinator.session.FairShare;
import org.junit.jupiter.api.Test;

class StartQueueTest {
  private static final long MILLISECOND_NS = 1_000_000;

  private final StartQueue<String> queue = new StartQueue<>();
  private long nowNs;
  private int tickMs = 1;
  private int delayedCount;
  private int refusedCount;

  @Test
  void delaysOnlyTheBurstAfterAPauseAndRefusesNothing() {
    offerLoad(100, 50);
    offerLoad(1, 5_000);
    offerLoad(200, 50);
    assertThat(delayedCount).isLessThan(3_000);
    assertThat(queue.getLoad()).isEqualTo(FairShare.Load.NEARLY_FULL);

    offerLoad(300, 50);
    assertThat(delayedCount).isEqualTo(5_000 - StartQueue.MAX_STARTS_PER_TICK);
    assertThat(refusedCount).isZero();
  }

  @Test
  void drainsOnlyTheFirstGroupsOfABurstAtTheHigherRate() {
    offerLoad(1, 5_000);
    offerLoad(25, 24);
    assertThat(delayedCount).isGreaterThanOrEqualTo(StartQueue.FAST_DRAIN_GROUP_COUNT);

    delayedCount = 0;
    offerLoad(100, 24);
    assertThat(delayedCount).isEqualTo(100 * 8);
  }

  @Test
  void refusesALastingExcessWithoutQueueingItAndThenRecovers() {
    offerLoad(300, StartQueue.MAX_STARTS_PER_TICK + 100);
    delayedCount = 0;
    refusedCount = 0;
    offerLoad(1_000, StartQueue.MAX_STARTS_PER_TICK + 100);
    assertThat(delayedCount).isZero();
    assertThat(refusedCount).isEqualTo(100_000);

    offerLoad(100, 50);
    assertThat(queue.getLoad()).isEqualTo(FairShare.Load.NORMAL);
  }

  @Test
  void startsFewerGroupsPerTickWhileFullTicksAreLong() {
    tickMs = 5;
    offerLoad(300, 300);
    refusedCount = 0;
    offerLoad(1, 300);
    assertThat(refusedCount).isEqualTo(300 - StartQueue.MIN_STARTS_PER_TICK);
  }

  @Test
  void queuesNothingWhileTheLinksRefuseManyGroups() {
    for (int tick = 0; tick < 100; tick++) {
      queue.countLinkRefusal();
      offerLoad(1, 1);
    }
    assertThat(queue.isAccepting()).isFalse();
    offerLoad(100, 1);
    assertThat(queue.isAccepting()).isTrue();
  }

  private void offerLoad(int tickCount, int groupsPerTick) {
    for (int tick = 0; tick < tickCount; tick++) {
      for (int index = 0; index < groupsPerTick; index++) {
        submitGroup();
      }
      nowNs += tickMs * MILLISECOND_NS;
      queue.poll(nowNs, this::handleWaitingGroup);
    }
  }

  private void submitGroup() {
    if (!queue.isTickFull()) {
      queue.countStart();
    } else if (queue.isOverloaded()) {
      queue.countExcess();
      refusedCount++;
    } else {
      queue.addGroup("group");
    }
  }

  private boolean handleWaitingGroup(String unused) {
    refusedCount += queue.isOverloaded() ? 1 : 0;
    delayedCount += queue.isOverloaded() ? 0 : 1;
    return true;
  }
}
