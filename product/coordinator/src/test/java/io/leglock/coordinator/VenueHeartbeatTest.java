package io.leglock.coordinator;

import static io.leglock.coordinator.ScriptedShard.MILLISECOND_NS;
import static org.assertj.core.api.Assertions.assertThat;

import io.leglock.coordinator.path.PathSurvey;
import io.leglock.coordinator.session.VenueLinks;
import io.leglock.coordinator.state.ShardState;
import io.leglock.protocol.actor.Address;
import io.leglock.protocol.cluster.Topology;
import io.leglock.protocol.message.commit.Forgotten;
import io.leglock.protocol.message.commit.Inquiry;
import io.leglock.protocol.message.replica.Relay;
import io.leglock.protocol.message.session.Logon;
import io.leglock.protocol.message.session.LogonReply;
import io.leglock.protocol.message.session.ShardProgress;
import io.leglock.storage.archive.ArchiveStore;
import io.leglock.storage.archive.ShardArchive;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Answers need session budget, which only answered logons grant and free. */
class VenueHeartbeatTest {
  private static final Address VENUE = Address.ofVenue(0);
  private static final List<Address> FOLLOWERS =
      List.of(Address.ofCoordinator(1, 0), Address.ofCoordinator(2, 0));

  private final ScriptedShard script = new ScriptedShard();
  private LaneContext lane = script.lane;
  private ShardContext context;

  @Test
  void logsOnThroughEveryRelayLongBeforeALongLeaseEnds() {
    VenueLinks links = createLinks(/* lockTtlMs= */ 8_000, /* shardCount= */ 1);
    for (int elapsedMs = 0; elapsedMs < 400; elapsedMs += 50) {
      FOLLOWERS.forEach(follower -> links.getLink(0).onMessage(follower, new Inquiry(0, 0)));
      pollAfter(links, 50);
    }

    for (Address follower : FOLLOWERS) {
      assertThat(script.takeMessages(follower))
          .singleElement()
          .satisfies(relay -> assertThat(((Relay) relay).body()).isInstanceOf(Logon.class));
    }
  }

  @Test
  void sendsAHeartbeatEvery50MsWhileAnswersWaitForBudget() {
    VenueLinks links = createLinks(/* lockTtlMs= */ 200, /* shardCount= */ 100);
    pollAfter(links, 200);
    links
        .getLink(0)
        .onMessage(VENUE, new LogonReply(0, 1, lane.nowNs, true, 1, 30, 0, ShardProgress.NONE));
    for (int sequence = 0; sequence < 40; sequence++) {
      links.getLink(0).sendPaced(VENUE, new Forgotten(0, sequence));
    }
    pollAfter(links, 50);

    assertThat(script.lastLogonByVenue.get(0).sentNs()).isEqualTo(lane.nowNs);
    assertThat(script.lastLogonByVenue.get(1).sentNs()).isLessThan(lane.nowNs);
  }

  @Test
  void probesALateVenueOfALargeClusterEverLessOften() {
    VenueLinks links = createLinks(/* lockTtlMs= */ 50, /* shardCount= */ 100);
    Set<Long> logonTimesNs = new HashSet<>();
    for (int elapsedMs = 0; elapsedMs < 10_000; elapsedMs += 10) {
      pollAfter(links, 10);
      logonTimesNs.add(script.lastLogonByVenue.get(0).sentNs());
    }

    // The 25 heartbeats, and a few probes when the venue becomes late.
    assertThat(logonTimesNs).hasSizeBetween(27, 31);
  }

  @ParameterizedTest
  @CsvSource({"50, 50", "100, 5000"})
  void delaysTheSurveyOfSilentVenuesOnlyInALargeCluster(int shardCount, int expectedDelayMs) {
    VenueLinks links = createLinks(/* lockTtlMs= */ 50, shardCount);
    PathSurvey survey = new PathSurvey(context, links);
    int elapsedMs = 0;
    do {
      elapsedMs += 50;
      lane.nowNs += 50 * MILLISECOND_NS;
      survey.poll(/* isRequested= */ false, /* logDelayNs= */ 0);
    } while (script.takeMessages(FOLLOWERS.get(0)).isEmpty() && elapsedMs < 20_000);

    assertThat(elapsedMs).isEqualTo(expectedDelayMs);
  }

  private VenueLinks createLinks(int lockTtlMs, int shardCount) {
    Topology topology = script.lane.topology;
    lane =
        new LaneContext(
            script.lane.getSelf(),
            new Topology(
                1,
                topology.catalog(),
                1,
                List.of(),
                List.of(),
                Collections.nCopies(shardCount, topology.shards().get(0))),
            script.lane.policy,
            new ShardSettings(lockTtlMs),
            script.lane.getNetwork(),
            script.log,
            script.lane.getRandom(),
            script.lane.getMetrics(),
            () -> 1);
    lane.nowNs = script.lane.nowNs;
    ShardArchive archive = ArchiveStore.createInMemory().openArchive(0);
    ShardState state = new ShardState(archive, 4, lane.getMetrics());
    context = new ShardContext(0, lane, script, state, archive, new OutcomeOutbox(lane, archive));
    return new VenueLinks(context, 1, Set::of);
  }

  private void pollAfter(VenueLinks links, long delayMs) {
    lane.nowNs += delayMs * MILLISECOND_NS;
    links.poll(0, watermarks -> {});
  }
}
