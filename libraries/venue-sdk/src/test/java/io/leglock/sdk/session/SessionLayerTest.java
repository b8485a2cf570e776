package io.leglock.sdk.session;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.leglock.protocol.actor.Actor;
import io.leglock.protocol.actor.Address;
import io.leglock.protocol.group.GroupId;
import io.leglock.protocol.group.VenueOrder;
import io.leglock.protocol.message.Message;
import io.leglock.protocol.message.commit.Confirm;
import io.leglock.protocol.message.commit.Execution;
import io.leglock.protocol.message.commit.Forgotten;
import io.leglock.protocol.message.commit.GroupMessage;
import io.leglock.protocol.message.commit.Throttled;
import io.leglock.protocol.message.session.Logon;
import io.leglock.protocol.message.session.LogonReply;
import io.leglock.protocol.message.session.SessionMessage;
import io.leglock.protocol.message.session.ShardProgress;
import io.leglock.protocol.message.session.TermStart;
import io.leglock.protocol.metrics.Metrics;
import io.leglock.runtime.config.VenueConfig.Overflow;
import io.leglock.runtime.config.VenueConfig.Throttle;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class SessionLayerTest {
  private static final long MS = 1_000_000;
  private static final ShardProgress PROGRESS = new ShardProgress(9, 8);
  private static final Address LEADER = Address.ofCoordinator(0, 0);

  private final List<Long> admittedSequences = new ArrayList<>();
  private final List<Message> replies = new ArrayList<>();
  private final Metrics metrics = new Metrics();
  private final SessionLayer sessions =
      new SessionLayer(
          2,
          new Throttle(3, 2, Overflow.REJECT),
          (sender, message) -> {
            if (message instanceof GroupMessage body) {
              admittedSequences.add(body.sequence());
            }
          },
          shard -> shard == 0,
          shard -> PROGRESS,
          shard -> TermStart.NONE,
          (receiver, message) -> replies.add(message),
          metrics);

  @Test
  void admitsAMessageExactlyWhenTheLast100MsHaveRoom() {
    sessions.updateSettings(new Throttle(3, 20, Overflow.REJECT));
    Random random = new Random(1);
    List<Long> expectedTimesMs = new ArrayList<>();
    long nowMs = 0;
    for (int index = 0; index < 2_000; index++) {
      nowMs += random.nextInt(9);
      long windowStartMs = nowMs - 100;
      if (expectedTimesMs.stream().filter(timeMs -> timeMs > windowStartMs).count() < 20) {
        expectedTimesMs.add(nowMs);
      }
      sendConfirms(1, 0, nowMs * MS, nowMs);
    }
    assertThat(admittedSequences).isEqualTo(expectedTimesMs);
    assertThat(replies).isNotEmpty().hasSize(2_000 - expectedTimesMs.size());
    assertThat(metrics.getCounter("throttle_rejects", "sender", "coordinator"))
        .hasValue(replies.size());
  }

  @Test
  void splitsSessionsOverShardsAndRejectsAnUnknownSession() {
    sendLogon(0, 1, 0);
    sendLogon(1, 1, 0);
    sendConfirms(1, 2, 0, 9);
    assertThat(replies)
        .containsExactly(
            new LogonReply(0, 1, 77, true, 2, 2, 0, PROGRESS),
            new LogonReply(1, 1, 77, false, 1, 2, 0, PROGRESS),
            new Throttled(0, 9));
    assertThatThrownBy(() -> sessions.updateSettings(new Throttle(1, 2, Overflow.REJECT)))
        .hasMessageContaining(
            "leave each of 2 shards 1 messages in a window: expected at least 20");
  }

  @Test
  void dividesOneSessionBetweenShardsAndDisconnectsOnlyTheOneOverItsShare() {
    sessions.updateSettings(new Throttle(1, 41, Overflow.DISCONNECT));
    sendLogon(0, 1, 0);
    sendLogon(1, 1, 0);

    for (int shard = 0; shard < 2; shard++) {
      for (int sequence = 0; sequence < 22; sequence++) {
        sessions.onArrival(LEADER, new SessionMessage(1, 0, new Confirm(shard, sequence)), 0);
      }
    }

    assertThat(admittedSequences).hasSize(40);
    assertThat(replies)
        .containsExactly(
            new LogonReply(0, 1, 77, true, 1, 20, 0, PROGRESS),
            new LogonReply(1, 1, 77, false, 1, 20, 0, PROGRESS),
            new Throttled(0, 20),
            new Throttled(1, 20));
  }

  @Test
  void sharesOfEachSessionStayWithinItsLimit() {
    for (int sessionCount = 1; sessionCount <= 20; sessionCount++) {
      Throttle settings = new Throttle(sessionCount, 500, Overflow.REJECT);
      int[] limitsBySession = new int[Math.min(sessionCount, 17)];
      for (int shard = 0; shard < 17; shard++) {
        limitsBySession[shard % sessionCount] += 500 / settings.countSharingShards(shard, 17);
      }
      assertThat(Arrays.stream(limitsBySession))
          .allMatch(limit -> limit > 500 - 17 && limit <= 500);
    }
  }

  @Test
  void higherTermTakesOverTheWindowAndFencesTheOldLeader() {
    sendConfirms(1, 0, 0, 1, 2);
    sendLogon(0, 2, MS);
    sendLogon(0, 1, MS);
    sendConfirms(1, 1, MS, 3);
    sendConfirms(2, 0, MS, 4);
    sendConfirms(2, 1, MS, 5);
    assertThat(admittedSequences).containsExactly(1L, 2L, 5L);
    LogonReply expectedReply = new LogonReply(0, 2, 77, true, 2, 2, 2, PROGRESS);
    assertThat(replies).containsExactly(expectedReply, expectedReply, new Throttled(0, 4));
  }

  @Test
  void expiryInOneSessionFreesNoCapacityInAnother() {
    sessions.updateSettings(new Throttle(3, 2, Overflow.QUEUE));
    sendConfirms(1, 0, 0, 1, 2);
    sendConfirms(1, 1, 50 * MS, 3, 4, 5);
    assertThat(sessions.poll(100 * MS)).isEqualTo(150 * MS);
    assertThat(admittedSequences).containsExactly(1L, 2L, 3L, 4L);
    assertThat(sessions.poll(150 * MS)).isEqualTo(Actor.NO_DEADLINE);
    assertThat(admittedSequences).endsWith(5L);
  }

  @Test
  void queueDeliversInOrderAndIsDiscardedByATakeover() {
    sessions.updateSettings(new Throttle(3, 2, Overflow.QUEUE));
    sendConfirms(1, 0, 0, 1, 2, 3);
    assertThat(sessions.poll(0)).isEqualTo(100 * MS);
    sendConfirms(1, 0, 100 * MS, 4, 5);
    assertThat(sessions.poll(100 * MS)).isEqualTo(200 * MS);
    assertThat(replies).isEmpty();
    sendLogon(0, 2, 150 * MS);
    assertThat(sessions.poll(200 * MS)).isEqualTo(Actor.NO_DEADLINE);
    assertThat(admittedSequences).containsExactly(1L, 2L, 3L, 4L);
  }

  @Test
  void fullQueueRejects() {
    sessions.updateSettings(new Throttle(3, 1, Overflow.QUEUE));
    sendConfirms(1, 0, 0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12);
    assertThat(replies).containsExactly(new Throttled(0, 12));
  }

  @Test
  void disconnectClosesTheSessionForOneSecond() {
    sessions.updateSettings(new Throttle(3, 2, Overflow.DISCONNECT));
    sendConfirms(1, 0, 0, 1, 2, 3);
    sendConfirms(1, 0, 999 * MS, 4);
    sendConfirms(1, 0, 1_000 * MS, 5);
    assertThat(admittedSequences).containsExactly(1L, 2L, 5L);
    assertThat(replies).containsExactly(new Throttled(0, 3));
  }

  @Test
  void eachPeerHasOneSessionAndRejectsAreNeverRejected() {
    for (int sequence = 1; sequence <= 3; sequence++) {
      sessions.onArrival(Address.ofVenue(1), new Forgotten(sequence % 2, sequence), 0);
    }
    sessions.onArrival(Address.ofVenue(1), new Throttled(0, 4), 0);
    sessions.onArrival(Address.ofVenue(2), new Forgotten(0, 5), 0);
    assertThat(admittedSequences).containsExactly(1L, 2L, 4L, 5L);
    assertThat(replies).containsExactly(new Throttled(1, 3));
    assertThat(metrics.getCounter("throttle_rejects", "sender", "peer")).hasValue(1);
  }

  @Test
  void dropsGroupMessagesThatBypassASession() {
    sessions.onArrival(LEADER, new Confirm(0, 1), 0);
    sessions.onArrival(Address.ofClient(0), new SessionMessage(1, 0, new Confirm(0, 2)), 0);
    sessions.onArrival(LEADER, new SessionMessage(1, 0, new Confirm(2, 3)), 0);
    assertThat(admittedSequences).isEmpty();
    assertThat(metrics.getCounter("events", "event", "venue_unexpected_message")).hasValue(3);
  }

  @Test
  void admitsTheOutcomesOfAReplicaThatHasNoSession() {
    VenueOrder order = new VenueOrder(new GroupId(0, "a"), List.of());
    sessions.onArrival(Address.ofCoordinator(1, 0), new Execution(0, 1, order, List.of()), 0);
    sessions.onArrival(Address.ofCoordinator(1, 0), new Forgotten(0, 2), 0);
    sessions.onArrival(Address.ofClient(0), new Forgotten(0, 3), 0);
    assertThat(admittedSequences).containsExactly(1L, 2L);
  }

  private void sendLogon(int shard, int term, long nowNs) {
    sessions.onArrival(
        LEADER, new Logon(shard, term, 1, 0, List.of(), List.of(), List.of(0), 77), nowNs);
  }

  private void sendConfirms(int term, int session, long nowNs, long... sequences) {
    for (long sequence : sequences) {
      sessions.onArrival(
          LEADER, new SessionMessage(term, session, new Confirm(0, sequence)), nowNs);
    }
  }
}
